"""Other libraries' thread pools are pinned to one thread, because their sizes change bits."""

import functools
import sys
import threading
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from typing import Any, ClassVar, TypeVar

from threadpoolctl import ThreadpoolController

from treefold._libraries.table import imported
from treefold._python.import_hooks import call_after_import, find_elsewhere
from treefold._system.waiting import renew_after_fork

_T = TypeVar("_T")
_Sizes = dict[str, tuple[Any, int | None]]


@functools.lru_cache(maxsize=1)
def _find_pools(modules_loaded: int) -> ThreadpoolController:
    """The search takes milliseconds, and only an import can change its answer."""
    return ThreadpoolController()


def in_one_thread(work: Callable[[], _T]) -> _T:
    """It is no context manager, because Ctrl-C can come before `__exit__` has done anything."""
    limits = _OneThread()
    try:
        limits.apply()
        return work()
    finally:
        try:
            limits.undo()
        finally:
            limits.undo()


class _OneThread:
    """Limits the pools that are loaded and, as an import finder, those that the calling thread loads.

    Each size is noted before it is changed, and forgotten after it is restored, so `undo` can always be repeated.
    """

    _lock = threading.RLock()
    _callers: ClassVar[set["_OneThread"]] = set()
    _blas_sizes: ClassVar[_Sizes] = {}
    """BLAS pools belong to the whole process, so they are restored when the last of several callers leaves."""

    def __init__(self) -> None:
        self._thread, self._sizes = threading.get_ident(), _Sizes()
        self._importing: ModuleSpec | None = None

    def apply(self) -> None:
        with self._lock:
            self._callers.add(self)
            # The list is new, because other threads may be looping over the old one.
            sys.meta_path = [self, *sys.meta_path]
        self._limit()

    def undo(self) -> None:
        _restore(self._sizes)
        with self._lock:
            sys.meta_path = [finder for finder in sys.meta_path if finder is not self]
            self._callers.discard(self)
            if not self._callers:
                _restore(self._blas_sizes)

    def find_spec(self, name: str, path: Any = None, target: object = None) -> ModuleSpec | None:
        if threading.get_ident() != self._thread or getattr(self._importing, "_initializing", False):
            return None  # One search for pools is enough, after the outermost import.
        self._importing = call_after_import(find_elsewhere(name, path, self), self._limit)
        return self._importing

    def _limit(self) -> None:
        for library, row in imported():
            if row.has_own_pool and hasattr(library, "set_num_threads"):
                self._sizes.setdefault(library.__name__, (library, library.get_num_threads()))
                library.set_num_threads(1)
        pools = _find_pools(len(sys.modules))
        with self._lock:
            _shrink(pools.select(user_api="blas"), self._blas_sizes)
        _shrink(pools.select(user_api="openmp"), self._sizes)


def _shrink(pools: ThreadpoolController, sizes: _Sizes) -> None:
    for pool in pools.lib_controllers:  # Two may be one pool, so all are read first.
        sizes.setdefault(pool.filepath, (pool, pool.num_threads))
    pools.limit(limits=1)


def _restore(sizes: _Sizes) -> None:
    for pool, size in reversed(sizes.values()):
        if size:
            pool.set_num_threads(size)
    sizes.clear()


renew_after_fork(_OneThread, "_lock")
