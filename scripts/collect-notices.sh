#!/usr/bin/env bash
# Prints the copyright files of the Debian packages whose code is part of a build product.
# Usage: collect-notices.sh LIBRARY...     (the static or bundled libraries)
set -euo pipefail

header_packages=(libabsl-dev libboost1.81-dev libcli11-dev libexpected-dev libfmt-dev libspdlog-dev
    libtomlplusplus-dev nlohmann-json3-dev pybind11-dev)
library_packages=$(realpath "$@" | xargs dpkg-query --search | cut -d : -f 1)

echo "Reckon contains code from these Debian packages."
printf '%s\n' "${header_packages[@]}" "$library_packages" | sort -u | while read -r package; do
    printf '\n======== %s ========\n\n' "$package"
    cat "/usr/share/doc/$package/copyright"
done
# The copyright files refer to this text, which recipients must get a copy of.
printf '\n======== Apache-2.0 ========\n'
cat /usr/share/common-licenses/Apache-2.0
