#!/usr/bin/env bash
# Checks that the tests detect deliberate bugs.
#
# usage: tests/mutations/run.sh [PATCH...]     (default: all of tests/mutations/patches)
#
# Each patch changes one file and names its check in a line "Detected by: PROGRAM GTEST_FILTER".
# The check must pass without the patch and fail with it. SCRATCH_DIRECTORY gets a copy of the tree.
set -euo pipefail

root=$(realpath "$(dirname "$0")/../..")
scratch_directory=${SCRATCH_DIRECTORY:-$root/build-mutations}
(($# > 0)) || set -- "$root"/tests/mutations/patches/*.patch
mapfile -t patches < <(realpath "$@")

build_program() {
    ninja -C build -j "${JOB_COUNT:-$(nproc)}" "$1" >build.log || { cat build.log; exit 2; }
}

# The subshell keeps the shell's report of an abort out of the output.
run_check() {
    ("$(find build -type f -name "$1")" --gtest_filter="$2" --gtest_fail_fast; exit $?) &>check.log
}

mkdir -p "$scratch_directory"
cd "$scratch_directory"
git -C "$root" ls-files --cached --others --exclude-standard |
    tar --create --directory "$root" --files-from - | tar --extract --touch
cmake -S . -B build -G Ninja -DRECKON_BUILD_TESTS=ON >/dev/null
ulimit -c 0

detected_count=0
for patch_file in "${patches[@]}"; do
    name=$(basename "$patch_file" .patch)
    read -r program filter < <(sed -n 's/^Detected by: //p' "$patch_file")
    build_program "$program"
    if ! run_check "$program" "$filter"; then
        echo "INVALID   $name: $filter fails without the patch"
        continue
    fi

    source_file=$(sed -n 's|^+++ b/||p' "$patch_file")
    patch --silent --backup "$source_file" "$patch_file"
    build_program "$program"
    if run_check "$program" "$filter"; then
        echo "SURVIVED  $name: $filter passes"
    else
        echo "detected  $name: $(grep -m 1 -E 'cc:[0-9]+' check.log || tail -n 1 check.log)"
        ((++detected_count))
    fi
    cp "$source_file.orig" "$source_file"
done

echo "$detected_count of ${#patches[@]} mutations detected"
((detected_count == ${#patches[@]}))
