"""The table files of a node's RocksDB index."""

from pathlib import Path


def encode_varint(number: int) -> bytes:
    if number < 0x80:
        return bytes([number])
    return bytes([number & 0x7F | 0x80]) + encode_varint(number >> 7)


def find_largest_table_file(data_directory: Path) -> Path:
    """Skips the output of an unfinished merge, which the manifest does not list."""
    index_directory = data_directory / "index"
    manifest_name = (index_directory / "CURRENT").read_text().strip()
    manifest = (index_directory / manifest_name).read_bytes()
    sizes = [(path.stat().st_size, path) for path in index_directory.glob("*.sst")]
    return max((size, path) for size, path in sizes
               if encode_varint(int(path.stem)) + encode_varint(size) in manifest)[1]
