"""What an import has registered with a library, so that `fn` uses it and names no module. See `Library.extensions`."""

import sys
from collections.abc import Iterator, Set
from typing import Any


def accessors(library: Any, names: Set[str], _: Set[str]) -> Iterator[str]:
    """As in `frame.geo` or `data.cf`."""
    for kind in ("DataFrame", "Series", "Index", "DataArray", "Dataset", "DataTree"):
        members = vars(vars(library).get(kind, object))
        for name in sorted(members.keys() & names):
            if type(members[name]).__name__.endswith("Accessor"):
                yield str(getattr(members[name]._accessor, "__module__", ""))


def hdf5_filters(_: Any, __: Set[str], modules: Set[str]) -> Iterator[str]:
    uses_h5py = modules & {"h5py", "h5netcdf"} or ("xarray" in modules and "h5netcdf" in sys.modules)
    if uses_h5py and "hdf5plugin" in sys.modules:
        yield "hdf5plugin"
