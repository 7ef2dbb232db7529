"""Lets settings reach a library that `fn` itself imports, before `fn` uses it."""

import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any


def find_elsewhere(name: str, path: Any, after: object) -> ModuleSpec | None:
    """The spec that the finders behind `after` give."""
    finders: list[Any] = list(sys.meta_path)
    specs = (each.find_spec(name, path) for each in finders[finders.index(after) + 1 :] if hasattr(each, "find_spec"))
    return next(filter(None, specs), None)


def call_after_import(spec: ModuleSpec | None, callback: Callable[[], object]) -> ModuleSpec | None:
    if spec and hasattr(spec.loader, "exec_module"):
        spec.loader = _NotifyingLoader(spec, callback)  # type: ignore[assignment]
    return spec


class _NotifyingLoader:
    def __init__(self, spec: ModuleSpec, callback: Callable[[], object]) -> None:
        self._spec, self._callback = spec, callback
        self._loader: Any = spec.loader

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: ModuleType) -> None:
        self._spec.loader = module.__loader__ = self._loader
        self._loader.exec_module(module)
        self._callback()
