"""A call's `out=`: its targets, from the checks before the job to the last rename."""

import contextlib
import functools
import importlib
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError
from typing import Any

import numpy as np

from treefold._engine.core.grid import Box, Grid
from treefold._engine.partials.splitting import replaced
from treefold._errors import JobTimeout, OutOfMemory
from treefold._libraries import datasets, zarr_arrays
from treefold._libraries.jax import is_jax_array
from treefold._ops.wanted import Expected, KeyPath, Wanted
from treefold._python.collector import object_at
from treefold._python.containers import children_of, container_kind, is_literal
from treefold._python.notes import add_note
from treefold._python.objects import reachable
from treefold._python.reached import reached_from
from treefold._sizes import format_size
from treefold._stores.out.assigned import Assigned
from treefold._stores.out.file_marks import Turn
from treefold._stores.out.in_file import InDataset, InMemory
from treefold._stores.out.overlap import are_written_together, overlap
from treefold._stores.out.target import MARK, RetryOn, Target
from treefold._stores.out.zarr_folder import ZarrFolder
from treefold._stores.out.zarr_store import ZarrStore
from treefold._system.memory_maps import memory_maps
from treefold._values.boxes import region
from treefold._values.window import Window, densify

_UNTOUCHED = "out= is as it was before the call."
_TOUCHED = (
    "out= was being written, so it may hold parts of both its old values and the result. If it does, it has the "
    f"attribute {MARK!r}, or a file beside it has that in its name."
)
_FINISHED = "out= holds the whole result."
_open: set["Out"] = set()
"""Those of this process's running calls."""


