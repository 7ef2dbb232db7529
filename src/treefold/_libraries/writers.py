"""The names by which code writes files, and the libraries that hold output back."""

import sys
from typing import Any

TO_OPEN_FILES = frozenset(
    {"write", "writev", "pwrite", "writelines", "writerow", "writerows", "writestr", "write_table"}
    | {"dump", "create_dataset"}
)
"""These may as well write to a pipe, a socket or memory."""
SAVERS = (
    frozenset({"HDFStore", "to_hdf", "to_netcdf", "to_zarr", "to_parquet", "to_feather"})
    | {f"{verb}_{form}" for verb in ("write", "sink") for form in ("csv", "parquet", "ipc", "ndjson")}
    | {"save", "savez", "savez_compressed", "savetxt", "savemat", "savefig", "tofile", "writeto"}
    | {"write_text", "write_bytes", "to_csv", "to_json", "to_pickle"}
)
"""Code that names one of these is taken to write output, through Python or not."""
STREAM_SIGNATURES = (
    *(b"\x1f\x8b\x08", b"BZh", b"\xfd7zXZ", b"\x28\xb5\x2f\xfd", b"\x04\x22\x4d\x18"),
    *(b"PK\x03\x04", b"PAR1", b"ARROW1", b"Obj\x01"),
)
"""How files begin that take one writer at a time: gzip, bzip2, xz, Zstandard and LZ4; zip, Parquet, Arrow and Avro."""
_BUFFERING = frozenset({"gzip", "bz2", "lzma", "compression", "zipfile", "tarfile", "lz4", "scipy.io._netcdf"})
"""Their objects around one of Python's files complete it only as they are closed."""
_PASSING_ON = ("_io", "io", "codecs", "logging", "tempfile", "tqdm", "scipy.io._fortran")
"""Their objects around one of Python's files hold nothing back."""


def is_buffering(module: str) -> bool:
    return any(f"{module}.".startswith(f"{each}.") for each in _BUFFERING)


def passes_writes_on(module: str) -> bool:
    return any(f"{module}.".startswith(f"{each}.") for each in _PASSING_ON)


def descriptor_of_a_tar_stream(each: Any) -> int | None:
    """With a mode such as "w|gz", `tarfile` uses none of Python's files."""
    if type(each) is getattr(sys.modules.get("tarfile"), "_Stream", None) and not getattr(each, "closed", True):
        return getattr(each.fileobj, "fd", None)
    return None


def parquet_writers_class() -> type | None:
    return getattr(sys.modules.get("pyarrow.parquet"), "ParquetWriter", None)
