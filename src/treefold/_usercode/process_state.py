"""Process-wide settings of the caller that a serial call would run under, carried to the workers."""

import contextlib
import decimal
import functools
import locale
import os
import re
import sys
import tempfile
import time
import warnings
from collections.abc import Callable, Iterable
from importlib import import_module
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from treefold._usercode.threads import THREAD_VARIABLES

State = dict[str, Any]

_NODES_OWN_VARIABLES = re.compile(
    "|".join(THREAD_VARIABLES)
    + r"|TREEFOLD_.*|TMPDIR|PYTHONHASHSEED|HOSTNAME|SLURM_(PROCID|NODEID|LOCALID)|SLURMD_.*|.*_VISIBLE_DEVICES"
)


class _Aspect(NamedTuple):
    get: Callable[[], Any]
    set: Callable[[Any], object]
    library: str = "sys"
    """It is carried only if the job refers to this library."""


class _CategoryNamed(type):
    """Matches a warning's category by name, so that a filter does not make workers import its library."""

    def __subclasscheck__(cls, subclass: type) -> bool:
        return any((base.__module__, base.__name__) == (cls.__module__, cls.__name__) for base in subclass.__mro__)


@functools.cache
def _category(module: str, name: str) -> type:
    if module == "builtins":
        return getattr(sys.modules[module], name)  # type: ignore[no-any-return]
    return _CategoryNamed(name, (Warning,), {"__module__": module})


def _get_warning_filters() -> list[tuple[Any, ...]]:
    filters: Any = warnings.filters
    return [(action, text, (kind.__module__, kind.__name__), *rest) for action, text, kind, *rest in filters]


def _set_warning_filters(filters: list[tuple[Any, ...]]) -> None:
    warnings.resetwarnings()
    warnings.filters[:] = [(action, text, _category(*kind), *rest) for action, text, kind, *rest in filters]  # type: ignore[index]


def current_folder() -> str | None:
    with contextlib.suppress(FileNotFoundError):
        return os.getcwd()
    return None


def _set_folder(path: str | None) -> None:
    try:
        os.chdir(path or "")
    except OSError:
        # A relative path must fail here, and not find some other file of that name where the node was started.
        os.chdir(tempfile.gettempdir())


def _set_locale(name: str) -> None:
    with contextlib.suppress(locale.Error):
        locale.setlocale(locale.LC_ALL, name)


def _get_decimal_context() -> tuple[Any, ...]:
    context = decimal.getcontext()
    traps = [signal.__name__ for signal, is_set in context.traps.items() if is_set]
    return context.prec, context.rounding, context.Emin, context.Emax, context.capitals, context.clamp, traps


def _set_decimal_context(fields: tuple[Any, ...]) -> None:
    context = decimal.Context(*fields[:-1])
    context.traps = {signal: signal.__name__ in fields[-1] for signal in context.traps}
    decimal.setcontext(context)


def _get_print_options() -> dict[str, Any]:
    return {name: value for name, value in np.get_printoptions().items() if name not in ("formatter", "override_repr")}


def _get_torch_modes() -> tuple[Any, ...]:
    torch = import_module("torch")
    return torch.get_default_dtype(), torch.is_grad_enabled(), torch.get_float32_matmul_precision()


def _set_torch_modes(modes: tuple[Any, ...]) -> None:
    torch = import_module("torch")
    torch.set_default_dtype(modes[0])
    torch.set_grad_enabled(modes[1])
    torch.set_float32_matmul_precision(modes[2])


def _get_pandas_options() -> dict[str, Any]:
    groups = {group: getattr(import_module("pandas").options, group) for group in ("compute", "future")}
    return {f"{group}.{name}": getattr(options, name) for group, options in groups.items() for name in dir(options)}


def _set_pandas_options(options: dict[str, Any]) -> None:
    for name, value in options.items():
        import_module("pandas").set_option(name, value)


def _get_devito_options() -> dict[str, Any]:
    return {name: import_module("devito").configuration[name] for name in ("language", "opt", "safe-math", "log-level")}


