"""Fetches the classes that only a library could give to the job, and that may differ from the import's."""

import sys
from typing import Any

from treefold._pack.packages import is_library_module
from treefold._pack.unsent_classes import Descriptions, describe_class
from treefold._worker.loading.namespaces import imported

_LIST_NO_SUBCLASSES = ("builtins", "abc", "typing", "enum")


def fetch_changed_classes(callers: Descriptions) -> None:
    for (module, name), description in callers.items():
        kind: Any = imported.get(module, {}).get(name)
        may_differ = isinstance(kind, type) and not (description and description == describe_class(kind))
        if may_differ and _has_a_librarys_base(kind):
            getattr(sys.modules[module], name, None)


def _has_a_librarys_base(kind: type) -> bool:
    """That library can find it by `__subclasses__`."""
    modules = (each.__module__ for each in kind.__mro__)
    return any(each not in _LIST_NO_SUBCLASSES and is_library_module(each) for each in modules)
