"""Writes the source tree of a stand-in for the next release, for test_upgrade.py.

It supports one more feature level, and every request and stored struct has one more field. The
field's default is not zero, so that it is always encoded.
"""

import argparse
import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCE_PATTERNS = ["CMakeLists.txt", "cmake/*", "deploy/**/*", "include/**/*", "src/**/*"]
EXTENSIBLE_STRUCT = re.compile(
    r"^(struct \w+ \{\n  static constexpr (?:MessageType kType|size_t kVersion1FieldCount).*?)^\};",
    re.MULTILINE | re.DOTALL,
)
FEATURE_LEVEL = re.compile(r"(?<=kMaxFeatureLevel = )\d+")


def extend_source(text: str) -> str:
    text = EXTENSIBLE_STRUCT.sub(r'\1  std::string added_field = "next-release";\n};', text)
    return FEATURE_LEVEL.sub(lambda match: str(int(match[0]) + 1), text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory
    contents = {
        output_directory / path.relative_to(ROOT): extend_source(path.read_text())
        for pattern in SOURCE_PATTERNS for path in ROOT.glob(pattern) if path.is_file()
    }
    for path in output_directory.glob("src/**/*"):
        if path.is_file() and path not in contents:
            path.unlink()
    # An unchanged file keeps its modification time, so that the build is incremental.
    for path, text in contents.items():
        if not path.exists() or path.read_text() != text:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)


if __name__ == "__main__":
    main()
