"""A loop would import a module once. So if only workers import it, each import must give the values of the first."""

import contextlib
import os
import types
from collections.abc import Iterable, Iterator
from typing import Any

from blake3 import blake3

from treefold._errors import InputChanged, JobError
from treefold._guards.checks.leftovers import ProcessState
from treefold._libraries.mpi import World
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.guard import Guard, Import, Task
from treefold._shipping.loading.namespaces import note_workers_own
from treefold._shipping.pack import questions
from treefold._shipping.pack.code import Shipment
from treefold._shipping.pack.digests import Digester
from treefold._shipping.pack.question import Ask
from treefold._shipping.pack.variables import Variables, quoted
from treefold._system.lifetimes import Lifetime


class FirstImports(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.ask: Ask | None = None
        self.untold: dict[tuple[str, bytes, tuple[tuple[str, bytes], ...], tuple[str, ...]], None] = {}
        self.compared: dict[int, Any] = {}
        self.refusals: list[JobError] = []

    @around_users_code
    def during_a_task(self, task: Task) -> Iterator[None]:
        """The refusal of any import fails the task, even if `fn` has caught it and done without the module."""
        self.ask = task.ask
        try:
            yield
            _tell()
        finally:
            refusals, self.refusals[:] = self.refusals[:1], []
        if refusals:
            raise refusals[0]

    @contextlib.contextmanager
    def importing(self, what: Import) -> Iterator[None]:
        module, file = what.module, what.file
        before = None if file.is_loaded or file.is_compiled else ProcessState(what.settings)
        with _noting_a_refusal():
            yield
            if before:
                source = os.fsencode(f"{module.__name__} {file.path} {World.place or ''}") + file.content
                _compare_with_the_first(
                    module, source, note_workers_own(module), before.replaced(), before.changed_variables()
                )


guard = FirstImports()


@around_users_code
def _noting_a_refusal() -> Iterator[None]:
    try:
        yield
    except JobError as error:
        guard.refusals.append(error)
        raise


def _compare_with_the_first(
    module: types.ModuleType, source: bytes, variables: Variables, replaced: dict[str, str], in_environ: Iterable[str]
) -> None:
    """`source` tells its file, text and rank from any other's. It has `replaced` these values of the caller's.

    If the caller has changed one since the first import, or has set one `in_environ` again, a loop would keep that.
    """
    for name, value in replaced.items():
        digest = ((name, blake3(ascii(value).encode()).digest()),)
        guard.untold[module.__name__, blake3(source + name.encode()).digest(), digest, ()] = None
    digests = tuple((name, _digest(module, value)) for name, value in variables)
    guard.untold[module.__name__, blake3(source).digest(), digests, (*sorted(in_environ),)] = None
    guard.compared.update({id(each): each for each in vars(module).values() if type(each) in (dict, list, set)})
    with contextlib.suppress(LookupError):  # No task is running, so the next one asks.
        _tell()


def _digest(module: types.ModuleType, value: Any) -> bytes:
    """What it has taken from another module is checked as that one's. A value with no pickle counts by its type."""
    digester = Digester(Shipment())
    if id(value) in guard.compared:
        return b""
    with contextlib.suppress(Exception):
        if callable(value) and value.__module__ != module.__name__ and "." not in value.__qualname__:
            return digester.of((value.__module__, value.__qualname__))
    digest = digester.of(value)
    return digester.of(type(value).__qualname__) if digester.failure else digest


def _tell() -> None:
    for entry in [*guard.untold]:
        assert guard.ask
        module, source, digests, replaced = entry
        name = guard.ask(questions.FirstImport(source, digests, replaced))
        guard.untold.pop(entry, None)
        if name:
            raise InputChanged(
                f"{quoted([name])} differs from one import of `{module}` to the next. Only workers import that module, "
                "each for itself and for each call, where a loop would do so once. Import it in your script too."
            )
