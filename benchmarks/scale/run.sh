#!/usr/bin/env bash
# Runs one scenario of docs/scale.md and prints its result as JSON. Usage: run.sh --help
set -euo pipefail

cd "$(dirname "$0")/../.."
scripts/install-packages.sh scale >&2
exec /usr/bin/python3 -m benchmarks.scale "$@"