class Out:
    def __init__(self, out: Any, retry_on: Any = (), deadline: float | None = None) -> None:
        self._deadline = deadline
        self.targets: dict[KeyPath, Target] = {}
        self._given: dict[KeyPath, Any] = {}
        self._writing = threading.RLock()
        """Held while the targets are being changed."""
        self.wanted: list[Wanted] = []
        self.expected: Expected | None = None
        self.may_bypass_the_caller = False
        self.by_nodes: set[KeyPath] = set()
        """The targets that a round has staged. The value then has an empty array in their place."""
        self._retry_on, self._pid = retry_on if isinstance(retry_on, tuple) else (retry_on,), os.getpid()
        self._state, self._is_given_up, self._lock = _UNTOUCHED, False, threading.RLock()
        try:
            self._add(out, "out", (), ())
            if not self.targets:
                raise ValueError(f"out names no target: {out!r}")
        except Exception as error:
            add_note(error, _UNTOUCHED)
            raise

    @property
    def nbytes(self) -> int:
        return sum(target.nbytes for target in self.targets.values())

    @property
    def box_bytes(self) -> int:
        return max(target.box_bytes for target in self.targets.values())

    @property
    def unit_bytes(self) -> int:
        return max(target.unit_bytes for target in self.targets.values())

    def _add(self, part: Any, name: str, path: KeyPath, lengths: tuple[int | None, ...]) -> None:
        if all(hasattr(part, each) for each in ("shape", "dtype", "__setitem__")):
            if (array := datasets.behind(part)) is None:
                raise ValueError(
                    f"{name} is a lazy {type(part).__name__}, so an assignment would not reach its store. Open the"
                    f" array with {datasets.WRITERS}, or load it if the result is only to be in memory."
                )
            _check_target(array, name)
            for other in self.targets.values():
                if are_written_together(other.array, array):
                    raise ValueError(f"{other.name} and {name} are the same target, or overlap")
            self.targets[path] = target = _target_for(array, name, self._retry_on)
            self._given[path] = part
            self.wanted.append(Wanted(name, path, lengths, target.shape, target.dtype))
        elif container := container_kind(part.__class__):
            for key, child in children_of(part):
                step = f".{key}" if container == "dataclass" else f"[{key!r}]"
                self._add(child, name + step, (*path, key), (*lengths, len(part) if container == "sequence" else None))
        elif part is not None:
            raise TypeError(
                f"{name} must have a shape, a dtype and slice assignment, as a Zarr array or a memory map does, or be "
                f"a tuple or dict of those and None. It is a {type(part).__name__}."
            )

    def choose_route(self, options_in_the_way: list[str], callers_memory: int) -> None:
        why_no_room = (
            f"the result has to go through the calling process. It takes {format_size(self.nbytes)}, and that may use "
            f"{format_size(callers_memory)} of memory"
        ) * (self.nbytes > callers_memory)
        if options_in_the_way and why_no_room:
            raise OutOfMemory(f"with {options_in_the_way[0]}=, {why_no_room}")
        wanted, self.may_bypass_the_caller = (
            [each for each in self.wanted if is_literal(each.path)],
            not options_in_the_way,
        )
        self.expected = Expected(wanted, why_no_room, has_initial="initial" in options_in_the_way)

    def open(self, *, is_submitted: bool, is_in_an_item: bool) -> None:
        for target in self.targets.values():
            target.lock.is_in_an_item = is_in_an_item
            if is_submitted and not target.is_safe_in_threads:
                raise ValueError(
                    f"submit would write to {target.name} in another thread, and a {type(target.array).__name__} is not"
                    " known to be safe there. Use map_reduce, or assign the job's result yourself."
                )
        _open.add(self)  # first, so that of two calls at once at least one sees the other
        others = [each for out in _open - {self} if out._pid == self._pid for each in out.targets.values()]
        for target in self.targets.values():
            if any(are_written_together(target.array, other.array) for other in others):
                raise ValueError(f"another call is writing to {target.name}")
        for target in self.targets.values():
            target.open()

    def refuse_if_held_by(self, **holders: Any) -> None:
        """A call that broke off while publishing would have destroyed its own input."""
        maps = functools.cache(memory_maps)
        for holder, value in holders.items():
            for each in _held_by(value):
                for path, target in self.targets.items():
                    if overlap(self._given[path], each, maps):
                        raise ValueError(f"{holder} holds {target.name}, which the call replaces. Store into another.")

    def check(self, value: Any) -> None:
        for wanted in self.wanted:
            wanted.array_in(value)

    def finish(self, value: Any) -> Any:
        """Stages what no round has, publishes all, and gives the call's result."""
        for wanted in self.wanted:
            wanted.part_of(value, "the result")
        rest = {each.path: each.array_in(value) for each in self.wanted if each.path not in self.by_nodes}
        for path, array in rest.items():
            target = self.targets[path]
            target.start_over(())
            for box, numbers in _by_boxes(array, target.grid, skips_zeros=target.skips_zeros):
                self._check_wanted()
                target.staged[box] = target.stage(box, numbers)
        result = densify(replaced(value, self._given))
        with self._writing:
            self._publish()
        return result

    def _publish(self) -> None:
        self._check_wanted()
        for target in self.targets.values():
            target.prepare()
        for target in self.targets.values():
            target.claim()
        shared = {target.shared_file: target for target in self.targets.values() if target.shared_file}
        with contextlib.ExitStack() as stack:
            turns = {shared[path]: Turn(path, shared[path].name) for path in sorted(shared)}  # in all calls' order
            for target, turn in turns.items():
                stack.callback(turn.end)
                while not target.retrying(turn.take, target.shared_file):
                    turn.pause()
                    self._check_the_time()
            self._publish_in_turn(turns)

    def _publish_in_turn(self, turns: dict[Target, Turn]) -> None:
        with self._lock:
            self._check_wanted()
            self._state = _TOUCHED
        for target in self.targets.values():  # All are marked for as long as any may be old.
            target.mark()
        for target in self.targets.values():
            target.publish(self._check_wanted)
        for target, turn in turns.items():
            target.retrying(turn.check)
        self._check_wanted()
        for target in reversed(self.targets.values()):  # Each then finds a group's document as it left it.
            target.unmark()
        self._state = _FINISHED

    def call_off(self, claim: Callable[[], bool]) -> bool:
        """False if it is too late to leave the targets as they were, or if `claim` then says so."""
        with self._lock:
            is_called_off = self._state == _UNTOUCHED and claim()
            self._is_given_up |= is_called_off
            return is_called_off

    def close(self, error: BaseException | None = None) -> None:
        """Nothing more is published, and what was staged is removed. `error` is what the call ends with."""
        with self._lock:
            self._is_given_up = True
        with self._writing if self._pid == os.getpid() else contextlib.nullcontext():
            if error is not None and self._state not in vars(error).get("__notes__", ()):
                add_note(error, self._state)
            for target in self.targets.values() if self._pid == os.getpid() else ():
                target.close()
        _open.discard(self)

    def _check_wanted(self) -> None:
        if self._is_given_up:
            raise CancelledError

    def _check_the_time(self) -> None:
        self._check_wanted()
        if self._deadline is not None and time.monotonic() > self._deadline:
            raise JobTimeout("the job timed out while it waited for another call that writes to its netCDF-3 file")


