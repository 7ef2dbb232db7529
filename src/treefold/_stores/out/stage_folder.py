"""A call's own folder inside a Zarr array's. It holds the call's lock, as one on the array could clash with the user's.

A call makes its folder before it looks for others, so of two at once at least one sees the other.
"""

import contextlib
import os
import secrets
import shutil

from treefold._stores.out.locks import Lock, is_locked

_PREFIX, _LOCK = ".treefold-", "lock"
_SWEEPS = 5  # a writer that had the folder's path in hand may add a last file


class StageFolder:
    def __init__(self, array: str, name: str, lock: Lock) -> None:
        """`name` is the target's, for errors."""
        self._array, self._name, self._lock = array, name, lock
        self.path, self._is_made = self._new_path(), False

    def make(self) -> None:
        """It raises if another call's is locked, and sweeps the others away. It may be repeated."""
        if not self._is_made:  # Once swept, it must stay away.
            with contextlib.suppress(FileExistsError):
                os.mkdir(self.path)
            self._lock.take(os.path.join(self.path, _LOCK))
            self._is_made = True
        for name in os.listdir(self._array):
            if name.startswith(_PREFIX) and (other := os.path.join(self._array, name)) != self.path:
                if is_locked(os.path.join(other, _LOCK)):
                    raise ValueError(f"another call is writing to {self._name}, the Zarr array {self._array}")
                _delete(self._fence(other))

    def try_out(self) -> None:
        """It raises if none can be made."""
        os.mkdir(path := self._new_path())
        _delete(path)

    def remove(self) -> None:
        path = self.path
        with contextlib.suppress(OSError):
            path = self._fence(path)
        self._lock.release()
        _delete(path)

    def _new_path(self) -> str:
        return os.path.join(self._array, _PREFIX + secrets.token_hex(8))

    def _fence(self, path: str) -> str:
        """Gives it another name, so that its writers can add nothing, and its call can publish nothing."""
        swept = self._new_path()
        with contextlib.suppress(FileNotFoundError):
            os.rename(path, swept)
        return swept


def _delete(path: str) -> None:
    for _ in range(_SWEEPS):
        shutil.rmtree(path, ignore_errors=True)
