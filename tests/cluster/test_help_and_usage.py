"""Help texts and usage errors."""

import re
import shlex
import subprocess

import pytest

from harness.processes import RECKON, ExitCode, run_command, start_process


def read_help_texts(*path):
    """Yields the path and --help output of a command and all its descendants."""
    text = run_command(RECKON, *path, "--help").stdout.decode()
    yield path, text
    for name in re.findall(r"^  ([a-z][\w-]*)  ", text, re.MULTILINE):
        yield from read_help_texts(*path, name)


def test_every_command_has_an_example_whose_options_exist():
    help_texts = dict(read_help_texts())
    assert ("node", "ok-to-stop") in help_texts
    assert "reckon bench --workload" in help_texts["bench",]
    for path, text in help_texts.items():
        assert "[]" not in text
        examples = re.findall(rf"\breckon ({' '.join(path)}[^)\n]*)", text.split("Examples:")[1])
        assert examples, path
        for words in map(shlex.split, examples):
            usage = help_texts.get(tuple(words[:2])) or help_texts[words[0],]
            options = re.findall(r"^  (--[\w-]+)", usage, re.MULTILINE)
            assert {word for word in words if word.startswith("--")} <= set(options)


@pytest.mark.parametrize("command_line, expected_message", [
    ("", "Objects:"),
    ("pool", "Usage: reckon pool"),
    ("pool lst", '"lst" is not a command of `reckon pool`'),
    ("cluster stop --directory x", 'unexpected argument "--directory"'),
    ("status", "RECKON_CONFIG is required"),
    ("delete default/key --if-version -1", '"-1" is not a decimal integer'),
])
def test_usage_error_names_the_cause(monkeypatch, command_line, expected_message):
    monkeypatch.delenv("RECKON_CONFIG", raising=False)
    result = run_command(RECKON, *command_line.split(), expected_exit_code=ExitCode.USAGE)
    assert expected_message in result.stderr.decode()


def test_a_leading_zero_does_not_make_a_number_octal(cluster):
    result = cluster.run_cli("node", "show", "010", expected_exit_code=ExitCode.NOT_FOUND)
    assert b"node 10 " in result.stderr


def test_bench_without_a_timed_phase_gives_no_slo_verdict(cluster):
    assert b"not evaluated" in cluster.run_cli("bench", "--objects=1", "--duration=0s").stdout


def test_status_watch_follows_a_node_failure(cluster):
    command = [RECKON, "status", "--watch", "--config", cluster.config_path]
    with start_process(*command, stdout=subprocess.PIPE, text=True) as watch:
        assert any("6 of 6 up" in line for line in watch.stdout)
        cluster.kill_daemons(cluster.nodes[:1])
        cluster.wait_for_up_count(5)
        assert any("5 of 6 up" in line for line in watch.stdout)
