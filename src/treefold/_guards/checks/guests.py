"""What a node refuses a guest: a caller who has another account on the node's own disks.

A program would act with the node's rights, home and settings, and nothing shows whether that changed its result.
"""

import os
from collections.abc import Callable

from treefold._libraries.compilers import only_compiles
from treefold._python.frames import callers
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.working_folder import Found, Look, find
from treefold._system.accounts import account_name

STARTS = {"subprocess.Popen": 1, "os.system": 0, "os.exec": 0, "os.posix_spawn": 0}
"""Audit events, each with the place of its command among the arguments."""
_CACHES = (".cache/", ".nv/")


def refusal(what: str) -> str:
    return (
        f"{what}. Workers run under the node's account, {account_name(os.geteuid())}, and not under the caller's. "
        "Use nodes of your own, or a group's cluster whose nodes run workers as their caller."
    )


def refusal_of_a_program(command: object) -> str:
    return refusal(f"fn or op starts a program, {str(command)[:200]}")


def is_a_librarys_program() -> bool:
    """Whether a library is starting it as it is imported, or to compile, with no code of the user's in between."""
    for module, name in callers():
        if module.startswith("treefold._ops") or not is_library_module(module):
            return False
        if (name == "<module>" and module != "__main__") or only_compiles(module):
            return True
    return False


def why_it_is_not_the_callers(rest: str, look: str, home: str, callers_find: Callable[[str, Look], Found]) -> str:
    """A library has looked at the hidden path `rest` in the `home` that stands for the caller's.

    `callers_find` takes a path in the caller's own. What the library has made there for itself is no difference.
    """
    if f"{rest}/".startswith(_CACHES) or (theirs := callers_find(rest, "digest")).kind == "nothing":
        return ""
    path = f"{home}/{rest}"
    is_alike = theirs == find(path, "digest")
    if is_alike and look == "list" and theirs.kind == "a folder":
        is_alike = (callers_find(rest, "list").detail or frozenset()) <= (find(path, "list").detail or frozenset())
    return "" if is_alike else refusal(f"a library looked for '~/{rest}', which the caller has and its workers lack")
