"""Fetches the classes that only a library could give to the job, and that may differ from the import's."""

import sys
from typing import Any

from treefold._shipping.loading.namespaces import users_modules
from treefold._shipping.pack import questions
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.question import Ask
from treefold._shipping.pack.unsent_classes import Descriptions, describe_class

_LIST_NO_SUBCLASSES = ("builtins", "abc", "typing", "enum")


def fetch_changed_classes(callers: Descriptions, ask: Ask) -> None:
    held, doubtful = list[tuple[str, str]](), list[tuple[str, str]]()
    for (module, name), description in callers.items():
        kind: Any = users_modules.imported.get(module, {}).get(name)
        if isinstance(kind, type) and not (description and description == describe_class(kind)):
            (held if _has_a_librarys_base(kind) else doubtful).append((module, name))
    for module, name in held + (ask(questions.HeldClasses(tuple(doubtful))) if doubtful else []):
        getattr(sys.modules[module], name, None)


def _has_a_librarys_base(kind: type) -> bool:
    """That library can find it by `__subclasses__`."""
    modules = (each.__module__ for each in kind.__mro__)
    return any(each not in _LIST_NO_SUBCLASSES and is_library_module(each) for each in modules)
