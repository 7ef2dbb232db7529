"""The files of the user's modules."""

import ast
import contextlib
import importlib.util
import marshal
import os
import pickle
import pkgutil
import re
import subprocess
import sys
import threading
import types
from collections.abc import Iterable, Iterator
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec, PathFinder
from pathlib import Path
from typing import NamedTuple

from treefold._errors import InputChanged
from treefold._python.mentions import all_code, mentions
from treefold._shipping.pack.packages import (
    SCRIPT_NAMES,
    has_no_library,
    is_library_module,
    is_user_module,
    is_user_spec,
)
from treefold._system.accounts import owners_of
from treefold._system.loaded_texts import may_be_lost, text_of
from treefold._system.memory_maps import memory_maps
from treefold._system.waiting import renew_after_fork

_MODULES_FILE = re.compile(r"\w+(\.pyc?|.*\.so)?")


class ModuleFile(NamedTuple):
    path: str | None
    """Where the caller has it. A namespace package has no file."""
    folders: list[str] | None
    """The `__path__` of a package."""
    content: bytes
    is_loaded: bool
    """Whether the caller has imported it, and so has values for its globals."""
    is_edited: bool
    """Whether the file is known to have changed since then."""
    libraries: tuple[tuple[str, bytes], ...] = ()
    """The path and content of each that a compiled module finds from its own folder."""

    @property
    def is_compiled(self) -> bool:
        return (self.path or "").endswith(tuple(EXTENSION_SUFFIXES))

    def code(self, path: str) -> types.CodeType:
        if self.content.startswith(importlib.util.MAGIC_NUMBER):  # See `loaded_texts`.
            return marshal.loads(self.content[16:])  # type: ignore[no-any-return]
        return compile(self.content, path, "exec", dont_inherit=True)


class Importable(NamedTuple):
    """What the caller would find, for a worker's fork, which cannot ask."""

    libraries: set[str]
    own_modules: set[str]
    owners: list[str]


class _Entry(NamedTuple):
    file: ModuleFile
    imports: frozenset[str]
    """Those that importing it makes."""
    classes: frozenset[str] | None
    """If it is edited, the names that it still defines."""
    loaded_spec: ModuleSpec | None
    """The caller runs the text that it read, until a reload makes a new spec."""
    stamp: object
    registered: tuple[str, ...]
    """The classes that it hands to a `register...` function."""
    is_lost: bool
    """The text that this process has loaded may be gone."""

    def is_current(self, name: str) -> bool:
        spec = getattr(sys.modules.get(name), "__spec__", None)
        return spec is self.loaded_spec and (spec is not None or _stamp(_find_spec(name)) == self.stamp)


