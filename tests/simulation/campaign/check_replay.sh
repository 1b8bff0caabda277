#!/usr/bin/env bash
# Usage: check_replay.sh SIMULATOR
# Checks that separate runs of the program, which differ in their addresses and hash table seeds,
# give the same fingerprint for the same seeds, and that the fingerprint depends on the seeds.
set -euo pipefail

first=$("$1" --seed 1 --count 100)
second=$("$1" --seed 1 --count 100)
other=$("$1" --seed 2 --count 100)
printf '%s\n' "$first" "$second" "$other"
[[ $first == "$second" && $first != "$other" ]]
