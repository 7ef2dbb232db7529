"""Devito's Functions and caches."""

import contextlib
import functools
import hashlib
import inspect
import os
import re
import sys
import tempfile
from typing import Any

import msgspec
import numpy as np

from treefold._errors import NotSerializable
from treefold._libraries.cache_folders import DEVITOS
from treefold._libraries.imitation import COMPILE_AS
from treefold._libraries.row import WorkerFacts
from treefold._system.accounts import Accounts, NameService
from treefold._system.environment import VARIABLES_AT_START
from treefold._system.hardware import Machine

_DEVITO_ALIGNMENT = 64
_SETTINGS = (int, float, complex, str, np.number, np.bool_)


def reduce_devito_function(function: Any) -> Any:
    """Devito's own pickle drops a shift, as in `u.forward`, a radius, a stagger's sign, and a lent array."""
    arguments, keywords = function.__getnewargs_ex__()
    kind = getattr(function, "_pickle_reconstructor", None) or type(function)
    if "interpolation" in keywords:
        keywords["r"] = function.r
    if -1 in (staggered := keywords.get("staggered") or ()):
        keywords["staggered"] = tuple(staggered)
    if function.function is not function:  # It has the data of that.
        return _devito_function, (kind, function.args, keywords | {"initializer": None}, _form_of(function))
    recipe = kind, arguments, keywords, _form_of(function)
    state = _settings_of(function) | attached_to(function), None, None, _set_attributes  # It may lead back here.
    lent = getattr(function._allocator, "numpy_array", None)
    if (data := lent if function._data is None else function._data) is None:
        return _devito_function, recipe, *state
    keywords["initializer"] = None
    return _with_data, (recipe, data.view(np.ndarray), function._mask_outhalo, lent is not None), *state


def _form_of(function: Any) -> str:
    halo = [tuple(map(int, each)) for each in function._size_halo]
    return f"{function.name}{tuple(function.indices)} of shape {tuple(map(int, function.shape))} with halo {halo}"


def _settings_of(function: Any) -> dict[str, Any]:
    """Its numbers and words, which the program may have set or changed since it was built."""
    held = ((name, each) for name, each in vars(function).items() if isinstance(each, _SETTINGS))
    return {
        name: each
        for name, each in sorted(held)
        if name != "_is_halo_dirty" and not isinstance(getattr(type(function), name, None), functools.cached_property)
    }


def attached_to(function: Any) -> dict[str, Any]:
    """The other objects that the program or a subclass has given it."""
    own = _fields_of_devitos(type(function))
    held = sorted(vars(function).items())
    return {name: each for name, each in held if name not in own and not isinstance(each, _SETTINGS)}


def _fields_of_devitos(kind: Any) -> set[str]:
    """Those that its code assigns, and what it caches."""
    assigned = (name for base in kind.__mro__ for name in _assigned_in(base.__module__))
    cached = (name for base in kind.__mro__ for name, each in vars(base).items() if hasattr(type(each), "__get__"))
    return {*assigned, *cached, "_memoized_meth__cache_meth"}


@functools.cache
def _assigned_in(module: str) -> list[str]:
    return re.findall(r"\.(\w+) = ", inspect.getsource(sys.modules[module])) if module.startswith("devito.") else []


def _set_attributes(function: Any, attributes: dict[str, Any]) -> None:
    vars(function).update(attributes)


def reduce_tensor_function(tensor: Any) -> Any:
    """As its components. Devito's own pickle asks the tensor for what only those have."""
    fields = {name: each for name, each in vars(tensor).items() if name not in ("_rep", "rows", "cols")}
    return _tensor_function, (type(tensor), *tensor.shape, tensor.flat()), fields, None, None, _set_attributes


def _tensor_function(kind: Any, rows: int, columns: int, components: list[Any]) -> Any:
    return kind._new(rows, columns, components)


def reduce_evaluated_derivative(derivative: Any) -> Any:
    """SymPy's pickle has only the terms, and not what they are the derivative of."""
    keywords = {name: getattr(derivative, name) for name in derivative.__rkwargs__}
    kind: Any = type(derivative)
    return functools.partial(kind, **keywords), derivative.args


