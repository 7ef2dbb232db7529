"""What shipping a job knows about other libraries. `TABLE` has a row for each, by the name of its module."""

import contextlib
import functools
import pickle
import sys
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np

_SAME_WIDTH = {1: "uint8", 2: "int16", 4: "int32", 8: "int64", 16: "complex128"}
_FLAT_POLARS_TYPES = {"Float32", "Float64", "Date", "Datetime", "Duration"}
_FLAT_POLARS_TYPES |= {f"{kind}{bits}" for kind in ("Int", "UInt") for bits in (8, 16, 32, 64)}


Reducer = Callable[[Any], Any]


class Library(NamedTuple):
    get: Callable[[Any], Any] = lambda module: None
    set: Callable[[Any, Any], object] | None = None
    """These two carry its settings from the caller to the workers. They take the module."""
    variables: str = "$"
    """A pattern for the environment variables that hold such settings."""
    reducers: Mapping[str, Reducer] = {}
    """By the name of a class whose own pickling would copy a model into each worker, or would lose something."""
    base_reducers: Mapping[str, Reducer] = {}
    """The same for a class and its subclasses."""
    after_job: Callable[[Any], None] | None = None
    """It makes the library let go of a job's files and memory."""
    readers: Collection[str] = ()
    """Its generators that change nothing and never refill what they have yielded, so their items need no copies."""
    file_of: Callable[[Any], str] | None = None
    """The file behind one of its objects that cannot be pickled, where no attribute gives that."""


@functools.lru_cache(maxsize=1024)
def reducer_for(kind: Any) -> Callable[[Any], Any] | None:
    """It may give `NotImplemented`, which leaves an object to its library."""
    rows = [(TABLE.get(str(each.__module__).partition(".")[0], Library()), each.__name__) for each in kind.__mro__]
    found = (row.base_reducers[each] for row, each in rows if each in row.base_reducers)
    reduce = rows[0][0].reducers.get(kind.__name__) or next(found, None)
    return reduce and functools.partial(_if_it_fits, reduce)


def _if_it_fits(reduce: Callable[[Any], Any], obj: Any) -> Any:
    """With a release that lacks what a reducer uses, the library's own pickling is slower and as right."""
    try:
        return reduce(obj)
    except (AttributeError, TypeError):
        return NotImplemented


def let_go() -> None:
    """Call it after a job."""
    for name, library in TABLE.items():
        if library.after_job and name in sys.modules:
            library.after_job(sys.modules[name])


# Settings


def _options(
    getters: Callable[[Any], Iterable[tuple[str, Any]]], put: Callable[[Any, str, Any], object], variables: str = "$"
) -> Library:
    """For a library with named options. Only those that differ are set, since that can clear its caches."""

    def update(module: Any, wanted: dict[str, Any]) -> None:
        now = dict(getters(module))
        for name, value in wanted.items():
            if name not in now or now[name] != value:
                put(module, name, value)

    return Library(lambda module: dict(getters(module)), update, variables)


def _get_torch(torch: Any) -> tuple[Any, ...]:
    if hasattr(torch, "get_autocast_dtype"):
        autocast = {each: (torch.is_autocast_enabled(each), torch.get_autocast_dtype(each)) for each in ("cpu", "cuda")}
    else:  # before 2.4, each device has functions of its own
        autocast = {
            "cpu": (torch.is_autocast_cpu_enabled(), torch.get_autocast_cpu_dtype()),
            "cuda": (torch.is_autocast_enabled(), torch.get_autocast_gpu_dtype()),
        }
    return torch.get_default_dtype(), torch.is_grad_enabled(), torch.get_float32_matmul_precision(), autocast


