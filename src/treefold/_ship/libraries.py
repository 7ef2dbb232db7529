"""Libraries whose own pickling would copy a model into each worker. These rebuild it around memory that is shared."""

import contextlib
import functools
import sys
from collections.abc import Callable, Collection
from typing import Any

import numpy as np

from treefold._values.arrays import Array
from treefold._values.layout import ALIGNMENT

_FLAT_POLARS_TYPES = {"Float32", "Float64", "Date", "Datetime", "Duration"}
_FLAT_POLARS_TYPES |= {f"{kind}{bits}" for kind in ("Int", "UInt") for bits in (8, 16, 32, 64)}


@functools.lru_cache(maxsize=1024)
def reducer_for(kind: Any) -> Callable[[Any], Any] | None:
    """It may give `NotImplemented`, which leaves an object to its library."""
    exact, *bases = ((str(each.__module__).partition(".")[0], each.__name__) for each in kind.__mro__)
    reduce = _reduce_devito_function if ("devito", "DiscreteFunction") in bases else _REDUCERS.get(exact)
    return reduce and functools.partial(_if_it_fits, reduce)


def _if_it_fits(reduce: Callable[[Any], Any], obj: Any) -> Any:
    """With a release that lacks what a reducer uses, the library's own pickling is slower and as right."""
    try:
        return reduce(obj)
    except (AttributeError, TypeError):
        return NotImplemented


def _reduce_devito_function(function: Any) -> Any:
    if function.function is not function or function._data is None:  # such as `u.forward`, which has the data of `u`
        return NotImplemented
    arguments, keywords = function.__getnewargs_ex__()
    recipe = getattr(function, "_pickle_reconstructor", None) or type(function), arguments, keywords
    keywords["initializer"] = None
    can_share = hasattr(function, "_create_data") and not any(function._size_ghost)
    return _devito_function, (*recipe, function._data.view(np.ndarray), function._mask_outhalo, can_share)


def _devito_function(kind: Any, arguments: Any, keywords: Any, data: Array, with_halo: Any, can_share: bool) -> Any:
    function = kind.__new__(kind, *arguments, **keywords)
    fits = can_share and data.shape == tuple(function.shape_allocated)
    if (
        not isinstance(function._data, np.ndarray)
        and fits
        and data.flags.writeable
        and not data.ctypes.data % ALIGNMENT
    ):
        usual, function._allocator = function._allocator, sys.modules["devito.data.allocators"].DataReference(data)
        function._create_data()
        function._allocator = function._data._allocator = usual
    else:
        function.data_with_halo[:] = data[with_halo]
    return function


def let_go() -> None:
    """Devito's and SymPy's caches never forget a Function that an Operator has used, and so hold its data."""
    if devito := sys.modules.get("devito"):
        with contextlib.suppress(AttributeError):  # older releases lack these caches
            sys.modules["devito.tools"].CacheInstances.clear_caches()
        devito.clear_cache(force=False)


def _reduce_jax_array(array: Any) -> Any:
    return _jax_array, (sys.modules["jax"].device_put, np.asarray(array), array.weak_type)


def _jax_array(device_put: Any, values: Array, is_weak: bool) -> Any:
    array = device_put(values)
    if is_weak:
        array.aval = array.aval.update(weak_type=True)
    return array


def _reduce_polars_frame(frame: Any) -> Any:
    columns = {column.name: column for column in frame.get_columns()}
    return (type(frame), (columns,)) if columns else NotImplemented


def _reduce_polars_series(series: Any) -> Any:
    cells = series
    while type(cells.dtype).__name__ == "Array" and not cells.null_count() and cells.dtype.size:
        cells = cells.arr.explode()
    if type(cells.dtype).__name__ not in _FLAT_POLARS_TYPES or cells.null_count() or cells.is_empty():
        return NotImplemented
    chunks = [chunk.to_numpy() for chunk in series.to_physical().get_chunks()]  # the bits of a sum depend on them
    return _polars_series, (type(series), series.name, chunks, series.dtype, series.flags)


def _polars_series(kind: Any, name: str, chunks: list[Array], dtype: Any, flags: dict[str, bool]) -> Any:
    series, *others = (kind(name, chunk).cast(dtype) for chunk in chunks)
    for each in others:
        series.append(each)
    return series.set_sorted(descending=flags["SORTED_DESC"]) if flags["SORTED_ASC"] or flags["SORTED_DESC"] else series


def pandas_managers(objects: Collection[Any]) -> list[Any]:
    """What holds the arrays of each frame or series."""
    kinds = {kind for kind in {*map(type, objects)} if kind.__name__.endswith("BlockManager")}
    return [each for each in objects if type(each) in kinds] if kinds else []


def shared_blocks(managers: list[Any]) -> list[tuple[Any, int]]:
    """Those that pandas would copy before a write. Its pickles forget that."""
    blocks = ((manager, *each) for manager in managers for each in enumerate(getattr(manager, "blocks", ())))
    return [(manager, at) for manager, at, block in blocks if hasattr(block, "refs") and block.refs.has_reference()]


def with_shared_blocks(value: Any, blocks: list[tuple[Any, int]]) -> Any:
    for manager, at in blocks:
        manager.blocks[at].refs.add_index_reference(with_shared_blocks)  # a holder that never goes
    return value


_REDUCERS: dict[tuple[str, str], Callable[[Any], Any]] = {
    ("devito", "Data"): lambda data: (np.asarray, (data.view(np.ndarray),)),
    ("jaxlib", "ArrayImpl"): _reduce_jax_array,
    ("polars", "DataFrame"): _reduce_polars_frame,
    ("polars", "Series"): _reduce_polars_series,
}
