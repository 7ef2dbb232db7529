"""Finds the user's own modules, which travel with a job, and tells them from installed libraries, which do not."""

import contextlib
import dis
import functools
import importlib.metadata
import importlib.util
import os
import pickle
import pkgutil
import sys
import sysconfig
import threading
import types
from collections.abc import Iterable
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec, PathFinder
from typing import NamedTuple

from treefold._usercode.importer import ModuleFile, file_stamp

SPAWNED_SCRIPT = "__mp_main__"
"""The script's name in a process that `multiprocessing` has spawned."""
_SCRIPTS = ("__main__", SPAWNED_SCRIPT)
_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + os.sep
_CHECKED_BY_THE_ENGINE = {"treefold", "numpy", "cloudpickle"}


class CodeFacts(NamedTuple):
    names: frozenset[str]
    """Globals and attributes that the code, or code nested in it, mentions."""
    globals: tuple[str, ...]
    strings: frozenset[str]
    """Constants that could be the name of an attribute, a module or an environment variable."""
    imports: frozenset[str]
    """What it may import. A relative name begins with dots."""


@functools.lru_cache(maxsize=4096)
def code_facts(code: types.CodeType) -> CodeFacts:
    names = set(code.co_names)
    used: set[str] = set()
    strings: set[str] = set()
    imports: set[str] = set()
    instructions = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    for index, instruction in enumerate(instructions):
        if instruction.opname in ("LOAD_GLOBAL", "STORE_GLOBAL", "LOAD_NAME"):
            used.add(instruction.argval)
        elif instruction.opname == "IMPORT_NAME":
            module = "." * instructions[index - 2].argval + instruction.argval
            dot = "." if instruction.argval else ""
            imports |= {module, *(module + dot + name for name in instructions[index - 1].argval or ())}
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            nested = code_facts(constant)
            names |= nested.names
            used.update(nested.globals)
            strings |= nested.strings
            imports |= nested.imports
        elif isinstance(constant, str) and constant.replace(".", "").isidentifier():
            strings.add(constant)
    if _imports_by_name(names):
        imports |= strings
    return CodeFacts(frozenset(names), tuple(sorted(used)), frozenset(strings), frozenset(imports))


def _imports_by_name(names: Iterable[str]) -> bool:
    return not {"import_module", "__import__"}.isdisjoint(names)


def absolute_imports(facts: CodeFacts, package: str | None) -> set[str]:
    found = set()
    for name in facts.imports:
        with contextlib.suppress(ImportError):
            found.add(importlib.util.resolve_name(name, package))
    return found


def is_user_module(name: str | None) -> bool:
    """Whether a loaded module of this name is the user's own, and can be imported. A script cannot."""
    spec = getattr(sys.modules.get(name or ""), "__spec__", None)
    return spec is not None and name not in _SCRIPTS and is_user_spec(spec)


def is_library_module(name: str | None) -> bool:
    spec = getattr(sys.modules.get(name or ""), "__spec__", None)
    return spec is not None and name not in _SCRIPTS and not is_user_spec(spec)


def is_user_spec(spec: ModuleSpec) -> bool:
    if spec.has_location and spec.origin:
        return _is_user_path(spec.name, spec.origin)
    return any(_is_user_path(spec.name, path) for path in spec.submodule_search_locations or ())


@functools.cache
def _is_user_path(name: str, path: str) -> bool:
    top = name.partition(".")[0]
    if top in _CHECKED_BY_THE_ENGINE or path.startswith(_STANDARD_LIBRARY):
        return False
    if "/site-packages/" in path or "/dist-packages/" in path:
        return False
    # `pip install --target` and environment modules put libraries in folders of any name.
    return top not in _installed_in(path.rpartition(os.sep + top)[0])


@functools.cache
def _installed_in(folder: str) -> set[str]:
    records = (each.read_text("RECORD") or "" for each in importlib.metadata.distributions(path=[folder]))
    return {line.partition("/")[0].partition(".")[0] for record in records for line in record.splitlines()}


def requirements(module_names: Iterable[str]) -> dict[str, str]:
    """The installed distributions, with their versions, that provide these modules."""
    tops = {name.partition(".")[0] for name in module_names} - sys.stdlib_module_names - _CHECKED_BY_THE_ENGINE
    return {name: version for top in tops if not is_user_module(top) for name, version in _providers(top)}


@functools.cache
def _providers(top: str) -> list[tuple[str, str]]:
    spec = None if top in _SCRIPTS else _find_spec(top)
    if spec is None or is_user_spec(spec):
        return []
    # Most distributions are named after their package, and the full search reads every installed file list.
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        return [(top, importlib.metadata.version(top))]
    return [(name, importlib.metadata.version(name)) for name in _distributions().get(top, ())]