def _set_torch(torch: Any, state: tuple[Any, ...]) -> None:
    torch.set_default_dtype(state[0])
    torch.set_grad_enabled(state[1])
    torch.set_float32_matmul_precision(state[2])
    if hasattr(torch, "get_autocast_dtype"):
        for device, (enabled, dtype) in state[3].items():
            torch.set_autocast_enabled(device, enabled)
            torch.set_autocast_dtype(device, dtype)
    else:
        torch.set_autocast_cpu_enabled(state[3]["cpu"][0])
        torch.set_autocast_cpu_dtype(state[3]["cpu"][1])
        torch.set_autocast_enabled(state[3]["cuda"][0])
        torch.set_autocast_gpu_dtype(state[3]["cuda"][1])
    torch.clear_autocast_cache()


def _get_pandas(pandas: Any) -> Iterable[tuple[str, Any]]:
    groups = pandas.options.d  # `get_option` is slow, and warns about old options
    return (
        (f"{group}.{name}", value) for group in ("compute", "future", "mode") for name, value in groups[group].items()
    )


def _set_astropy_units(units: Any, equivalencies: list[Any]) -> None:
    if equivalencies or units.get_current_unit_registry().equivalencies:
        units.get_current_unit_registry().set_enabled_equivalencies(equivalencies)


_JAX = (
    "enable_x64|default_matmul_precision|numpy_rank_promotion|numpy_dtype_promotion|default_prng_impl"
    "|threefry_partitionable|random_seed_offset|debug_nans|debug_infs|disable_jit"
)
_DEVITO = ("language", "opt", "safe-math", "log-level")
_DEVITO_ALIGNMENT = 64


# Objects


def _reduce_tensor(tensor: Any) -> Any:
    """As an array of integers of the same width, since numpy lacks some of torch's types."""
    if tensor.grad_fn is not None:
        raise pickle.PicklingError(
            "it would lose the graph that leads to its parameters. Use `.detach()`, or compute it and its gradient "
            "inside fn."
        )
    if tensor._backward_hooks or getattr(tensor, "_post_accumulate_grad_hooks", None):
        raise pickle.PicklingError("it would lose its gradient hooks. Apply them inside fn, or to the result.")
    torch = sys.modules["torch"]
    is_plain = type(tensor) in (torch.Tensor, torch.nn.Parameter) and tensor.device.type == "cpu" and tensor.numel()
    is_odd = tensor.is_quantized or tensor.is_nested or tensor.is_conj() or tensor.is_neg()
    if not is_plain or is_odd or tensor.layout is not torch.strided:
        return NotImplemented
    array = tensor.detach().view(getattr(torch, _SAME_WIDTH[tensor.element_size()])).numpy()
    state = vars(tensor) | {"grad": tensor.grad if tensor.is_leaf else None}
    return _tensor, (array, type(tensor), tensor.dtype, tensor.requires_grad), state, None, None, _set_attributes


def _tensor(array: np.ndarray, kind: Any, dtype: Any, requires_grad: bool) -> Any:
    tensor = sys.modules["torch"].from_numpy(array).view(dtype)
    return tensor.requires_grad_(requires_grad) if type(tensor) is kind else kind(tensor, requires_grad)


def _set_attributes(obj: Any, state: dict[str, Any]) -> None:
    for name, value in state.items():
        setattr(obj, name, value)


def _reduce_devito_function(function: Any) -> Any:
    if function.function is not function or function._data is None:  # such as `u.forward`, which has the data of `u`
        return NotImplemented
    arguments, keywords = function.__getnewargs_ex__()
    recipe = getattr(function, "_pickle_reconstructor", None) or type(function), arguments, keywords
    keywords["initializer"] = None
    can_share = hasattr(function, "_create_data") and not any(function._size_ghost)
    return _devito_function, (*recipe, function._data.view(np.ndarray), function._mask_outhalo, can_share)