def _by_boxes(array: Any, grid: Grid, *, skips_zeros: bool) -> Iterator[tuple[Box, Any]]:
    """A Window may be larger than the machine, so only one box at a time is made dense."""
    if type(array) is not Window:
        yield from ((box, array[(*box.slices, ...)]) for box in grid)
        return
    patches = defaultdict(list)
    for patch in array._boxes.values():
        for box in grid.touching(*patch[:2]):
            patches[box].append(patch)
    for box in patches if skips_zeros else grid:
        numbers = np.zeros(box.shape, array.dtype)
        for start, stop, data in patches.get(box, ()):
            low, high = tuple(map(max, start, box.start)), tuple(map(min, stop, (each.stop for each in box.slices)))
            numbers[region(low, high, box.start)] = data[region(low, high, start)]
        yield box, numbers


def _target_for(array: Any, name: str, retry_on: RetryOn) -> Target:
    if zarr_arrays.is_zarr(array):
        return (ZarrFolder if zarr_arrays.folder_of(array) else ZarrStore)(array, name, retry_on)
    if dataset := datasets.dataset_of(array, object_at):
        return InDataset(array, name, retry_on, dataset)
    return (InMemory if isinstance(array, np.ndarray) else Assigned)(array, name, retry_on)


def _check_target(array: Any, name: str) -> None:
    try:
        dtype = np.dtype(array.dtype)
    except TypeError:
        raise TypeError(f"{name} must have one of numpy's dtypes, not {array.dtype}") from None
    if dtype.hasobject or not dtype.itemsize:
        raise TypeError(f"{name} must have elements of a fixed size, not {dtype}")
    if dataset := datasets.dataset_of(array, object_at):
        is_opened_to_read = dataset.is_open() and dataset.is_read_only()
    else:
        is_opened_to_read = getattr(getattr(array, "file", None), "mode", "") in ("r", "rb")
    is_locked = getattr(getattr(array, "flags", None), "writeable", True) is False
    is_locked |= is_jax_array(array)  # its `__setitem__` only raises
    if is_locked or is_opened_to_read or getattr(array, "read_only", False) is True:
        raise ValueError(f"{name} is read-only")
    if remedy := datasets.remedy_if_packed(array):
        raise ValueError(f"{name} would scale the integers that it is given. To store them as they are, {remedy}.")


def _held_by(value: Any) -> Iterator[Any]:
    return reachable(reached_from([value, getattr(value, "__self__", None)])[1])


def _wait_for_writes() -> None:
    for out in _open.copy():
        if out._pid == os.getpid():
            with out._writing:
                pass


# Zarr needs the standard pools, which end before `atexit` begins. Of these hooks the last to be registered runs first.
with contextlib.suppress(RuntimeError):  # The exit has begun.
    importlib.import_module("concurrent.futures.thread")
    threading._register_atexit(_wait_for_writes)  # type: ignore[attr-defined]
