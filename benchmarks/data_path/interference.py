"""Times 4 KiB requests while large transfers saturate a new cluster. Prints CSV."""

import argparse
import json

from benchmarks.data_path.measurement import MIB, CsvPrinter
from benchmarks.data_path.systems import Reckon
from harness.processes import BUILD_DIRECTORY, run_command

PROGRAM = BUILD_DIRECTORY / "benchmarks/client/interference_benchmark"
# The operation and the size of the large objects.
LOADS = {
    "idle": ("get", 0),
    "get-1m": ("get", MIB),
    "put-1m": ("put", MIB),
    "get-64m": ("get", 64 * MIB),
    "put-64m": ("put", 64 * MIB),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--duration", type=int, default=5, help="of each load, in seconds")
    arguments = parser.parse_args()

    printer = CsvPrinter()
    for name in arguments.loads:
        with Reckon() as system:
            system.start_cluster()
            result = run_command(PROGRAM, system.config_path, *LOADS[name], arguments.duration)
            printer.print_row(json.loads(result.stdout), load=name)


if __name__ == "__main__":
    main()
