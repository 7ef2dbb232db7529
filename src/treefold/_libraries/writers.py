"""Which libraries write files where Python's audit events do not show it."""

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
    | {"dump", "commit", "create_dataset"}
)
SAVERS = (
    WRITERS
    | TO_OPEN_FILES
    | {"save", "savez", "savez_compressed", "savetxt", "savemat", "savefig", "tofile", "writeto"}
    | {"write_text", "write_bytes", "to_csv", "to_json", "to_pickle"}
)
"""Code that names one of these is taken to write output, through Python or not."""
