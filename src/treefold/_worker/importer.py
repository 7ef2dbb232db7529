"""Finds the user's modules at the driver, and gives libraries their settings as they load."""

import functools
import importlib.abc
import sys
import tempfile
from importlib.machinery import EXTENSION_SUFFIXES, ExtensionFileLoader, ModuleSpec
from pathlib import Path
from typing import Any

from treefold._fold.imports import call_after_import, find_elsewhere
from treefold._ship.packages import is_user_spec
from treefold._ship.settings import LIBRARIES, apply_settings


class _Finder(importlib.abc.MetaPathFinder, importlib.abc.Loader):
    job: Any = None
    """The `LoadedJob` whose modules the process has."""

    def find_spec(self, name: str, path: Any = None, target: object = None) -> ModuleSpec | None:
        parent = name.rpartition(".")[0]
        if (
            not self.job
            or name in sys.stdlib_module_names
            or not (parent in ("", *self.job.modules) or name in _SET_UP)
        ):
            return None
        if (spec := find_elsewhere(name, path, self)) and not is_user_spec(spec):
            return call_after_import(spec, functools.partial(self._set_up, name)) if name in _SET_UP else spec
        if (file := self.job.ask_if_running("file", name)) is None:
            return None
        spec = ModuleSpec(name, self, origin=file.path, loader_state=file)
        spec.has_location, spec.submodule_search_locations = file.path is not None, file.folders
        if (file.path or "").endswith(tuple(EXTENSION_SUFFIXES)):
            spec.origin = _on_disk(Path(file.path), file.content)
            spec.loader = ExtensionFileLoader(name, spec.origin)
        return spec

    def create_module(self, spec: ModuleSpec) -> Any:
        return self.job.new_module(spec.name) if spec.loader_state.is_by_value else None

    def exec_module(self, module: Any) -> None:
        self.job.modules[module.__name__] = module
        if not (file := module.__spec__.loader_state).is_by_value:
            exec(compile(file.content, file.path or "<namespace>", "exec", dont_inherit=True), vars(module))
            self.job.on_load()

    def _set_up(self, library: str) -> None:
        apply_settings(self.job.manifest.settings, [library])
        if library == "numba":  # its pool has the job's number of threads, and asking for more would raise
            numba = sys.modules["numba"]
            set_threads, most = numba.set_num_threads, numba.config.NUMBA_NUM_THREADS
            numba.set_num_threads = lambda n: set_threads(min(n, most))  # type: ignore[attr-defined]


_SET_UP = {*LIBRARIES, "numba"}
finder = _Finder()


def install() -> None:
    sys.meta_path.insert(0, finder)


def _on_disk(path: Path, content: bytes) -> str:
    """A compiled module finds its own libraries relative to its file, so the original is better than a copy."""
    if not (path.is_file() and path.read_bytes() == content):
        path = Path(tempfile.mkdtemp(), path.name)
        path.write_bytes(content)
    return str(path)
