#!/usr/bin/env bash
# Installs the missing Debian packages from scripts/packages-GROUP.txt. A second word on a
# line restricts the package to that architecture.
# Usage: install-packages.sh GROUP...
set -euo pipefail

missing_packages=()
for group in "$@"; do
    while read -r package architecture; do
        [[ -z $architecture || $architecture == "$(dpkg --print-architecture)" ]] || continue
        status=$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null || true)
        [[ $status == installed ]] || missing_packages+=("$package")
    done <"$(dirname "$0")/packages-$group.txt"
done
((${#missing_packages[@]} > 0)) || exit 0

as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
echo "Installing: ${missing_packages[*]}"
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing_packages[@]}"
