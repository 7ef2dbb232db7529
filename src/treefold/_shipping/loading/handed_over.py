"""Fetches the classes that only a library could give to the job, and that may differ from the import's."""

import sys
from typing import Any, NamedTuple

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
    held += ask(questions.HeldClasses(tuple(doubtful))) if doubtful else []
    for module, name in (each for each in doubtful if each not in held and callers[each]):
        _fetch_on_first_use(module, name)
    for module, name in held:
        getattr(sys.modules[module], name, None)


def _fetch_on_first_use(module: str, name: str) -> None:
    """Compiled code may hold the class, as `codecs.register_error` does, and no search shows that."""
    kind = users_modules.imported[module][name]
    if type(kind) is type and not _has_a_librarys_base(kind):
        for member, value in list(vars(kind).items()):
            if not (member.startswith("__") or hasattr(type(value), "__get__")):
                setattr(kind, member, _Unfetched(module, name, member, value))


class _Unfetched(NamedTuple):
    """It takes the place of an attribute that the import has given to a class."""

    module: str
    name: str
    member: str
    imports_value: Any

    def __get__(self, obj: Any, owner: Any) -> Any:
        getattr(sys.modules[self.module], self.name, None)
        now = next((vars(base)[self.member] for base in owner.__mro__ if self.member in vars(base)), self)
        return self.imports_value if now is self else getattr(owner if obj is None else obj, self.member)


def _has_a_librarys_base(kind: type) -> bool:
    """That library can find it by `__subclasses__`."""
    modules = (each.__module__ for each in kind.__mro__)
    return any(each not in _LIST_NO_SUBCLASSES and is_library_module(each) for each in modules)