class _Catalogue:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._known: dict[str, _Entry] = {}
        self._sent: dict[str, _Entry] = {}
        self._bundles: dict[tuple[frozenset[str], tuple[str, ...]], bytes] = {}
        self._edits = 0

    def edits(self) -> int:
        """How often a module has changed after it was sent to workers."""
        with self._lock:
            for name, sent in list(self._sent.items()):
                if not sent.is_current(name):
                    self._bundles.clear()
                    if (now := self._look_up(name, is_sent=False)) and now.file == sent.file:
                        self._sent[name] = now  # Workers still have it.
                    else:
                        del self._sent[name]
                        self._edits += 1
            return self._edits

    def bundle(self, roots: Iterable[str]) -> bytes:
        """The pickled files, by name, of the user's modules among `roots` and of those that importing them needs."""
        with self._lock:
            if (key := (frozenset(roots), tuple(sys.path))) not in self._bundles:
                found: dict[str, ModuleFile] = {}
                pending, visited = list(key[0]), {"", *SCRIPT_NAMES}
                while pending:
                    if (name := pending.pop()) not in visited:
                        visited.add(name)
                        pending.append(name.rpartition(".")[0])
                        if known := self._look_up(name):
                            _refuse_if_lost(known)
                            found[name], self._sent[name] = known.file, known
                            pending += (each for each in known.imports if each in sys.modules or not known.loaded_spec)
                if len(self._bundles) > 64:
                    self._bundles.clear()
                self._bundles[key] = pickle.dumps(dict(sorted(found.items())))
            return self._bundles[key]

    def look_again(self, name: str) -> bytes:
        """The bundle of a module that a worker is importing, whose file may be newer than the last search for it.

        For a library that this process has, it holds None.
        """
        with self._lock:
            with contextlib.suppress(ImportError, ValueError):
                if (spec := _find_spec(name)) and not is_user_spec(spec):
                    return pickle.dumps({name: None})
            self._bundles.pop((frozenset([name]), tuple(sys.path)), None)
            return self.bundle([name])

    def has(self, name: str) -> bool:
        with self._lock:
            return self._look_up(name) is not None

    def read_neighbours(self, module: types.ModuleType) -> None:
        """Remember the files beside a module that imports by name, so that they can be sent as they were at submit."""
        prefix = f"{module.__package__}." if module.__package__ else ""
        with self._lock:
            for each in pkgutil.iter_modules([os.path.dirname(module.__file__ or "")], prefix):
                self._look_up(each.name)

    def is_replaced(self, name: str) -> bool:
        """Whether the user's file of this name has left some object in `sys.modules`, in the place of its module."""
        if name not in sys.modules or name in SCRIPT_NAMES or is_user_module(name) or is_library_module(name):
            return False
        with self._lock:
            return self._look_up(name) is not None

    def no_longer_defines(self, kind: type) -> bool:
        """Whether an edit has removed the class from its module's file."""
        with self._lock:
            known = self._look_up(kind.__module__)
        return bool(known and known.classes is not None and kind.__name__ not in known.classes)

    def registered_classes(self, name: str) -> list[type]:
        """A library may hand these to `fn`, as pandas does an accessor, though no code names them."""
        with self._lock:
            known = self._look_up(name) if is_user_module(name) else None
        found = [vars(sys.modules[name]).get(each) for each in known.registered] if known else []
        return [each for each in found if isinstance(each, type)]

    def _look_up(self, name: str, *, is_sent: bool = True) -> _Entry | None:
        known = self._known.get(name)
        if not (known and known.is_current(name)):
            spec = _find_spec(name)
            if spec is None and known and not known.loaded_spec and not (is_sent and name in self._sent):
                return known  # Its file has gone since it was read.
            if not (known := _read(name, spec) if spec and is_user_spec(spec) else None):
                return None
            self._known[name] = known
        return known


def _refuse_if_lost(entry: _Entry) -> None:
    if entry.is_lost:
        raise InputChanged(
            f"{entry.file.path} was saved again between its import and treefold's first look, so workers cannot run "
            "the text that this process has. Reload the module, or import treefold first."
        )


def importable(folders: Iterable[tuple[str, str]], paths: Iterable[str]) -> Importable:
    """In the folders, each after the prefix of its modules' names. The owners are also those of `paths`."""
    specs, own = [], set[str]()
    for prefix, folder in folders:
        with contextlib.suppress(OSError):
            entries = [each for each in os.scandir(folder) if _MODULES_FILE.fullmatch(each.name)]
            if has_no_library(folder):  # To look up each of a survey's folders would take many seconds.
                own |= {prefix + each.name for each in entries if each.is_dir()} - sys.modules.keys()
                entries = [each for each in entries if prefix + each.name not in own]
            for last in {each.name.partition(".")[0] for each in entries}:
                with contextlib.suppress(ImportError, ValueError):
                    specs += [_find_spec(prefix + last)] if PathFinder.find_spec(last, [folder]) else []
    own |= {spec.name for spec in specs if spec and is_user_spec(spec)}
    libraries = {spec.name: paths_of(spec) for spec in specs if spec and not is_user_spec(spec)}
    return Importable({*libraries}, own, owners_of(*paths, *(path for each in libraries.values() for path in each)))


def paths_of(spec: ModuleSpec) -> list[str]:
    """Those from which its import takes code."""
    return [*filter(None, [spec.origin, spec.cached, *(spec.submodule_search_locations or ())])]


