"""Imports the user's modules in a worker from the text that came with the job, whatever the node's disk holds."""

import importlib.abc
import os
import pickle
import sys
import tempfile
from collections.abc import Callable
from importlib.machinery import EXTENSION_SUFFIXES, ExtensionFileLoader, ModuleSpec
from pathlib import Path
from typing import Any, NamedTuple


class ModuleFile(NamedTuple):
    path: str | None
    """Where the caller has it. A namespace package has no file."""
    folders: list[str] | None
    """The `__path__` of a package."""
    content: bytes


def file_stamp(path: str | None) -> object:
    """A value that changes when the file does."""
    try:
        status = os.stat(path or "")
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


class _TextLoader(importlib.abc.SourceLoader):
    def __init__(self, path: str, content: bytes) -> None:
        self._path = path
        self._content = content

    def get_filename(self, name: str | None = None) -> str:
        return self._path

    def get_data(self, path: str) -> bytes:
        return self._content if path == self._path else Path(path).read_bytes()

    def get_resource_reader(self, name: str) -> Any:
        return importlib.machinery.SourceFileLoader(name, self._path).get_resource_reader(name)


class _Finder(importlib.abc.MetaPathFinder):
    def __init__(self) -> None:
        self.files: dict[str, ModuleFile] = {}
        self.last_shipment = b""

    def find_spec(self, fullname: str, path: object = None, target: object = None) -> ModuleSpec | None:
        file = self.files.get(fullname)
        if file is None:
            return None
        origin, loader = file.path, None
        if origin and origin.endswith(tuple(EXTENSION_SUFFIXES)):
            origin = _on_disk(Path(origin), file.content)
            loader = ExtensionFileLoader(fullname, origin)
        spec = ModuleSpec(fullname, loader or (_TextLoader(origin, file.content) if origin else None), origin=origin)
        spec.has_location = origin is not None
        spec.submodule_search_locations = file.folders
        return spec


def _on_disk(path: Path, content: bytes) -> str:
    """A compiled module finds its own libraries relative to its file, so the original is better than a copy."""
    if not (path.is_file() and path.read_bytes() == content):
        path = Path(tempfile.mkdtemp(), path.name)
        path.write_bytes(content)
    return str(path)


_finder = _Finder()
_from_disk: dict[str, tuple[str, object]] = {}
"""The user's modules that a library imported by name from a shared disk, with their paths and stamps."""
_noted_modules: set[str] = set()


def install(shipment: bytes) -> None:
    if _finder not in sys.meta_path:
        sys.meta_path.insert(0, _finder)
        _noted_modules.update(sys.modules)
    if shipment != _finder.last_shipment:
        _finder.files.update(pickle.loads(shipment))
        _finder.last_shipment = shipment
    if any(file_stamp(path) != stamp for path, stamp in _from_disk.values()):
        for name in _from_disk:
            sys.modules.pop(name, None)
        _noted_modules.difference_update(_from_disk)
        _from_disk.clear()


def note_unshipped(is_user_module: Callable[[str], bool]) -> None:
    """Call after a job, so that the next one notices edits to modules that the driver could not know about."""
    if len(sys.modules) != len(_noted_modules):
        for name in sys.modules.keys() - _noted_modules - _finder.files.keys():
            if is_user_module(name) and (path := getattr(sys.modules[name], "__file__", None)):
                _from_disk[name] = path, file_stamp(path)
        _noted_modules.update(sys.modules)
