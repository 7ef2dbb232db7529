"""What a piece of code mentions."""

import contextlib
import dis
import functools
import importlib.util
import re
import types
from typing import NamedTuple


class Mentions(NamedTuple):
    names: frozenset[str]
    """The globals and attributes that the code, or code nested in it, names."""
    strings: frozenset[str]
    """Constants that could be the name of an attribute, a module or an environment variable."""
    globals: tuple[str, ...]
    imports: frozenset[str]
    """A relative name begins with dots."""

    def absolute_imports(self, package: str | None) -> set[str]:
        found = set()
        for name in self.imports | (self.strings if self.names & {"import_module", "__import__"} else set()):
            with contextlib.suppress(ImportError):
                found.add(importlib.util.resolve_name(name, package))
        return found


@functools.lru_cache(maxsize=16384)
def mentions(code: types.CodeType) -> Mentions:
    names, used, imports = set(code.co_names), set(), set()
    constants = (each for group in code.co_consts for each in (group if type(group) in (tuple, frozenset) else [group]))
    strings = {each for each in constants if isinstance(each, str) and each.replace(".", "").isidentifier()}
    if not names.isdisjoint(
        ("query", "eval", "evaluate")
    ):  # pandas and numexpr look an expression's words up in the frame
        used.update(re.findall(r"\w+", " ".join(each for each in code.co_consts if isinstance(each, str))))
    steps = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    for index, step in enumerate(steps):
        if step.opname.endswith(("_GLOBAL", "LOAD_NAME", "_OR_GLOBALS")):
            used.add(step.argval)
        elif step.opname == "IMPORT_NAME":
            module, members = "." * steps[index - 2].argval + step.argval, steps[index - 1].argval
            dot = "." if step.argval else ""
            imports |= {module, *(module + dot + name for name in (members if type(members) is tuple else ()))}
    for inner in (mentions(each) for each in code.co_consts if isinstance(each, types.CodeType)):
        for mine, theirs in zip((names, strings, used, imports), inner, strict=True):
            mine.update(theirs)
    return Mentions(frozenset(names), frozenset(strings), tuple(sorted(used)), frozenset(imports))
