"""A node's copy of a folder that the caller imports from may be stale, or another account's."""

import sys
from collections.abc import Callable, Iterable, Sequence
from importlib import machinery
from types import ModuleType
from typing import Any

from treefold._python.frames import callers_globals
from treefold._shipping.pack.modules import paths_of
from treefold._shipping.pack.packages import is_library_module
from treefold._system.accounts import callers_accounts

_LOADERS = (
    (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
    (machinery.SourceFileLoader, machinery.SOURCE_SUFFIXES),
    (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
)


class CallersFolders:
    """Python finds a module in them only if the caller has it, and it passes the test of owners."""

    def __init__(self, caller_has: Callable[[str], bool]) -> None:
        self._caller_has, self._folders = caller_has, set[str]()
        self.added: set[str] = set()
        """Those that are on the search path."""

    def add_to_search_path(self, folders: Sequence[str]) -> None:
        """Those that it has already are the node's own."""
        if not isinstance(sys.path, _SearchPath):
            sys.path = _SearchPath(sys.path)
        # A child of `multiprocessing` and `importlib.metadata` search the path without our finder.
        usable = {*callers_accounts.searchable(self.added | {*folders}.difference(sys.path))}
        sys.path[:] = [each for each in sys.path if each in usable or each not in self.added]
        self.add(new := [each for each in dict.fromkeys(folders) if each in usable and each not in sys.path])
        self.added = usable
        sys.path.extend(new)
        sys.path.callers_first = dict(zip(sys.path, folders[:1], strict=False))

    def add(self, folders: Iterable[str]) -> None:
        if self._finder_for not in sys.path_hooks:
            sys.path_hooks.insert(0, self._finder_for)
        for folder in set(folders) - self._folders:
            self._folders.add(folder)
            sys.path_importer_cache.pop(folder, None)

    def _finder_for(self, folder: str) -> machinery.FileFinder:
        if folder not in self._folders:
            raise ImportError
        return _Finder(folder, self._caller_has)


class _SearchPath(list[str]):
    """Imports search the node's own folders first. But programs take `sys.path[0]` for their script's folder."""

    callers_first: dict[str, str]
    """By the node's first folder, so that one which the program has put before that is left alone."""

    def __getitem__(self, place: Any) -> Any:
        """A library gets the real one. OpenCV goes by it to choose where to insert a folder of its own."""
        found = super().__getitem__(place)
        is_the_programs = place == 0 and not is_library_module(callers_globals().get("__name__"))
        return self.callers_first.get(found, found) if is_the_programs else found

    def __copy__(self) -> "_SearchPath":
        """OpenCV also puts a copy in its place."""
        copy = _SearchPath(self)
        copy.callers_first = self.callers_first
        return copy

    def __reduce__(self) -> Any:
        return list, ([*self],)


class _Finder(machinery.FileFinder):
    def __init__(self, folder: str, caller_has: Callable[[str], bool]) -> None:
        super().__init__(folder, *_LOADERS)
        self._caller_has = caller_has

    def find_spec(self, name: str, target: ModuleType | None = None) -> machinery.ModuleSpec | None:
        spec = super().find_spec(name, target)
        return spec if spec and not _is_a_strangers(spec) and self._caller_has(name) else None


def _is_a_strangers(spec: machinery.ModuleSpec) -> bool:
    return any(map(callers_accounts.stranger_at, paths_of(spec)))
