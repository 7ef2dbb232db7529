"""A loop would import a module once. So if only workers import it, each import must give the values of the first."""

import contextlib
import types
from collections.abc import Iterable, Iterator
from typing import Any

from blake3 import blake3

from treefold._errors import InputChanged, JobError
from treefold._python.contexts import around_users_code
from treefold._shipping.pack import questions
from treefold._shipping.pack.code import Shipment
from treefold._shipping.pack.digests import Digester
from treefold._shipping.pack.question import Ask
from treefold._shipping.pack.variables import Variables, quoted

_ask: Ask | None = None
_untold: dict[tuple[str, bytes, tuple[tuple[str, bytes], ...], tuple[str, ...]], None] = {}
_compared: dict[int, Any] = {}
_refusals: list[JobError] = []


@around_users_code
def during_a_task(ask: Ask) -> Iterator[None]:
    """The refusal of any import fails the task, even if `fn` has caught it and done without the module."""
    global _ask
    _ask = ask
    try:
        yield
        _tell()
    finally:
        refusals, _refusals[:] = _refusals[:1], []
    if refusals:
        raise refusals[0]


@around_users_code
def noting_a_refusal() -> Iterator[None]:
    try:
        yield
    except JobError as error:
        _refusals.append(error)
        raise


def compare_with_the_first(
    module: types.ModuleType, source: bytes, variables: Variables, replaced: dict[str, str], in_environ: Iterable[str]
) -> None:
    """`source` tells its file and text from any other's. It has `replaced` these values of the caller's.

    If the caller has changed one since the first import, or has set one `in_environ` again, a loop would keep that.
    """
    for name, value in replaced.items():
        digest = ((name, blake3(ascii(value).encode()).digest()),)
        _untold[module.__name__, blake3(source + name.encode()).digest(), digest, ()] = None
    digests = tuple((name, _digest(module, value)) for name, value in variables)
    _untold[module.__name__, blake3(source).digest(), digests, (*sorted(in_environ),)] = None
    _compared.update({id(each): each for each in vars(module).values() if type(each) in (dict, list, set)})
    with contextlib.suppress(LookupError):  # No task is running, so the next one asks.
        _tell()


def _digest(module: types.ModuleType, value: Any) -> bytes:
    """What it has taken from another module is checked as that one's. A value with no pickle counts by its type."""
    digester = Digester(Shipment())
    if id(value) in _compared:
        return b""
    with contextlib.suppress(Exception):
        if callable(value) and value.__module__ != module.__name__ and "." not in value.__qualname__:
            return digester.of((value.__module__, value.__qualname__))
    digest = digester.of(value)
    return digester.of(type(value).__qualname__) if digester.failure else digest


def _tell() -> None:
    for entry in [*_untold]:
        assert _ask
        module, source, digests, replaced = entry
        name = _ask(questions.FirstImport(source, digests, replaced))
        _untold.pop(entry, None)
        if name:
            raise InputChanged(
                f"{quoted([name])} differs from one import of `{module}` to the next. Only workers import that module, "
                "each for itself and for each call, where a loop would do so once. Import it in your script too."
            )
