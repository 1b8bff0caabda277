"""Runs the checks of .clang-tidy on every source file, and skips inputs that have passed before.

Most checks spend their time in the headers, so they run on the translation units of a unity build.
The checks in PER_FILE_CHECK_PREFIXES depend on the bounds of the main file, and run on each file.
That pass also reports what a unity build hides from the compiler, such as a missing include.
"""

import argparse
import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

CLANG_TIDY = "clang-tidy-19"
ROOT = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "reckon-tidy"
PER_FILE_CHECK_PREFIXES = ("clang-analyzer-", "misc-unused-using-decls",
                           "bugprone-suspicious-include")
# The analyzer turns -Werror off, so the warnings must be selected as checks.
COMPILER_WARNINGS = "clang-diagnostic-*"


@dataclass(frozen=True)
class TidyJob:
    source_file: Path
    compiler: str
    compiler_options: list[str]
    checks: list[str]


def hash_text(text: bytes) -> str:
    """Returns a digest of `text` that is the same in every checkout."""
    return hashlib.sha256(text.replace(bytes(ROOT), b"")).hexdigest()


@functools.cache
def hash_file(path: str) -> str:
    return hash_text(path.encode() + b"\0" + Path(path).read_bytes())


@functools.cache
def query_clang_tidy(option: str) -> str:
    return subprocess.check_output([CLANG_TIDY, option], cwd=ROOT, text=True)


def list_jobs(build_directory: Path, checks: list[str]) -> list[TidyJob]:
    """Returns one job for each source file, even if several targets compile it."""
    jobs = {}
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        compiler, *arguments = shlex.split(entry["command"])
        source_file = Path(entry["file"])
        options = arguments[:arguments.index("-o")]
        jobs[source_file] = TidyJob(source_file, compiler, options, checks)
    return sorted(jobs.values(), key=lambda job: job.source_file.stat().st_size, reverse=True)


def compute_cache_key(job: TidyJob) -> str:
    """Hashes the tool's version, its options, and every file that the translation unit includes."""
    rule = subprocess.check_output([job.compiler, *job.compiler_options, "-M", job.source_file],
                                   text=True)
    input_paths = shlex.split(rule.replace("\\\n", " "))[1:]
    parts = [query_clang_tidy("--version"), query_clang_tidy("--dump-config"), *job.checks,
             *job.compiler_options, *map(hash_file, input_paths)]
    return hash_text("\n".join(parts).encode())


def run_job(job: TidyJob) -> bool:
    """Returns whether `job` passes, and prints its findings otherwise."""
    marker_file = CACHE_DIRECTORY / compute_cache_key(job)
    if marker_file.exists():
        return True
    process = subprocess.run(
        [CLANG_TIDY, "--quiet", f"--config-file={ROOT / '.clang-tidy'}",
         f"--checks=-*,{','.join(job.checks)}", str(job.source_file), "--", *job.compiler_options],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if process.returncode != 0:
        print(f"{CLANG_TIDY} failed on {job.source_file}:\n{process.stdout}", flush=True)
        return False
    marker_file.touch()
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("unity_build_directory", type=Path)
    parser.add_argument("--jobs", dest="job_count", type=int, default=os.cpu_count())
    arguments = parser.parse_args()

    checks = query_clang_tidy("--list-checks").removeprefix("Enabled checks:").split()
    per_file_checks = [check for check in checks if check.startswith(PER_FILE_CHECK_PREFIXES)]
    unity_checks = [check for check in checks if check not in per_file_checks]
    jobs = (list_jobs(arguments.unity_build_directory, unity_checks) +
            list_jobs(arguments.build_directory, [*per_file_checks, COMPILER_WARNINGS]))
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.job_count) as executor:
        passed_count = sum(executor.map(run_job, jobs))
    print(f"{CLANG_TIDY}: {passed_count} of {len(jobs)} translation units passed")
    sys.exit(passed_count != len(jobs))


if __name__ == "__main__":
    main()
