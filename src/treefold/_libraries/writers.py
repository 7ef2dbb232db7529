"""Which libraries write files where Python's audit events do not show it."""

import sys

ONLY_BY_NAME = frozenset({"numpy", "scipy", "pandas", "polars", "xarray", "torch", "jax", "sklearn", "treefold"})
"""These do so only in the functions of `WRITERS`."""
WRITERS = frozenset(
    {"HDFStore", "to_hdf", "to_netcdf", "to_zarr", "to_parquet", "to_feather"}
    | {f"{verb}_{form}" for verb in ("write", "sink") for form in ("csv", "parquet", "ipc", "ndjson")}
)
OPENERS = frozenset({"open", "save", "File", "Dataset"})
"""What other libraries call the functions that do."""
TO_OPEN_FILES = frozenset(
    {"write", "writev", "pwrite", "writelines", "writerow", "writerows", "writestr", "write_table"}
    | {"dump", "create_dataset"}
)
"""These may as well write to a pipe, a socket or memory."""
SAVERS = (
    WRITERS
    | {"save", "savez", "savez_compressed", "savetxt", "savemat", "savefig", "tofile", "writeto"}
    | {"write_text", "write_bytes", "to_csv", "to_json", "to_pickle"}
)
"""Code that names one of these is taken to write output, through Python or not."""
_BUFFERING = frozenset({"gzip", "bz2", "lzma", "compression", "zipfile", "tarfile", "lz4", "scipy.io"})
"""Their objects around one of Python's files complete it only as they are closed."""
NATIVE_BUFFERING = frozenset({"h5py", "netCDF4", "tables", "pyarrow"})
"""So do these, with descriptors of their own."""
SIGNATURES = (b"\x89HDF", b"CDF\1", b"CDF\2", b"CDF\5")
"""How the files of the HDF5 and netCDF libraries begin."""


def is_buffering(module: str) -> bool:
    return any(f"{module}.".startswith(f"{each}.") for each in _BUFFERING)


def parquet_writers_class() -> type | None:
    return getattr(sys.modules.get("pyarrow.parquet"), "ParquetWriter", None)