def _devito_function(kind: Any, arguments: Any, keywords: Any, form: str) -> Any:
    function = kind.__new__(kind, *arguments, **keywords)
    if _form_of(function) != form:
        raise NotSerializable(f"Devito rebuilds {form} as {_form_of(function)}. Make it inside fn.")
    return function


def _with_data(recipe: Any, data: np.ndarray, with_halo: Any, is_lent: bool) -> Any:
    """It lies over the memory that was sent, as views of its data do. What the program has lent may be unaligned."""
    function = _devito_function(*recipe)
    can_share = hasattr(function, "_create_data") and not any(function._size_ghost) and data.flags.writeable
    is_aligned = is_lent or not data.ctypes.data % _DEVITO_ALIGNMENT
    if can_share and is_aligned and data.shape == tuple(function.shape_allocated):
        usual, function._allocator = function._allocator, sys.modules["devito.data.allocators"].DataReference(data)
        function._data = None  # A source fills its own as it is built.
        function._create_data()
        function._allocator = function._data._allocator = usual
    else:
        function.data_with_halo[:] = data[with_halo]
    return function


def essence_of_operator(operator: Any) -> Any:
    """Its C code, how that is compiled, and what it is called with. Its pickle also has timings and hash orders."""
    compiler = operator._compiler
    how = compiler.cc, compiler.cflags, compiler.defines, compiler.libraries
    return str(operator), how, operator.parameters, frozenset(operator.dimensions)


def clear_devitos_caches(devito: Any) -> None:
    """Devito's and SymPy's caches never forget a Function that an Operator has used, and so hold its data."""
    with contextlib.suppress(AttributeError):  # Older releases lack these caches.
        sys.modules["devito.tools"].CacheInstances.clear_caches()
    devito.clear_cache(force=False)


def adapt_devito(devito: Any, worker: WorkerFacts) -> None:
    """It keeps compiled kernels in $TMPDIR, and a worker's own goes with the worker."""
    vars(sys.modules["devito.tools.os_helper"])["gettempdir"] = lambda: _place_for_caches(worker.temp_folder)
    devito.Operator.__new__ = staticmethod(worker.as_building(devito.Operator.__new__))
    devito.Operator._jit_compile = worker.as_building(devito.Operator._jit_compile)
    if other := VARIABLES_AT_START.get(COMPILE_AS.encode()):
        _compile_as(devito, msgspec.json.decode(other, type=Machine))


def _compile_as(devito: Any, other: Machine) -> None:
    """Devito then writes the C that it would write on that machine, and gcc builds it as it would there."""
    archinfo, compiler = sys.modules["devito.arch.archinfo"], sys.modules["devito.arch.compiler"].Compiler
    archinfo.get_cpu_info().update(brand=other.brand, flags=[*other.features])
    for platform in archinfo.platform_registry.values():
        if isinstance(platform, archinfo.Cpu64) and platform is not archinfo.CPU64_DUMMY:
            platform.isa = platform._detect_isa()
    devito.configuration["platform"] = other.variables.get("DEVITO_PLATFORM", "cpu64")
    devito.configuration["compiler"] = other.variables.get("DEVITO_ARCH", "custom")
    own_command, own_folder = compiler._cmdline, compiler.get_jit_dir

    def command(self: Any, *arguments: Any, **options: Any) -> list[str]:
        if "-march=native" not in (words := own_command(self, *arguments, **options)):
            raise OSError(f"{self.cc} cannot be made to compile for the job's kind of processor on this node")
        return [it for word in words for it in (other.native[1:] if word == "-march=native" else [word])]

    def folder(self: Any) -> Any:
        """A kernel's name does not tell for which processor it was built."""
        (path := own_folder(self) / hashlib.sha256(repr(other.native).encode()).hexdigest()[:16]).mkdir(exist_ok=True)
        return path

    compiler._cmdline, compiler.get_jit_dir = command, folder


def _place_for_caches(shared: str) -> str:
    """Their names are known beforehand, and Devito loads whatever it finds under them."""
    with NameService.unwatched():
        caches = [f"{shared}/{start}{os.getuid()}" for start in DEVITOS]
        for each in caches:
            with contextlib.suppress(OSError):
                os.mkdir(each, 0o700)
        is_safe = not any(map(Accounts().danger_at, caches))
    return shared if is_safe else tempfile.gettempdir()
