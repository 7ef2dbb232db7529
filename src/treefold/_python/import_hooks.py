"""Lets settings reach a library that `fn` itself imports, before `fn` uses it."""

import contextlib
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

_Context = Callable[[], contextlib.AbstractContextManager[Any]]


def find_elsewhere(name: str, path: Any, after: object) -> ModuleSpec | None:
    """The spec that the finders behind `after` give."""
    finders: list[Any] = list(sys.meta_path)
    specs = (each.find_spec(name, path) for each in finders[finders.index(after) + 1 :] if hasattr(each, "find_spec"))
    return next(filter(None, specs), None)


def call_after_import(
    spec: ModuleSpec | None, callback: Callable[[], object], during: _Context = contextlib.nullcontext
) -> ModuleSpec | None:
    if spec and hasattr(spec.loader, "exec_module"):
        spec.loader = _NotifyingLoader(spec, callback, during)  # type: ignore[assignment]
    return spec


class _NotifyingLoader:
    def __init__(self, spec: ModuleSpec, callback: Callable[[], object], during: _Context) -> None:
        self._spec, self._callback, self._during = spec, callback, during
        self._loader: Any = spec.loader

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: ModuleType) -> None:
        self._spec.loader = module.__loader__ = self._loader
        with self._during():
            self._loader.exec_module(module)
        self._callback()
