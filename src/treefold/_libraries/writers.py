"""Which libraries write files where Python's audit events do not show it."""

ONLY_BY_NAME = frozenset({"numpy", "scipy", "pandas", "polars", "xarray", "torch", "jax", "sklearn", "treefold"})
"""These do so only in the functions of `WRITERS`."""
WRITERS = frozenset(
    {"HDFStore", "to_hdf", "to_netcdf", "to_zarr", "to_parquet", "to_feather"}
    | {f"{verb}_{form}" for verb in ("write", "sink") for form in ("csv", "parquet", "ipc", "ndjson")}
)
OPENERS = frozenset({"open", "save", "File", "Dataset"})
"""What other libraries call the functions that do."""
