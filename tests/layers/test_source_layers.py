"""The includes in src follow the layers that docs/source-layout.md declares."""

import re
from itertools import takewhile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
LAYOUT = "docs/source-layout.md"


def read_table(document, first_heading):
    """Returns the names in backquotes, for each cell of each row of a table."""
    lines = document.partition(f"\n| {first_heading} |")[2].splitlines()[2:]
    return [[re.findall("`(.*?)`", cell) for cell in line.split("|")[1:-1]]
            for line in takewhile(lambda line: line.startswith("|"), lines)]


def read_layers(document):
    """Returns the rank of each directory under src among its siblings. The lowest is the last."""
    ranks = {}
    for rank, (names, _) in enumerate(read_table(document, "Directory")):
        ranks |= {name.removeprefix("src/"): rank for name in names if name.startswith("src/")}
    for (parent,), names in read_table(document, "Parent"):
        ranks |= {f"{parent.removeprefix('src/')}/{name}": rank for rank, name in enumerate(names)}
    return ranks


def find_differing_siblings(source_path, included_path):
    """Returns nothing if the directory of one file contains the other file."""
    sources, includes = source_path.parts[:-1], included_path.parts[:-1]
    for depth, (source, included) in enumerate(zip(sources, includes), 1):
        if source != included:
            return "/".join(sources[:depth]), "/".join(includes[:depth])
    return None


def list_violations(ranks, sources):
    """`sources` has the text of each file, by its path under src."""
    directories = {str(parent) for path in sources for parent in path.parents[:-1]}
    for name in sorted(directories - ranks.keys()):
        parent, _, child = name.rpartition("/")
        yield (f"src/{name} has no layer. In {LAYOUT}, add " + (
            f"`{child}` to the row `src/{parent}` of the table \"Parent\", before" if parent else
            f"`src/{name}` to the table \"Directory\", in a row above") + " all that it includes.")
    for name in sorted(ranks.keys() - directories):
        yield f"src/{name} has no source file. Remove it from {LAYOUT}."
    for path, text in sorted(sources.items()):
        for included in re.findall(r'^#include "(.*)"', text, re.MULTILINE):
            pair = find_differing_siblings(path, Path(included))
            if pair and set(pair) <= ranks.keys() and ranks[pair[0]] >= ranks[pair[1]]:
                yield (f"src/{path} includes {included}, but {pair[0]} is not above {pair[1]}. "
                       f"Move the shared code down, or change the order in {LAYOUT}.")


def test_includes_point_down_the_declared_layers():
    sources = {path.relative_to(ROOT / "src"): path.read_text()
               for pattern in ("*.h", "*.cc") for path in (ROOT / "src").rglob(pattern)}
    ranks = read_layers((ROOT / LAYOUT).read_text())
    if violations := list(list_violations(ranks, sources)):
        pytest.fail("\n".join(violations), pytrace=False)


@pytest.mark.parametrize("path, included, expected", [
    ("top/high/a.h", "top/low/a.h", None),
    ("top/high/a.h", "top/shared.h", None),
    ("top/low/a.h", "left/a.h", None),
    ("top/low/a.h", "top/high/a.h", "top/low is not above top/high"),
    ("left/a.h", "top/low/a.h", "left is not above top"),
    ("left/a.h", "right/a.h", "left is not above right"),
    ("top/new/a.h", "left/a.h", "add `new` to the row `src/top`"),
    ("new/a.h", "left/a.h", "add `src/new` to the table"),
])
def test_each_kind_of_violation_is_reported(path, included, expected):
    ranks = read_layers("## Source layout\n| Directory | |\n|-|-|\n| `src/top` | |\n"
                        "| `src/left`, `src/right` | |\n\n"
                        "| Parent | |\n|-|-|\n| `src/top` | `high`, `low` |\n")
    sources = {Path(name, "a.h"): "" for name in ranks} | {Path(path): f'#include "{included}"'}
    violations = list(list_violations(ranks, sources))
    assert [expected in violation for violation in violations] == ([True] if expected else [])