_distributions = functools.cache(importlib.metadata.packages_distributions)


def _find_spec(name: str) -> ModuleSpec | None:
    """The spec that importing `name` gave or would give. Nothing is imported."""
    if name in sys.modules:
        return getattr(sys.modules[name], "__spec__", None)
    parent, _, last = name.rpartition(".")
    if not last.isidentifier():
        return None
    if not parent:
        return importlib.util.find_spec(name)
    package = _find_spec(parent)
    if package is None or not package.submodule_search_locations or not is_user_spec(package):
        return None
    folders = list(package.submodule_search_locations)
    # PathFinder looks a nested namespace package's parent up in sys.modules, so search by the last name alone.
    found = PathFinder.find_spec(last, folders)
    if found is None:
        return None
    spec = ModuleSpec(name, found.loader, origin=found.origin)
    spec.has_location = found.has_location
    if found.submodule_search_locations is not None:
        spec.submodule_search_locations = [path for folder in folders if os.path.isdir(path := f"{folder}/{last}")]
    return spec


class _Known(NamedTuple):
    file: ModuleFile
    imports: frozenset[str]
    loaded_spec: ModuleSpec | None
    """Set if the caller has imported the module. It then runs the text it read, until a reload makes a new spec."""
    stamp: object

    def is_current(self, name: str) -> bool:
        spec = getattr(sys.modules.get(name), "__spec__", None)
        return spec is self.loaded_spec and (spec is not None or file_stamp(self.file.path) == self.stamp)


class Shipment(NamedTuple):
    files: bytes
    """A pickled dict from module name to `ModuleFile`."""
    edits: int
    """How often a module has changed after it was sent to workers."""


class _Catalogue:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._known: dict[str, _Known] = {}
        self._shipments: dict[frozenset[str], tuple[dict[str, _Known], bytes]] = {}
        self._search_path: list[str] = []
        self._edits = 0

    def shipment(self, roots: frozenset[str]) -> Shipment:
        """The user's modules among `roots`, and all that those may import."""
        with self._lock:
            if self._search_path != sys.path or len(self._shipments) > 64:
                self._search_path = list(sys.path)
                self._shipments.clear()
            cached = self._shipments.get(roots)
            if cached is None or not all(known.is_current(name) for name, known in cached[0].items()):
                found = self._closure(roots)
                files = pickle.dumps({name: found[name].file for name in sorted(found)})
                cached = self._shipments[roots] = found, files
            return Shipment(cached[1], self._edits)

    def _closure(self, roots: frozenset[str]) -> dict[str, _Known]:
        found: dict[str, _Known] = {}
        pending, visited = list(roots), {"", *_SCRIPTS}
        while pending:
            name = pending.pop()
            if name not in visited:
                visited.add(name)
                pending.append(name.rpartition(".")[0])
                if known := self._look_up(name):
                    found[name] = known
                    pending += known.imports
        return found

    def _look_up(self, name: str) -> _Known | None:
        old = self._known.get(name)
        if old and old.is_current(name):
            return old
        spec = _find_spec(name)
        new = _read(name, spec) if spec and is_user_spec(spec) else None
        if old and (new is None or new.file != old.file):
            self._edits += 1
            del self._known[name]
        if new:
            self._known[name] = new
        return new


def _read(name: str, spec: ModuleSpec) -> _Known | None:
    path = spec.origin if spec.has_location else None
    folders = None if spec.submodule_search_locations is None else list(spec.submodule_search_locations)
    stamp, content, imports = file_stamp(path), b"", set()
    if path:
        try:
            content = spec.loader.get_data(path) if hasattr(spec.loader, "get_data") else _read_file(path)  # type: ignore[union-attr]
        except OSError:
            return None
    if path and not path.endswith(tuple(EXTENSION_SUFFIXES)):
        with contextlib.suppress(SyntaxError, ValueError):  # the worker's import reports these
            facts = code_facts.__wrapped__(compile(content, path, "exec", dont_inherit=True))
            imports = absolute_imports(facts, spec.parent)
            if _imports_by_name(facts.names) or (folders and "__all__" in facts.names):
                # A name that is put together at run time, or `from package import *`, can mean any neighbour.
                prefix = spec.parent + "." if spec.parent else ""
                imports |= {each.name for each in pkgutil.iter_modules([os.path.dirname(path)], prefix)}
    return _Known(ModuleFile(path, folders, content), frozenset(imports), spec if name in sys.modules else None, stamp)


def _read_file(path: str) -> bytes:
    with open(path, "rb") as file:
        return file.read()


shipment = _Catalogue().shipment
