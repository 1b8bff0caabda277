#!/bin/bash
# Searches a model exhaustively and compares the outcome with the expected one.
# Usage: check-model.sh holds|violated MODEL.pml MACRO[=VALUE]...
set -euo pipefail

expected_outcome=$1
model=$(realpath "$2")
shift 2
definitions=("${@/#/-D}")

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

spin "${definitions[@]}" -a "$model"
gcc -O1 -w -DSAFETY -DNOREDUCE -DNOBOUNDCHECK -DMEMLIM=8192 -o pan pan.c
./pan -n -w24 | tee report

if grep -q 'assertion violated' report; then
  outcome=violated
elif grep -q 'errors: 0' report && ! grep -qE 'not completed|too small' report; then
  outcome=holds
else
  outcome=incomplete
fi
echo "outcome: $outcome; expected: $expected_outcome"
if [[ $outcome == violated && $expected_outcome == holds ]]; then
  spin "${definitions[@]}" -k ./*.trail -p -g "$model"
fi
[[ $outcome == "$expected_outcome" ]]
