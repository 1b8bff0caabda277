#!/usr/bin/env bash
# Runs one scenario of docs/scale.md and prints its result as JSON. Usage: run.sh --help
set -euo pipefail

repository=$(realpath "$(dirname "$0")/../..")
"$repository/scripts/install-packages.sh" scale >&2
PYTHONPATH="$repository/benchmarks:$repository/tests/cluster" exec /usr/bin/python3 -m scale "$@"
