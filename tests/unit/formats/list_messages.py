"""Writes a C++ header that lists every message that the headers of src declare.

usage: list_messages.py OUTPUT_FILE
"""

import re
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parents[3] / "src"
MESSAGE = re.compile(r"^struct (\w+) \{\n(?:  .*\n)*?  static constexpr MessageType kType\{", re.M)


def main() -> None:
    includes, names = [], []
    for path in sorted(SOURCE_DIRECTORY.rglob("*.h")):
        text = path.read_text()
        if messages := MESSAGE.findall(text):
            [namespace] = re.findall(r"^namespace (reckon\S*) \{", text, re.M)
            includes.append(f'#include "{path.relative_to(SOURCE_DIRECTORY)}"\n')
            names += [f"{namespace}::{name}" for name in messages]
    Path(sys.argv[1]).write_text(
        f"#pragma once\n{''.join(includes)}#define RECKON_ALL_MESSAGES {', '.join(names)}\n"
    )


if __name__ == "__main__":
    main()
