"""The libraries' objects that a checkpoint can hold. Each is saved as its pickle would be, with only these names."""

import functools
import importlib
import re
import sys
from typing import Any

_VALUES = {
    "scipy.sparse": ["spmatrix", "sparray"],
    "pandas": ["DataFrame", "Series", "Index"],
    "polars": ["DataFrame", "Series"],
    "xarray": ["DataArray", "Dataset", "Variable"],
}
"""With their libraries' own subclasses."""
_PARTS = {
    "builtins": ["slice", "range", "bytearray"],
    "datetime": ["datetime", "time", "timedelta", "timezone"],
    "zoneinfo": ["ZoneInfo"],
    "pytz": ["BaseTzInfo"],
    "numpy": ["ndarray", "dtype", "generic"],
    "pandas": ["Timestamp", "Timedelta", "Period", "Interval"],
    "pandas._libs.internals": ["BlockPlacement"],
    "pandas._libs.tslibs": ["BaseOffset"],
    "pandas.api.extensions": ["ExtensionArray", "ExtensionDtype"],
    "pandas.api.typing": ["NAType", "NaTType"],
    "pandas.core.internals.blocks": ["Block"],
    "pandas.core.internals.managers": ["BaseBlockManager"],
    "polars": ["DataType", "Categories"],
    "pyarrow": ["Array", "Buffer", "ChunkedArray", "DataType"],
    "xarray": ["Index"],
    "xarray.core.extension_array": ["PandasExtensionArray"],
    "xarray.core.indexing": ["PandasIndexingAdapter"],
}
"""What those may hold. Nothing here reads a file, so an array of xarray's that is not loaded yet is refused."""
_BUILDERS = re.compile(
    r"builtins:dict|copyreg:(__newobj__|_reconstructor)|numpy\._?core\.multiarray:_reconstruct|zoneinfo:ZoneInfo\._unpickle"
    r"|pytz:_(p|UTC)"
    r"|pandas[\w.]*:(NA|_new_\w*Index|_*(pyx_|nat_|timedelta_)?unpickle\w*)"
    r"|pyarrow\.lib:(_restore_array|chunked_array|py_buffer|type_for_alias)"
    r"|treefold\._libraries\.data_frames:(_polars_series|with_shared_blocks)"
)
_PACKAGES = {name.partition(".")[0] for name in _VALUES | _PARTS}


def is_savable(kind: type, *, as_a_part: bool) -> bool:
    return _is_among(kind, _VALUES) or (as_a_part and _is_among(kind, _PARTS))


def _is_among(kind: type, table: dict[str, list[str]]) -> bool:
    package = str(kind.__module__).partition(".")[0]
    rows = ((sys.modules.get(module), names) for module, names in table.items() if module.partition(".")[0] == package)
    return any(issubclass(kind, getattr(module, name, ())) for module, names in rows for name in names)


def name_of(obj: Any) -> str:
    """Empty unless it is one of those classes, or a function that their pickles call."""
    owner = obj.__self__ if isinstance(getattr(obj, "__self__", None), type) else obj
    name = f"{getattr(owner, '__module__', '')}:{getattr(obj, '__qualname__', '')}"
    is_known = isinstance(obj, type) and is_savable(obj, as_a_part=True)
    return name if is_known or _BUILDERS.fullmatch(name) else ""


def is_a_constant(name: str) -> bool:
    return bool(_BUILDERS.fullmatch(name))


def find(name: str) -> Any:
    """It imports the library, and raises `ValueError` for any other name."""
    module, _, path = name.partition(":")
    if (is_a_builder := _BUILDERS.fullmatch(name)) or (module.partition(".")[0] in _PACKAGES and "__" not in module):
        found = functools.reduce(getattr, path.split("."), importlib.import_module(module))
        if is_a_builder or (isinstance(found, type) and is_savable(found, as_a_part=True)):
            return found
    raise ValueError(f"it names {name}, which no save does")
