"""What a piece of code mentions."""

import contextlib
import dis
import functools
import importlib.util
import itertools
import math
import re
import types
from collections.abc import Iterator
from typing import NamedTuple

_OVERWRITE_THE_FIRST = ("copyto", "putmask", "fill_diagonal", "readinto")
_COLLECT = frozenset({"append", "extend", "insert", "add", "update"})


class Mentions(NamedTuple):
    names: frozenset[str]
    """The globals and attributes that the code, or code nested in it, names."""
    strings: frozenset[str]
    """Constants that could be the name of an attribute, a module or an environment variable."""
    globals: tuple[str, ...]
    filled: frozenset[str]
    """What it may fill on first use: names that it both reads and assigns, and `name[` if it puts an entry in one."""
    imports: frozenset[str]
    """A relative name begins with dots."""
    assigned: frozenset[str]
    """The globals, attributes and outer variables that it assigns, and `name[` if it sets an entry of a variable."""
    sure_globals: frozenset[str]
    """The other `globals` are only words of a text that may be an expression."""

    @property
    def imports_by_name(self) -> bool:
        return not self.names.isdisjoint(("import_module", "__import__"))

    @property
    def reads_globals_by_name(self) -> bool:
        return not {"globals", "eval", "exec"}.isdisjoint(self.globals)

    def absolute_imports(self, package: str | None) -> set[str]:
        found = set()
        for name in self.imports | (self.strings if self.imports_by_name else set()):
            with contextlib.suppress(ImportError):
                found.add(importlib.util.resolve_name(name, package))
        return found


def constants_of(code: types.CodeType) -> tuple[object, ...]:
    return code.co_consts


def nested_code(code: types.CodeType) -> list[types.CodeType]:
    return [constant for constant in code.co_consts if isinstance(constant, types.CodeType)]


@functools.lru_cache(maxsize=1024)
def may_compute_a_variables_name(code: types.CodeType) -> bool:
    """False if it uses the environment only as in `environ["A"]`, `environ.get("A")` and `getenv("A", "1")`."""
    passed_over = ("EXTENDED_ARG", "PUSH_NULL", "PRECALL")
    steps = [each for each in dis.get_instructions(code) if each.opname not in passed_over]
    for at, step in enumerate(steps):
        if step.opcode in dis.hasname and step.argval in ("environ", "environb", "getenv", "expandvars"):
            rest = steps[at + 1 + (steps[at + 1].argval == "get") :]
            count = len([*itertools.takewhile(lambda each: each.opname in ("LOAD_CONST", "LOAD_SMALL_INT"), rest)])
            is_used = rest[count].opname in ("CALL", "BINARY_SUBSCR") or rest[count].argrepr == "[]"
            if not (count and is_used) or step.argval == "expandvars":
                return True
    return any(map(may_compute_a_variables_name, nested_code(code)))


@functools.lru_cache(maxsize=1024)
def owners_of(code: types.CodeType, attribute: str) -> frozenset[str]:
    """The globals of which it reads that attribute, and "" if it mentions the name in any other way."""
    found = set[str]().union(*(owners_of(each, attribute) for each in nested_code(code)))
    for before, step in itertools.pairwise(dis.get_instructions(code) if attribute in code.co_names else ()):
        if step.opcode in dis.hasname and step.argval == attribute:
            is_plain = before.opname == "LOAD_GLOBAL" and step.opname in ("LOAD_ATTR", "LOAD_METHOD")
            found.add(before.argval if is_plain and not step.is_jump_target else "")
    return frozenset(found)


def arguments_of(code: types.CodeType, name: str) -> Iterator[dis.Instruction]:
    """The steps that work out what it passes to the global function of that name."""
    call = None
    for step in dis.get_instructions(code):
        if call is None:
            call = _start(step) if (step.opname, step.argval) == ("LOAD_GLOBAL", name) else None
        elif step.opname == "CALL" and _start(step) == call:
            call = None
        else:
            yield step


