"""The size of BLAS and OpenMP thread pools, which changes the bits of dot and matrix products."""

import contextlib
import functools
import os
import sys
import threading
from collections.abc import Iterator

from threadpoolctl import ThreadpoolController

THREAD_VARIABLES = (
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "BLIS_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "NUMBA_NUM_THREADS",
)


@functools.cache
def set_worker_threads(count: int) -> None:
    """Size the pools that a worker has loaded, and those it will load. They start at one thread."""
    if count != 1:
        os.environ.update(dict.fromkeys(THREAD_VARIABLES, str(count)))
        ThreadpoolController().limit(limits=count)


@functools.lru_cache(maxsize=1)
def _find_pools(modules_loaded: int) -> ThreadpoolController:
    """The search takes milliseconds, and only an import can change its answer."""
    return ThreadpoolController()


def pool_count() -> int:
    return len(_find_pools(len(sys.modules)))


class _BlasLimit:
    """BLAS pools belong to the whole process, so they are restored when the last of several callers leaves."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._callers = 0
        self._undo = contextlib.ExitStack()

    def __enter__(self) -> None:
        with self._lock:
            self._undo.enter_context(_find_pools(len(sys.modules)).select(user_api="blas").limit(limits=1))
            self._callers += 1

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self._callers -= 1
            if not self._callers:
                self._undo.close()


_blas_limit = _BlasLimit()


@contextlib.contextmanager
def one_thread() -> Iterator[None]:
    with contextlib.ExitStack() as undo:
        if torch := sys.modules.get("torch"):  # its BLAS is linked statically, out of threadpoolctl's sight
            undo.callback(torch.set_num_threads, torch.get_num_threads())
            torch.set_num_threads(1)
        undo.enter_context(_blas_limit)
        undo.enter_context(_find_pools(len(sys.modules)).select(user_api="openmp").limit(limits=1))
        yield