def _set_devito_options(options: dict[str, Any]) -> None:
    for name, value in options.items():
        import_module("devito").configuration[name] = value


def _quietly(function: Callable[..., Any]) -> Callable[..., Any]:
    def call(*arguments: Any) -> Any:
        with warnings.catch_warnings(action="ignore"):
            return function(*arguments)

    return call


_ASPECTS = {
    "warnings": _Aspect(_get_warning_filters, _set_warning_filters),
    "numpy errors": _Aspect(np.geterr, lambda modes: np.seterr(**modes)),
    "numpy error callback": _Aspect(np.geterrcall, np.seterrcall),
    "numpy buffer size": _Aspect(np.getbufsize, np.setbufsize),
    "numpy printing": _Aspect(_get_print_options, lambda options: np.set_printoptions(**options)),
    "decimal": _Aspect(_get_decimal_context, _set_decimal_context),
    "recursion limit": _Aspect(sys.getrecursionlimit, sys.setrecursionlimit),
    "integer digits": _Aspect(sys.get_int_max_str_digits, sys.set_int_max_str_digits),
    "arguments": _Aspect(lambda: sys.argv, lambda argv: setattr(sys, "argv", argv)),
    "folder": _Aspect(current_folder, _set_folder),
    "locale": _Aspect(lambda: locale.setlocale(locale.LC_ALL), _set_locale),
    "torch": _Aspect(_get_torch_modes, _set_torch_modes, "torch"),
    "mpmath": _Aspect(
        lambda: import_module("mpmath").mp.prec,
        lambda bits: setattr(import_module("mpmath").mp, "prec", bits),
        "mpmath",
    ),
    "devito": _Aspect(_get_devito_options, _set_devito_options, "devito"),
    "pandas": _Aspect(_quietly(_get_pandas_options), _quietly(_set_pandas_options), "pandas"),
}


def capture_state(modules: set[str]) -> State:
    libraries = {"sys", *(name for name in modules if name in sys.modules)}
    return {name: aspect.get() for name, aspect in _ASPECTS.items() if aspect.library in libraries and name != "folder"}


def capture_arithmetic() -> State:
    """The part of the state that belongs to the calling thread."""
    return {name: _ASPECTS[name].get() for name in ("numpy errors", "numpy error callback", "decimal")}


def swap_state(state: State) -> State:
    """Put `state` in force, and return the state that undoes this."""
    replaced = {name: _ASPECTS[name].get() for name in state}
    for name, value in state.items():
        if replaced[name] != value:
            _ASPECTS[name].set(value)
    return replaced


def arithmetic_can_raise(state: State) -> bool:
    """Whether an overflow or an invalid operation does more than print a warning."""
    modes = set(state["numpy errors"].values())
    for action, text, kind, module, line in state["warnings"] if "warn" in modes else ():
        if kind in (("builtins", "RuntimeWarning"), ("builtins", "Warning"), ("builtins", "Exception")):
            if action == "error":
                return True
            if not (text or module or line):
                break
    return bool(modes & {"raise", "call", "log"})


@functools.cache
def _variables_at_start() -> dict[bytes, bytes]:
    entries = (entry.partition(b"=") for entry in Path("/proc/self/environ").read_bytes().split(b"\0"))
    return {name: value for name, _, value in entries if name}


def capture_variables(mentioned: Iterable[str]) -> dict[str, str | None]:
    """The environment variables that the program has set or removed, and those that its code names.

    The rest describe the caller's machine and may hold its secrets.
    """
    now: dict[bytes, bytes] = os.environ._data  # type: ignore[attr-defined]  # os.environ decodes every entry
    names = {os.fsdecode(name) for name, _ in now.items() ^ _variables_at_start().items()}
    names.update(name for name in (*mentioned, "TZ") if os.fsencode(name) in now)
    return {name: os.environ.get(name) for name in sorted(names) if not _NODES_OWN_VARIABLES.fullmatch(name)}


def swap_variables(variables: dict[str, str | None]) -> dict[str, str | None]:
    replaced = {name: os.environ.get(name) for name in variables}
    for name, value in variables.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    if "TZ" in variables:
        time.tzset()
    return replaced
