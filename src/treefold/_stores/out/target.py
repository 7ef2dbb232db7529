"""What all targets have in common."""

import contextlib
import errno
import functools
import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from math import prod
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from treefold._engine.core.grid import Box, Grid, Index, grown
from treefold._stores.out.locks import Lock
from treefold._system.durable_files import open_folder, sync_and_close_folder

MARK = "treefold_unfinished"
"""What a target has, as an attribute or in the name of a file beside it, while it may hold parts of two results."""
LEAST_BOX_BYTES, MOST_BOX_BYTES, LEAST_BOXES = 1 << 20, 16 << 20, 256
PAUSES_S = (0.1, 0.4, 1.5, 4.0, 8.0)
_LASTING = {errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EROFS, errno.ENOENT, errno.EXDEV}
RetryOn = tuple[type[Exception], ...]
_Result = TypeVar("_Result")


class Target(ABC):
    skips_zeros = True
    """Whether a box that is never staged ends up zero."""
    is_safe_in_threads = False
    """Whether it may be written while other threads use its library."""

    def __init__(self, array: Any, name: str, unit: Index, retry_on: RetryOn) -> None:
        self.array, self.name, self.unit = array, name, unit
        self._passing: RetryOn = (OSError, *retry_on)
        self.shape, self.dtype = tuple(map(int, array.shape)), np.dtype(array.dtype).newbyteorder("=")
        self.nbytes = prod(self.shape) * self.dtype.itemsize
        self.unit_bytes: int = prod(map(min, unit, self.shape)) * self.dtype.itemsize
        self.token, self.lock = secrets.token_hex(8), Lock()
        self.staged: dict[Box, Any] = {}
        """What `stage` has given for the attempt that counts."""
        self.grid = self.grid_for(())

    @property
    def box_bytes(self) -> int:
        """At most, in any of its grids."""
        return max(self.unit_bytes, self._wanted_bytes)

    @property
    def _wanted_bytes(self) -> int:
        return min(max(self.nbytes // LEAST_BOXES, LEAST_BOX_BYTES), MOST_BOX_BYTES)

    def grid_for(self, order: Index) -> Grid:
        """`order` is that of the result's axes in memory."""
        return Grid(self.shape, grown(self.unit, self.shape, self._wanted_bytes // self.dtype.itemsize, order))

    def start_over(self, order: Index) -> None:
        """What has been staged so far makes way."""
        for box in self.grid:
            self.discard(box)
        self.grid, self.staged = self.grid_for(order), {}

    @abstractmethod
    def open(self) -> None: ...

    @abstractmethod
    def stage(self, box: Box, numbers: NDArray[Any]) -> Any:
        """From any thread. It leaves the array as it is."""

    @abstractmethod
    def discard(self, box: Box) -> None:
        """No attempt at it so far will be published."""

    @abstractmethod
    def prepare(self) -> None:
        """Raises whatever can be found out before the array is touched."""

    @abstractmethod
    def claim(self) -> None:
        """Keeps other processes' calls out until `close`, or raises. It leaves the array as it is."""

    @property
    def shared_file(self) -> str:
        """The path of its file, if calls must take turns at all of that."""
        return ""

    @abstractmethod
    def mark(self) -> None:
        """As unfinished, if it can be. The caller's own handle gets the mark too, or its next write would erase it."""

    @abstractmethod
    def unmark(self) -> None: ...

    @abstractmethod
    def publish(self, check: Callable[[], None]) -> None:
        """`check` raises once the call has been given up."""

    @abstractmethod
    def close(self) -> None:
        """Removes all that was staged. It may be repeated."""

    def retrying(self, step: Callable[[], _Result], path: str = "", redo: Callable[[], None] = lambda: None) -> _Result:
        """`path` is named by an error that names none. `redo` comes before each further try."""
        pauses = iter(PAUSES_S)
        while True:
            try:
                with self.naming(path):
                    return step()
            except self._passing as error:
                is_lasting = isinstance(error, FileNotFoundError) or getattr(error, "errno", None) in _LASTING
                if is_lasting or (pause_s := next(pauses, None)) is None:
                    raise
            time.sleep(pause_s)
            redo()

    def sync_entries(self, folder: str) -> None:
        """The sync itself gets no retry: a second one would succeed, although the first had dropped the entries."""
        descriptor = self.retrying(functools.partial(open_folder, folder))
        with self.naming(folder):
            sync_and_close_folder(descriptor)

    @staticmethod
    @contextlib.contextmanager
    def naming(path: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if error.errno and path and error.filename is None:
                error.filename = path
            raise
