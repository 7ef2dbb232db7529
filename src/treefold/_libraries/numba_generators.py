"""The global generators of numba's compiled code, which are not those of `random` and numpy."""

import ctypes
import importlib
import sys
import threading
import types
from collections.abc import Callable
from typing import Any

from treefold._libraries.row import GlobalGenerator

_MERSENNE_TWISTER_BYTES = 625 * 4
_SEED = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_uint32)
_callbacks: list[Any] = []


class _MainThreadsState:
    """Each thread has its own."""

    def __init__(self, find: Callable[[], int]) -> None:
        self._find, self.address, self._first = find, 0, b""

    def read(self) -> object:
        """It is None until the first change, since another thread may have imported numba."""
        if not self.address and threading.current_thread() is threading.main_thread():
            self.address = self._find()
            self._first = ctypes.string_at(self.address, _MERSENNE_TWISTER_BYTES)
        now = ctypes.string_at(self.address, _MERSENNE_TWISTER_BYTES) if self.address else b""
        return None if now == self._first else now


def numbas_generators(_: Any) -> dict[str, GlobalGenerator]:
    """Kernels seed them through one C function, which is replaced before any is compiled."""
    helpers = sys.modules["numba._helperlib"]
    seed_in_c = _SEED(helpers.c_helpers["rnd_init"])
    finders = {"numpy.random": helpers.rnd_get_np_state_ptr, "random": helpers.rnd_get_py_state_ptr}
    owners = {
        name: types.SimpleNamespace(state=_MainThreadsState(find), seed=lambda *arguments: seed_in_c(*arguments))
        for name, find in finders.items()
    }

    def seed(address: int, number: int) -> None:
        next((each.seed for each in owners.values() if each.state.address == address), seed_in_c)(address, number)

    _callbacks.append(callback := _SEED(seed))
    helpers.c_helpers["rnd_init"] = address = ctypes.cast(callback, ctypes.c_void_p).value
    importlib.import_module("llvmlite.binding").add_symbol("numba_rnd_init", address)
    return {name: GlobalGenerator([each], "seed", each.state.read) for name, each in owners.items()}