@functools.lru_cache(maxsize=1024)
def overwritten_in(code: types.CodeType) -> frozenset[str]:
    """The globals and outer variables that a generator overwrites between items, with a call such as `a.fill(0)`."""
    found = set[str]().union(*map(overwritten_in, nested_code(code)))
    steps = [each for each in dis.get_instructions(code) if each.opname not in ("EXTENDED_ARG", "PUSH_NULL")]
    yields = [each for each in steps if each.opname == "YIELD_VALUE"]
    loops = [each for each in steps if each.opname == "FOR_ITER"]
    around = [loop for loop in loops if any(loop.offset < each.offset < loop.argval for each in yields)]
    first_line = min(map(_line_of, yields + around), default=math.inf)  # What lies above runs before any item.
    for before, step, after in zip(steps, steps[1:], steps[2:], strict=False):
        if step.opname in ("LOAD_GLOBAL", "LOAD_DEREF") and _line_of(step) >= first_line:
            is_the_owner = after.opname in ("LOAD_ATTR", "LOAD_METHOD") and after.argval == "fill"
            is_called = before.opcode in dis.hasname and before.argval in _OVERWRITE_THE_FIRST
            keywords = code.co_consts[after.arg or 0] if after.opname in ("KW_NAMES", "LOAD_CONST") else ()
            is_the_output = type(keywords) is tuple and keywords[-1:] == ("out",)
            if is_the_owner or is_the_output or (is_called and after.opname not in ("LOAD_ATTR", "LOAD_METHOD")):
                found.add(step.argval)
    return frozenset(found)


def _line_of(step: dis.Instruction) -> int:
    return (step.positions and step.positions.lineno) or 0


@functools.lru_cache(maxsize=1024)
def counted_in(code: types.CodeType) -> frozenset[str]:
    """The attributes that it counts up or down, as in `x.n += 1` or `x.n = getattr(x, "n", 0) + 1`."""
    found = set[str]().union(*map(counted_in, nested_code(code)))
    steps = [*dis.get_instructions(code)] if mentions(code, False).filled else []
    for _, group in itertools.groupby(steps, lambda each: each.positions and each.positions.lineno):
        line = [*group]
        read = [each.argval for each in line if each.opname in ("LOAD_ATTR", "LOAD_CONST")]
        for total, _, store in zip(line, line[1:], line[2:], strict=False):
            is_a_sum = total.opname == "BINARY_OP" and total.argrepr in ("+", "+=", "-", "-=")
            if is_a_sum and store.opname == "STORE_ATTR" and store.argval in read:
                found.add(store.argval)
    return frozenset(found)


@functools.lru_cache(maxsize=1024)
def collected_in(code: types.CodeType) -> frozenset[str]:
    """The attributes and texts on its lines that add to a container, as in `x.seen.append(1)`."""
    found = set[str]().union(*map(collected_in, nested_code(code)))
    steps = [] if _COLLECT.isdisjoint(code.co_names) else dis.get_instructions(code)
    for _, line in itertools.groupby(steps, _line_of):
        if not _COLLECT.isdisjoint(words := {each.argval for each in line if type(each.argval) is str}):
            found |= words
    return frozenset(found)


@functools.lru_cache(maxsize=64)
def attributes_set_in(code: types.CodeType) -> tuple[frozenset[str], frozenset[str]]:
    """Those that it assigns or has as text, and all its names. It is for a whole script, where `dis` is too slow."""
    stored, names = set[str](), set[str]()
    for each in all_code(code):
        steps, store = each.co_code, dis.opmap["STORE_ATTR"]
        for at in (at for at in range(2, len(steps), 2) if steps[at] == store):
            stored.add(each.co_names[steps[at + 1] + 256 * steps[at - 1] * (steps[at - 2] == dis.EXTENDED_ARG)])
        names.update(name.rpartition(".")[2] for name in each.co_names)
        texts = (it for group in each.co_consts for it in (group if type(group) is tuple else [group]))
        stored.update(word for text in texts if type(text) is str for word in text.split(".") if word.isidentifier())
    return frozenset(stored), frozenset(names | stored)


