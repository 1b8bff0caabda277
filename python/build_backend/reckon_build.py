"""A PEP 517 backend that runs CMake. It needs only the standard library, so pip works offline."""

import base64
import hashlib
import io
import re
import subprocess
import sys
import sysconfig
import tarfile
import tempfile
import tomllib
import zipfile
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
SDIST_PATHS = ["CMakeLists.txt", "cmake", "include", "pyproject.toml", "python", "scripts", "src"]

PROJECT = tomllib.loads((SOURCE_DIRECTORY / "pyproject.toml").read_text())["project"]
[VERSION] = re.findall(
    r"project\(reckon VERSION (\S+)", (SOURCE_DIRECTORY / "CMakeLists.txt").read_text()
)
DISTRIBUTION_NAME = f"{PROJECT['name']}-{VERSION}"
METADATA = f"""\
Metadata-Version: 2.2
Name: {PROJECT["name"]}
Version: {VERSION}
Summary: {PROJECT["description"]}
Requires-Python: {PROJECT["requires-python"]}
""".encode()
# Every Debian machine with Python has these. The TLS libraries must get its security updates.
SYSTEM_LIBRARIES = {
    "libc", "libcrypto", "libgcc_s", "libm", "libssl", "libstdc++",
    # GnuTLS, which apt needs, and its dependencies.
    "libgnutls", "libffi", "libgmp", "libhogweed", "libidn2", "libnettle", "libp11-kit",
    "libtasn1", "libunistring",
}


def list_bundled_libraries(extension_path: Path) -> list[Path]:
    dependencies = subprocess.check_output(["ldd", extension_path], text=True)
    paths = map(Path, re.findall(r"=> (/\S+)", dependencies))
    return [path for path in paths if path.name.partition(".")[0] not in SYSTEM_LIBRARIES]


def compile_package() -> dict[str, bytes]:
    """Returns the content of each file of the package, by its path in the wheel."""
    # Inside the source tree, relative paths are the same in every build, which ccache needs.
    with tempfile.TemporaryDirectory(prefix="build-wheel-", dir=SOURCE_DIRECTORY) as directory:
        try:
            subprocess.run([
                "cmake", "-S", str(SOURCE_DIRECTORY), "-B", directory, "-G", "Ninja",
                "-DRECKON_BUILD_WHEEL=ON", f"-DPython_EXECUTABLE={sys.executable}",
                # Unlike a RUNPATH, an RPATH also applies to the dependencies of dependencies.
                "-DCMAKE_MODULE_LINKER_FLAGS=-s -Wl,--disable-new-dtags",
                "-DCMAKE_BUILD_RPATH=$ORIGIN/libraries",
            ], check=True)
        except (FileNotFoundError, subprocess.CalledProcessError) as error:
            sys.exit(f"{error}\nInstall the build dependencies: scripts/install-packages.sh build")
        subprocess.run(["cmake", "--build", directory, "--target", "reckon_python"], check=True)
        paths = sorted(Path(directory, "python/reckon").iterdir())
        [extension_path] = (path for path in paths if path.suffix == ".so")
        libraries = list_bundled_libraries(extension_path)
        return {
            **{f"reckon/{path.name}": path.read_bytes() for path in paths},
            **{f"reckon/libraries/{path.name}": path.read_bytes() for path in libraries},
            "reckon/libraries/copyright": subprocess.check_output(
                [SOURCE_DIRECTORY / "scripts/collect-notices.sh", *libraries]
            ),
        }


def get_wheel_tag() -> str:
    interpreter = f"cp{sys.version_info.major}{sys.version_info.minor}"
    platform = re.sub(r"[-.]", "_", sysconfig.get_platform())
    return f"{interpreter}-{interpreter}{sys.abiflags}-{platform}"


def format_record_line(path: str, content: bytes) -> str:
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).decode().rstrip("=")
    return f"{path},sha256={digest},{len(content)}\n"


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: str | None = None
) -> str:
    tag = get_wheel_tag()
    info_directory = f"{DISTRIBUTION_NAME}.dist-info"
    files = compile_package()
    files[f"{info_directory}/METADATA"] = METADATA
    files[f"{info_directory}/WHEEL"] = (
        f"Wheel-Version: 1.0\nGenerator: reckon_build\nRoot-Is-Purelib: false\nTag: {tag}\n"
    ).encode()
    record = "".join(format_record_line(path, content) for path, content in files.items())
    files[f"{info_directory}/RECORD"] = f"{record}{info_directory}/RECORD,,\n".encode()

    wheel_name = f"{DISTRIBUTION_NAME}-{tag}.whl"
    with zipfile.ZipFile(Path(wheel_directory, wheel_name), "w", zipfile.ZIP_DEFLATED) as wheel:
        for path, content in files.items():
            wheel.writestr(path, content)
    return wheel_name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    sdist_name = f"{DISTRIBUTION_NAME}.tar.gz"
    with tarfile.open(Path(sdist_directory, sdist_name), "w:gz") as archive:
        for path in SDIST_PATHS:
            archive.add(
                SOURCE_DIRECTORY / path, f"{DISTRIBUTION_NAME}/{path}",
                filter=lambda member: None if "__pycache__" in member.name else member,
            )
        metadata_member = tarfile.TarInfo(f"{DISTRIBUTION_NAME}/PKG-INFO")
        metadata_member.size = len(METADATA)
        archive.addfile(metadata_member, io.BytesIO(METADATA))
    return sdist_name
