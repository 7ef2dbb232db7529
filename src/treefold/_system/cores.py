"""Keeps OpenMP from binding treefold's processes. Each would take the first core of the machine, and all share it."""

import contextlib
import ctypes
import os
import sys
import threading
from typing import Any

from treefold._system.threads import Threads
from treefold._system.waiting import renew_after_fork

BINDING_VARIABLES = ("OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY", "KMP_AFFINITY", "KMP_HW_SUBSET")

_found: set[int] = set()
_finding = threading.RLock()
renew_after_fork(sys.modules[__name__], "_finding")


def own_cores() -> set[int]:
    """This thread's affinity mask, as it was before an OpenMP library bound it to the first of its places."""
    if not any(map(os.environ.__contains__, BINDING_VARIABLES)):
        return os.sched_getaffinity(0)
    with _finding:
        if not _found:
            with Threads(1, "treefold-cores") as aside:  # LLVM's library binds the thread that asks
                _found.update(aside.submit(_places).result())
    return os.sched_getaffinity(0) | _found


def _places() -> set[int]:
    from threadpoolctl import ThreadpoolController

    cores: set[int] = set()
    for library in (each.dynlib for each in ThreadpoolController().select(user_api="openmp").lib_controllers):
        for place in range(getattr(library, "omp_get_num_places", int)()):
            library.omp_get_place_proc_ids(place, ids := (ctypes.c_int * library.omp_get_place_num_procs(place))())
            cores.update(ids)
    return cores


def use_own_cores(pid: int = 0) -> None:
    """For a new process, or else for this thread and those that it starts."""
    with contextlib.suppress(OSError):  # the process has ended, or the system decides
        os.sched_setaffinity(pid, own_cores())


def ignore_binding() -> None:
    """From now on, compiled code does not see a binding variable that Python code sets."""
    putenv, hidden = os.putenv, set(map(os.fsencode, BINDING_VARIABLES))

    def put_unless_hidden(name: Any, value: Any, /) -> None:
        if os.fsencode(name) not in hidden:
            putenv(name, value)

    os.putenv = put_unless_hidden
