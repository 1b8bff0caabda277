#!/usr/bin/env bash
# Fails if a mutation no longer applies. To update one, make its edit and run `git diff -U0`.
set -euo pipefail
cd "$(dirname "$0")/../.."

status=0
for patch_file in tests/mutations/patches/*.patch; do
    if ! patch --strip 1 --silent --force --dry-run --input "$patch_file"; then
        echo "$patch_file no longer applies"
        status=1
    fi
    # Such a hunk applies at its line number, whatever code has moved there.
    if grep --quiet -E '^@@ -[0-9]+,0 ' "$patch_file"; then
        echo "$patch_file has a hunk that only adds lines; let it replace the preceding line"
        status=1
    fi
done
exit $status