def names_in(code: types.CodeType) -> set[str]:
    """`Mentions.names` and about its `strings`, for much code at little cost."""
    strings = (each for each in code.co_consts if type(each) is str and each.isidentifier())
    return {*code.co_names, *strings}.union(*map(names_in, nested_code(code)))


@functools.lru_cache(maxsize=16384)
def mentions(code: types.CodeType, with_nested: bool = True) -> Mentions:
    names, used, filled, imports, words = set(code.co_names), set(), set(), set(), set()
    constants = (each for group in code.co_consts for each in (group if type(group) in (tuple, frozenset) else [group]))
    strings = {each for each in constants if isinstance(each, str) and each.replace(".", "").isidentifier()}
    text = " ".join(each for each in code.co_consts if isinstance(each, str))
    if not names.isdisjoint(("query", "eval", "evaluate")):  # pandas and numexpr look its words up in the frame.
        words.update(re.findall(r"\w+", text))
    if "environ" in names:  # A template may be filled from a copy, whose reads no worker sees.
        strings.update(re.findall(r"(?:\{|%\(|\$)([A-Z_][A-Z_0-9]*)\b", text))
    steps = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    loads = [each for each in steps if each.opname in ("LOAD_GLOBAL", "LOAD_ATTR")]
    read = strings | {each.argval for each in loads}
    assigned = {each.argval for each in steps if each.opname in ("STORE_GLOBAL", "STORE_ATTR", "STORE_DEREF")}
    stores = {_start(each) for each in steps if each.opname in ("STORE_SUBSCR", "STORE_SLICE")}
    variables = (each for each in steps if each.opname in ("LOAD_GLOBAL", "LOAD_DEREF"))
    assigned.update(f"{each.argval}[" for each in variables if _start(each) in stores)
    for index, step in enumerate(steps):
        if step.opname.endswith(("_GLOBAL", "LOAD_NAME", "_OR_GLOBALS")):
            used.add(step.argval)
        if step.opname in ("STORE_GLOBAL", "STORE_ATTR") and step.argval in read:
            filled.add(step.argval)
        elif step.opname == "STORE_SUBSCR" or step.argval == "setdefault":  # The container begins where this step does.
            filled.update(f"{each.argval}[" for each in loads if _start(each) == _start(step))
        elif step.opname == "IMPORT_NAME":
            module, members = "." * steps[index - 2].argval + step.argval, steps[index - 1].argval
            dot = "." if step.argval else ""
            imports |= {module, *(module + dot + name for name in (members if type(members) is tuple else ()))}
    for inner in map(mentions, nested_code(code) if with_nested else ()):
        for mine, theirs in zip((names, strings, words, filled, imports, assigned, used), inner, strict=True):
            mine.update(theirs)
    return Mentions(
        frozenset(names),
        frozenset(strings),
        tuple(sorted(used | words)),
        frozenset(filled),
        frozenset(imports),
        frozenset(assigned),
        frozenset(used),
    )


def _start(step: dis.Instruction) -> object:
    return step.positions and (step.positions.lineno, step.positions.col_offset)


def own_names(function: object) -> frozenset[str]:
    """The globals and attributes that a function's own body names. Any other callable has none."""
    code = getattr(function, "__code__", None)
    return frozenset(code.co_names if isinstance(code, types.CodeType) else ())


def all_code(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for inner in nested_code(code):
        yield from all_code(inner)


def text_of(code: types.CodeType) -> str:
    """All that the code does. What `marshal` writes would also follow the reference counts."""
    constants = [text_of(each) if type(each) is types.CodeType else each for each in code.co_consts]
    return repr((code.co_qualname, code.co_code, code.co_names, code.co_freevars, code.co_exceptiontable, constants))


def parts_of_code(code: types.CodeType) -> tuple[object, ...]:
    """All that the code does and is called with, and nothing of where it was written."""
    signature = code.co_argcount, code.co_posonlyargcount, code.co_kwonlyargcount, code.co_flags, code.co_varnames
    names = code.co_qualname, code.co_names, code.co_freevars, code.co_cellvars
    return signature, names, code.co_code, code.co_exceptiontable, code.co_consts