def _stamp(spec: ModuleSpec | None) -> object:
    """It changes when the file does, or when the module's name has come to mean another."""
    if spec is None:
        return None
    version = None
    with contextlib.suppress(OSError):
        status = os.stat(spec.origin or "")
        version = status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
    return spec.origin, list(spec.submodule_search_locations or ()), version, [*map(os.path.abspath, sys.path)]


def _find_spec(name: str) -> ModuleSpec | None:
    """The spec that importing `name` gave or would give. Nothing is imported."""
    if getattr(sys.modules.get(name), "__spec__", None):
        return sys.modules[name].__spec__
    parent, _, last = name.rpartition(".")
    if not last.isidentifier():
        return None
    if not parent:
        return PathFinder.find_spec(name) if name in sys.modules else importlib.util.find_spec(name)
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


def _read(name: str, spec: ModuleSpec) -> _Entry:
    path = spec.origin if spec.has_location else None
    folders = None if spec.submodule_search_locations is None else list(spec.submodule_search_locations)
    file, stamp = ModuleFile(path, folders, b"", name in sys.modules, False), _stamp(spec)
    imports: set[str] = set()
    defined: set[types.CodeType] = set()
    registered: tuple[str, ...] = ()
    try:
        if loaded := text_of(spec):
            file = file._replace(content=loaded.content)
        elif path:
            file = file._replace(content=getattr(spec.loader, "get_data", lambda path: Path(path).read_bytes())(path))
        if path and file.is_compiled and re.search(rb"\$\{?ORIGIN", file.content):
            file = file._replace(libraries=_libraries_beside(path))
        if path and file.is_compiled and file.is_loaded:  # A reload does not load a new build.
            file = file._replace(
                is_edited=f"{os.path.realpath(path)} (deleted)" in {each.path for each in memory_maps()}
            )
        if path and not file.is_compiled:
            code = file.code(path)
            imports, defined = mentions(code, False).absolute_imports(spec.parent), set(all_code(code))
            if b"register" in file.content:
                is_bytecode = file.content.startswith(importlib.util.MAGIC_NUMBER)
                registered = (*mentions(code, False).names,) if is_bytecode else _registered_in(file.content)
            if file.is_loaded:
                file = file._replace(is_edited=not defined.issuperset(_loaded_code(sys.modules[name], path)))
    except (OSError, SyntaxError, ValueError):  # A worker's import reports these, if the caller's would.
        file = file._replace(is_edited=file.is_loaded)
    classes = frozenset(name for code in defined for name in mentions(code, False).names) if file.is_edited else None
    loaded_spec = getattr(sys.modules.get(name), "__spec__", None)
    is_lost = bool(loaded_spec and not file.is_compiled and may_be_lost(spec, has_other_functions=file.is_edited))
    return _Entry(file, frozenset(imports), classes, loaded_spec, stamp, registered, is_lost)


def _registered_in(text: bytes) -> tuple[str, ...]:
    found = []
    for node in ast.walk(ast.parse(text)):
        if isinstance(node, ast.ClassDef) and any("register" in ast.unparse(each) for each in node.decorator_list):
            found.append(node.name)
        elif isinstance(node, ast.Call) and "register" in ast.unparse(node.func):
            found += (each.id for each in node.args if isinstance(each, ast.Name))
    return tuple(found)


def _libraries_beside(path: str) -> tuple[tuple[str, bytes], ...]:
    """Not those of a virtual environment that lies in its folder."""
    with contextlib.suppress(OSError):
        listing = os.fsdecode(subprocess.run(["ldd", path], capture_output=True, check=False).stdout)
        found = re.findall(rf"=> ({re.escape(os.path.dirname(path))}/.*) \(0x", listing)
        own = (each for each in found if path.startswith(sys.prefix) or not each.startswith(sys.prefix))
        return tuple((each, Path(each).read_bytes()) for each in own)
    return ()


def _loaded_code(module: types.ModuleType, path: str) -> Iterator[types.CodeType]:
    values = list(getattr(module, "__dict__", {}).values())
    values += [member for kind in values if type(kind) is type for member in vars(kind).values()]
    return (each.__code__ for each in values if type(each) is types.FunctionType and each.__code__.co_filename == path)


catalogue = _Catalogue()
renew_after_fork(catalogue, "_lock")