def _devito_function(
    kind: Any, arguments: Any, keywords: Any, data: np.ndarray, with_halo: Any, can_share: bool
) -> Any:
    function = kind.__new__(kind, *arguments, **keywords)
    fits = can_share and data.shape == tuple(function.shape_allocated)
    if (
        not isinstance(function._data, np.ndarray)
        and fits
        and data.flags.writeable
        and not data.ctypes.data % _DEVITO_ALIGNMENT
    ):
        usual, function._allocator = function._allocator, sys.modules["devito.data.allocators"].DataReference(data)
        function._create_data()
        function._allocator = function._data._allocator = usual
    else:
        function.data_with_halo[:] = data[with_halo]
    return function


def _clear_devitos_caches(devito: Any) -> None:
    """Devito's and SymPy's caches never forget a Function that an Operator has used, and so hold its data."""
    with contextlib.suppress(AttributeError):  # older releases lack these caches
        sys.modules["devito.tools"].CacheInstances.clear_caches()
    devito.clear_cache(force=False)


def _close_xarrays_files(_: Any) -> None:
    """xarray would keep them open, and so locked against the caller."""
    if manager := sys.modules.get("xarray.backends.file_manager"):
        while manager.FILE_CACHE:
            manager.FILE_CACHE.popitem()[1].close()


def _reduce_jax_array(array: Any) -> Any:
    return _jax_array, (sys.modules["jax"].device_put, np.asarray(array), array.weak_type)


def _jax_array(device_put: Any, values: np.ndarray, is_weak: bool) -> Any:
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


def _polars_series(kind: Any, name: str, chunks: list[np.ndarray], dtype: Any, flags: dict[str, bool]) -> Any:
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


TABLE = {
    "scipy.special": Library(lambda special: special.geterr(), lambda special, modes: special.seterr(**modes)),
    "mpmath": Library(lambda mpmath: mpmath.mp.prec, lambda mpmath, bits: setattr(mpmath.mp, "prec", bits)),
    "torch": Library(_get_torch, _set_torch, base_reducers={"Tensor": _reduce_tensor}),
    "pandas": _options(_get_pandas, lambda pandas, name, value: pandas.set_option(name, value))._replace(
        readers=("DataFrame.iterrows",)
    ),
    "sklearn": Library(lambda sklearn: sklearn.get_config(), lambda sklearn, config: sklearn.set_config(**config)),
    "xarray": Library(
        lambda xr: dict(xr.get_options()),
        lambda xr, options: xr.core.options.OPTIONS.update(options),
        after_job=_close_xarrays_files,
    ),
    "jax": _options(
        lambda jax: ((name, getattr(jax.config, name, None)) for name in (f"jax_{each}" for each in _JAX.split("|"))),
        lambda jax, name, value: jax.config.update(name, value),
        f"JAX_({_JAX.upper()})$",
    ),
    "devito": _options(
        lambda devito: ((name, devito.configuration[name]) for name in _DEVITO),
        lambda devito, name, value: devito.configuration.__setitem__(name, value),
        "DEVITO_(LANGUAGE|OPT|SAFE_MATH|LOGGING)$",
    )._replace(
        reducers={"Data": lambda data: (np.asarray, (data.view(np.ndarray),))},
        base_reducers={"DiscreteFunction": _reduce_devito_function},
        after_job=_clear_devitos_caches,
    ),
    "matplotlib": Library(
        lambda mpl: {name: value for name, value in dict.items(mpl.rcParams) if not name.startswith("backend")},
        lambda mpl, values: dict.update(mpl.rcParams, values),
    ),
    "astropy.units": Library(lambda units: units.get_current_unit_registry().equivalencies, _set_astropy_units),
    "astropy.cosmology": Library(
        lambda module: module.default_cosmology._value,
        lambda module, value: setattr(module.default_cosmology, "_value", value),
    ),
    "jaxlib": Library(reducers={"ArrayImpl": _reduce_jax_array}),
    "polars": Library(reducers={"DataFrame": _reduce_polars_frame, "Series": _reduce_polars_series}),
    "sqlite3": Library(file_of=lambda connection: connection.execute("PRAGMA database_list").fetchone()[2]),
    "netCDF4": Library(file_of=lambda dataset: dataset.filepath()),
}
