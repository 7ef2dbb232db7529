"""What all targets have in common."""

import errno
import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from math import prod
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from treefold._core.grid import Box, Grid, Index, Stage, grown

MARK = "treefold_unfinished"
"""An attribute that a Zarr array has while it may hold parts of two results."""
LEAST_BOX_BYTES, MOST_BOX_BYTES, LEAST_BOXES = 1 << 20, 16 << 20, 256
PAUSES_S = (0.1, 0.4, 1.5, 4.0, 8.0)
_LASTING = {errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EROFS, errno.ENOENT, errno.EXDEV}
_Result = TypeVar("_Result")


class Target(ABC):
    skips_zeros = True
    """Whether a box that is never staged ends up zero."""

    def __init__(self, array: Any, name: str, unit: Index, retry_on: tuple[type[Exception], ...]) -> None:
        self.array, self.name, self.unit = array, name, unit
        self._passing: tuple[type[Exception], ...] = (OSError, *retry_on)
        self.shape, self.dtype = tuple(map(int, array.shape)), np.dtype(array.dtype).newbyteorder("=")
        self.nbytes = prod(self.shape) * self.dtype.itemsize
        self.token = secrets.token_hex(8)
        self.staged: dict[Box, Any] = {}
        """What `stage` has given for the attempt that counts."""
        self.grid = self.grid_for(())

    @property
    def box_bytes(self) -> int:
        """At most, in any of its grids."""
        return max(prod(map(min, self.unit, self.shape)) * self.dtype.itemsize, self._wanted_bytes)

    @property
    def _wanted_bytes(self) -> int:
        return min(max(self.nbytes // LEAST_BOXES, LEAST_BOX_BYTES), MOST_BOX_BYTES)

    def grid_for(self, order: Index) -> Grid:
        """`order` is that of the result's axes in memory."""
        return Grid(self.shape, grown(self.unit, self.shape, self._wanted_bytes // self.dtype.itemsize, order))

    def new_stage(self) -> Stage | None:
        """None if only the caller can stage it."""
        return None

    @abstractmethod
    def open(self) -> None: ...

    @abstractmethod
    def stage(self, box: Box, numbers: NDArray[Any]) -> Any:
        """From any thread. It leaves the array as it is."""

    @abstractmethod
    def discard(self, staged: Any) -> None:
        """It will not be published."""

    @abstractmethod
    def prepare(self) -> None:
        """Raises whatever can be found out before the array is touched."""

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

    def retrying(self, step: Callable[[], _Result], path: str = "") -> _Result:
        """`path` is named by an error that names none."""
        pauses = iter(PAUSES_S)
        while True:
            try:
                return step()
            except self._passing as error:
                is_lasting = isinstance(error, FileNotFoundError) or getattr(error, "errno", None) in _LASTING
                if is_lasting or (pause_s := next(pauses, None)) is None:
                    if isinstance(error, OSError) and error.errno and path and error.filename is None:
                        error.filename = path
                    raise
            time.sleep(pause_s)
