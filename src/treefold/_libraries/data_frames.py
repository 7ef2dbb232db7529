"""The frames of pandas and polars."""

import copyreg
import ctypes
import functools
import io
import sys
import types
from collections.abc import Collection
from typing import Any

import cloudpickle
import numpy as np

_FLAT_POLARS_TYPES = {"Float32", "Float64", "Date", "Datetime", "Duration"}
_FLAT_POLARS_TYPES |= {f"{kind}{bits}" for kind in ("Int", "UInt") for bits in (8, 16, 32, 64)}


def reduce_with_attributes(table: Any) -> Any:
    """pandas' pickle drops what the program has set, as in `shots.dt = 0.25`, but it would load that."""
    own = {name: vars(table)[name] for name in _added_fields(table) if not hasattr(type(table), name)}
    if not (own := {name: each for name, each in own.items() if has_a_pickle(each)}):
        return NotImplemented
    return copyreg.__newobj__, (type(table),), table.__getstate__() | own  # type: ignore[attr-defined]


def _added_fields(table: Any) -> list[str]:
    of_pandas = {"_attrs", *table._internal_names_set, *table._metadata}
    return [name for name in vars(table) if name not in of_pandas]


def has_a_pickle(part: Any) -> bool:
    """One that has none must not fail a job that never reads it."""
    try:
        _Trial(types.SimpleNamespace(write=id), protocol=5, buffer_callback=lambda _: False).dump(part)
    except Exception:
        return False
    return True


class _Trial(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, obj: Any) -> Any:
        """The real pickles take no file or loaded library, and leave out the lock of a `cached_property`."""
        if issubclass(type(obj), io.TextIOWrapper | ctypes.CDLL):
            raise TypeError("it has no pickle")
        if issubclass(type(obj), type | types.FunctionType):  # cloudpickle would ask a stand-in for its `__class__`.
            return super().reducer_override(obj)
        return (int, ()) if type(obj) is functools.cached_property else NotImplemented


def reduce_polars_frame(frame: Any) -> Any:
    columns = {column.name: column for column in frame.get_columns()}
    return (type(frame), (columns,)) if columns else NotImplemented


def reduce_polars_series(series: Any) -> Any:
    cells = series
    while type(cells.dtype).__name__ == "Array" and not cells.null_count() and cells.dtype.size:
        cells = cells.arr.explode()
    if type(cells.dtype).__name__ not in _FLAT_POLARS_TYPES or cells.null_count() or cells.is_empty():
        return NotImplemented
    chunks = [chunk.to_numpy() for chunk in series.to_physical().get_chunks()]  # The bits of a sum depend on them.
    return _polars_series, (type(series), series.name, chunks, series.dtype, series.flags)


def _polars_series(kind: Any, name: str, chunks: list[np.ndarray], dtype: Any, flags: dict[str, bool]) -> Any:
    series, *others = (kind(name, chunk).cast(dtype) for chunk in chunks)
    for each in others:
        series.append(each)
    return series.set_sorted(descending=flags["SORTED_DESC"]) if flags["SORTED_ASC"] or flags["SORTED_DESC"] else series


def loses_its_codes(obj: Any, names: Collection[str]) -> bool:
    """Whether code with these names may read the numbers of a series' categories, which are the process's own."""
    is_a_series = "to_physical" in names and type(obj) is getattr(sys.modules.get("polars"), "Series", None)
    return is_a_series and "Categorical" in str(obj.dtype)


def pandas_managers(objects: Collection[Any]) -> list[Any]:
    """What holds the arrays of each frame or series."""
    kinds = {kind for kind in {*map(type, objects)} if kind.__name__.endswith("BlockManager")}
    return [each for each in objects if type(each) in kinds] if kinds else []


def is_a_pandas_table(kind: type) -> bool:
    return any((each.__module__, each.__name__) == ("pandas.core.generic", "NDFrame") for each in kind.__mro__)


def is_a_plain_table(value: Any) -> bool:
    """Whether it is a frame or a series of pandas' own, and all its cells and labels are numbers, times or text."""
    pandas = sys.modules.get("pandas")
    if type(value) not in (getattr(pandas, "DataFrame", None), getattr(pandas, "Series", None)) or value.attrs:
        return False
    has_other_fields = bool(_added_fields(value))
    names = [*(axis.name for axis in value.axes), value.name if value.ndim == 1 else None]
    labels = (axis for axis in value.axes if axis.inferred_type != "string")
    dtypes = (each.dtype for each in (*value._mgr.blocks, *labels))
    return not has_other_fields and {str, int, type(None)}.issuperset(map(type, names)) and all(map(_is_plain, dtypes))


def _is_plain(dtype: Any) -> bool:
    return dtype.kind in "biufcmM" if isinstance(dtype, np.dtype) else type(dtype).__name__ == "StringDtype"


def columns_of_objects(table: Any) -> list[Any]:
    """Those of a frame or a series of pandas, in order. Its blocks may be joined otherwise in a copy."""
    blocks = getattr(getattr(table, "_mgr", None), "blocks", ())
    places = (
        (block.mgr_locs, block.values) for block in blocks if type(block.values) is np.ndarray and block.dtype == object
    )
    columns = {
        at: column
        for ats, values in places
        for at, column in (zip(ats, values, strict=True) if values.ndim > 1 else [(0, values)])
    }
    return [columns[at] for at in sorted(columns)]


def shared_blocks(managers: list[Any]) -> list[tuple[Any, int]]:
    """Those that pandas would copy before a write. Its pickles forget that."""
    blocks = ((manager, *each) for manager in managers for each in enumerate(getattr(manager, "blocks", ())))
    found = [(manager, at, block.refs) for manager, at, block in blocks if hasattr(block, "refs")]
    # All the rows of a frame have one list of holders, which each question walks.
    shared = {key for key, refs in {id(refs): refs for *_, refs in found}.items() if refs.has_reference()}
    return [(manager, at) for manager, at, refs in found if id(refs) in shared]


def with_shared_blocks(value: Any, blocks: list[tuple[Any, int]]) -> Any:
    for manager, at in blocks:
        manager.blocks[at].refs.add_index_reference(with_shared_blocks)  # This holder never goes.
    return value
