"""Other libraries' thread pools are pinned to one thread, because their sizes change bits."""

import contextlib
import functools
import sys
import threading
from importlib.machinery import ModuleSpec
from typing import Any

from threadpoolctl import ThreadpoolController

from treefold._libraries.table import imported
from treefold._python.import_hooks import call_after_import, find_elsewhere
from treefold._waiting import renew_after_fork


@functools.lru_cache(maxsize=1)
def _find_pools(modules_loaded: int) -> ThreadpoolController:
    """The search takes milliseconds, and only an import can change its answer."""
    return ThreadpoolController()


class _OneThread:
    """Limits the pools that are loaded and, as an import finder, those that the calling thread loads."""

    _lock = threading.RLock()
    _callers = 0
    _undo_blas = contextlib.ExitStack()
    """BLAS pools belong to the whole process, so they are restored when the last of several callers leaves."""

    def __enter__(self) -> None:
        self._thread, self._undo = threading.get_ident(), contextlib.ExitStack()
        self._importing: ModuleSpec | None = None
        with self._lock:
            _OneThread._callers += 1
            # The list is new, because other threads may be looping over the old one.
            sys.meta_path = [self, *sys.meta_path]
        self._limit()

    def __exit__(self, *_: object) -> None:
        self._undo.close()
        with self._lock:
            sys.meta_path = [finder for finder in sys.meta_path if finder is not self]
            _OneThread._callers -= 1
            if not self._callers:
                self._undo_blas.close()

    def find_spec(self, name: str, path: Any = None, target: object = None) -> ModuleSpec | None:
        if threading.get_ident() != self._thread or getattr(self._importing, "_initializing", False):
            return None  # One search for pools is enough, after the outermost import.
        self._importing = call_after_import(find_elsewhere(name, path, self), self._limit)
        return self._importing

    def _limit(self) -> None:
        for library, row in imported():
            if row.has_own_pool and hasattr(library, "set_num_threads"):
                self._undo.callback(library.set_num_threads, library.get_num_threads())
                library.set_num_threads(1)
        pools = _find_pools(len(sys.modules))
        with self._lock:
            self._undo_blas.enter_context(pools.select(user_api="blas").limit(limits=1))
        self._undo.enter_context(pools.select(user_api="openmp").limit(limits=1))


renew_after_fork(_OneThread, "_lock")
one_thread = _OneThread
