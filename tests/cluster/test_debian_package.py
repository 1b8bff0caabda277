"""The Debian package, extracted into a temporary directory instead of installed."""

import os
import re
import shutil

import pytest

from harness.local_cluster import reserve_ports
from harness.processes import BUILD_DIRECTORY, TIMEOUT_S, run_command, start_process, wait_until


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    run_command("dpkg-deb", "--raw-extract", *directory.glob("*.deb"), directory / "root")
    for unit_path in directory.glob("root/usr/lib/systemd/system/*"):
        pattern = "/(usr/bin|etc|var/lib)/reckon"
        unit_path.write_text(re.sub(pattern, rf"{directory}/root\g<0>", unit_path.read_text()))
    yield directory / "root"
    shutil.rmtree(directory)


def start_unit(root, name, **variables):
    """Runs ExecStart of instance 0. `variables` stand for the unit's EnvironmentFile."""
    text = (root / f"usr/lib/systemd/system/{name}.service").read_text().replace("%i", "0")
    defaults = dict(re.findall(r"^Environment=(\w+)=(.*)", text, re.MULTILINE))
    [command] = re.findall("^ExecStart=(.*)", text, re.MULTILINE)
    return start_process("sh", "-c", f"exec {command}", env=defaults | variables)


def test_units_run_a_cluster_that_the_example_program_writes_to(root, tmp_path):
    build_directory = tmp_path / "build"
    source_directory = root / "usr/share/doc/reckon/examples/cpp"
    run_command(
        "cmake", "-S", source_directory, "-B", build_directory, "-G", "Ninja",
        f"-DCMAKE_PREFIX_PATH={root}/usr", "-DCMAKE_CXX_COMPILER=g++",
    )
    run_command("cmake", "--build", build_directory)
    run_command(
        "g++", "-std=c++20", "-Wall", "-Werror", source_directory / "publish_segment.cc",
        f"-I{root}/usr/include", f"-L{root}/usr/lib", "-lreckon", "-o", tmp_path / "program",
    )

    config_directory = root / "etc/reckon"
    admin_path = config_directory / "admin.toml"

    def run_cli(*arguments):
        return run_command(root / "usr/bin/reckon", "--config", admin_path, *arguments).stdout

    with reserve_ports() as lock:
        monitor_address, node_address, gateway_address = (
            f"127.0.0.1:{lock.getsockname()[1] - offset}" for offset in (1, 2, 3)
        )
        run_cli("cluster", "init", "--dir", config_directory, "--monitor", monitor_address)
        os.renames(config_directory / "monitor-0", root / "var/lib/reckon/monitor-0")
        with start_unit(root, "reckon-monitor@") as monitor, start_unit(
            root, "reckon-node@", ADVERTISE=node_address, RACK="rack7", OPTIONS="--host storage3"
        ) as node:
            wait_until(lambda: b"storage3" in run_cli("node", "list"), "the node to join")
            run_cli("pool", "create", "default", "--replicas", 1)
            for key in ("live/1.ts", "live/2.ts"):
                content = os.urandom(3_000_000)
                run_command(build_directory / "publish_segment", admin_path, key, stdin=content)
                assert run_cli("get", f"default/{key}", "-") == content

            gateway_path = config_directory / "gateway.toml"
            run_cli("key", "create", "gateway", "--role", "gateway", "--output", gateway_path)
            run_cli("key", "create", "player", "--read", "*", "--output", tmp_path / "player.toml")
            token = run_cli(
                "gateway", "token", "default", "--read", "--config", tmp_path / "player.toml"
            ).decode().strip()
            with start_unit(root, "reckon-gateway", LISTEN=gateway_address) as gateway:
                assert run_command(
                    "curl", "--fail", "--noproxy", "*", "--retry", 6, "--retry-all-errors",
                    "--oauth2-bearer", token, f"http://{gateway_address}/default/live/playlist",
                ).stdout == b"live/1.ts\nlive/2.ts\n"
                for process in (gateway, node, monitor):
                    process.terminate()
                    assert process.wait(TIMEOUT_S) == 0


def test_package_integrates_with_the_system(root):
    assert "libssl3" in (root / "DEBIAN/control").read_text()
    assert (root / "usr/share/reckon/prometheus/alerts.yml").is_file()
    assert (root / "usr/share/doc/reckon/docs/deployment.md").is_file()
    unit_paths = list(root.glob("usr/lib/systemd/system/*"))
    assert len(unit_paths) == 3
    assert b"reckon" not in run_command("systemd-analyze", "verify", *unit_paths).stderr

    def complete_words(line):
        script = 'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _reckon; '
        path = root / "usr/share/bash-completion/completions/reckon"
        result = run_command("bash", "-c", script + "echo ${COMPREPLY[*]}", path, *line.split(" "))
        return result.stdout.decode().split()

    assert complete_words("reckon sta") == ["stat", "status"]
    assert complete_words("reckon --config file pool ") == ["create", "set", "list", "delete"]
    assert complete_words("reckon put default/key --if") == ["--if-absent", "--if-version"]
    assert complete_words("reckon put default/key ") == []


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a directory's owner needs root")
def test_postinst_creates_the_service_user_and_its_directories(root):
    (root / "etc").mkdir(exist_ok=True)
    run_command("env", f"DPKG_ROOT={root}", root / "DEBIAN/postinst", "configure")
    [user_id] = re.findall(r"^reckon:x:(\d+):", (root / "etc/passwd").read_text(), re.MULTILINE)
    assert (root / "var/lib/reckon").stat().st_uid == int(user_id)
    assert (root / "etc/reckon").stat().st_mode & 0o777 == 0o750


def test_program_does_not_load_the_shared_cpp_runtime(root):
    """A symbol that src/cli/static_libraries.cc lacks would load it beside the static one."""
    program_path = root / "usr/bin/reckon"
    if b"__sanitizer" in program_path.read_bytes():
        pytest.skip("a sanitizer requires the shared runtime")
    assert b"libstdc++" not in run_command("ldd", program_path).stdout


def test_package_has_the_notices_of_statically_linked_libraries(root):
    notices = (root / "usr/share/doc/reckon/copyright").read_text()
    assert set(re.findall(r"^======== (\S+) ", notices, re.MULTILINE)) >= {
        "libabsl-dev", "libfmt-dev", "librocksdb-dev", "liburing-dev", "libzstd-dev"
    }
