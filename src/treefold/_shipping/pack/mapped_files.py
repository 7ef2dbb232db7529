"""A read-only memory map travels as its file's path, if every node proves that it has that very file."""

import contextlib
import mmap
import os
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from blake3 import blake3
from msgspec import field

from treefold._engine.core.groups import Joins
from treefold._errors import InputChanged
from treefold._shipping.pack.arrays import extent_of, large_read_only_map
from treefold._shipping.pack.file_versions import FileVersions
from treefold._shipping.pack.packet import Payload
from treefold._shipping.pack.pickling import DeferredCall, receive
from treefold._shipping.pack.question import BulkQuestion, Question, new_token
from treefold._system.file_stamps import is_in_memory, opened, stamp_of, times_of, with_any_ctime
from treefold._system.memory_maps import MemoryMap, memory_maps
from treefold._values.arrays import Array

_CLOCK_TICK_S = 0.02
"""A file's times are this coarse, so a write that follows another more closely leaves the stamp as it was."""
_TOGETHER_S = 1.0
_last_lines: dict[int, MemoryMap] = {}


class MappedFiles:
    def __init__(self, stamps_on_nodes: Callable[[bytes, bool], set[str]], memory: int, is_submitted: bool) -> None:
        """`stamps_on_nodes` is told whether to wait, if no node answers."""
        self._stamps_on_nodes, self._is_submitted = stamps_on_nodes, is_submitted
        self._memory = memory
        self._least_bytes = memory // 2 if is_submitted else 0
        """A submitted job's caller may rewrite the file, so the job takes a copy if that fits."""
        self._maps: dict[mmap.mmap, tuple[DeferredCall, int] | None] = {}
        self._versions = FileVersions()
        self._unshared_devices: set[bytes] = set()
        self._same_devices: set[tuple[bytes, int]] = set()
        self._by_address: dict[int, tuple[mmap.mmap, bytes]] = {}
        self._watches: dict[int, Callable[[], bool]] = {}
        self._most_sent_bytes = memory // 4  # The node holds it once, and each worker has a copy.

    def locate(self, array: Array) -> tuple[DeferredCall, int] | None:
        """What loads as the map that holds the array, and the array's offset there. None if it has to be sent."""
        if (whole := large_read_only_map(array)) is None or len(whole) < self._least_bytes:
            return None
        if whole not in self._maps:
            self._maps[whole] = None
            with contextlib.suppress(OSError, ValueError):  # The file may have been removed.
                self._maps[whole] = self._prove(whole, is_too_large=min(array.nbytes, len(whole)) > self._memory)
        found = self._maps[whole]
        return found and (found[0], extent_of(array)[2] - found[1])

    def check(self) -> None:
        """Workers read the files themselves, so one that has changed may have given them both versions."""
        for path in self._versions.stamps:
            if self._versions.has_changed(path):
                raise InputChanged(f"{os.fsdecode(path)}, which the job has as a memory map, changed while it ran")
        for address, is_written in self._watches.items():
            if is_written():
                path = self._by_address[address][1]
                raise InputChanged(f"{os.fsdecode(path)}, which the job has as a memory map, was written to as it ran")

    def must_send(self, address: int) -> bool | str:
        """True if the nodes that had a map's file are all gone, and the others have room for it. Else its stamp."""
        self.check()
        whole, path = self._by_address[address]
        stamp = self._versions.stamps[path]
        if len(whole) > self._most_sent_bytes:
            return stamp
        return with_any_ctime(stamp) not in map(with_any_ctime, self._stamps_on_nodes(path, False)) or stamp

    def content(self, address: int) -> mmap.mmap:
        return self._by_address[address][0]

    def _prove(self, whole: mmap.mmap, *, is_too_large: bool) -> tuple[DeferredCall, int] | None:
        path = os.fsencode((line := _line_of(whole)).path)
        # A submitted job's caller goes on, and a write through another map need not change the stamp.
        if line.device in self._unshared_devices or (self._is_submitted and _is_also_writable(line)):
            return None
        with opened(path) as descriptor:
            if not self._is_its_file(descriptor, line):  # Another has taken its place.
                return None
            is_written = watch_writes(descriptor, whole)
            stamp = stamp_of(status := os.fstat(descriptor))
        _outwait_its_tick(status)
        stamps = self._stamps_on_nodes(path, not is_too_large)
        # If no node answers and a copy would fit on none, the proof is left to the workers, which repeat it anyway.
        if stamps != {stamp} and (stamps or not is_too_large):
            self._unshared_devices.add(line.device)
            return None
        if path not in self._versions.stamps:
            self._versions.add(path, status)
        self._by_address[address := _address(whole)] = whole, path
        self._watches[address] = is_written
        return DeferredCall(map_again, path, stamp, line.offset, len(whole), address), address

    def _is_its_file(self, descriptor: int, line: MemoryMap) -> bool:
        """A map's device may not be what `stat` gives, so the first file of each is mapped again."""
        devices, inode = (line.device, (status := os.fstat(descriptor)).st_dev), b"%d" % status.st_ino
        if devices in self._same_devices and inode == line.inode:
            return True
        with mmap.mmap(descriptor, 1, access=mmap.ACCESS_READ) as again:
            if is_same := _file_of(_line_of(again)) == _file_of(line):
                self._same_devices.add(devices)
        return is_same


def _outwait_its_tick(status: os.stat_result) -> None:
    tick_s = _CLOCK_TICK_S + status.st_ctime.is_integer()  # Lustre keeps whole seconds.
    time.sleep(min(max(status.st_ctime + tick_s - time.time(), 0), tick_s))


def version_in_its_file(array: Array, whole: mmap.mmap) -> bytes:
    """Its path, its place and times that any later write will move. Empty if only its bytes can tell."""
    with contextlib.suppress(OSError, ValueError):
        path, address = place_in_its_file(whole)
        with opened(path) as descriptor:
            if not is_in_memory(status := os.fstat(descriptor)):
                _outwait_its_tick(status)
                watch_writes(descriptor, whole)
                return os.fsencode(f"{os.fsdecode(path)} {times_of(status)} {extent_of(array)[2] - address}")
    return b""


def watch_writes(descriptor: int, whole: mmap.mmap) -> Callable[[], bool]:
    """From now on a write through any map of the file moves its times, or else makes the function give True.

    Linux moves them only at the first write to a clean page.
    """
    if not is_in_memory(os.fstat(descriptor)):
        with contextlib.suppress(OSError):  # A read-only file system may have nothing to sync with.
            os.fsync(descriptor)
        return lambda: False

    def digest() -> bytes:
        return blake3(np.frombuffer(whole, np.uint8).data, max_threads=blake3.AUTO).digest()

    before = digest()
    return lambda: digest() != before


class MustSendMap(Question[bool | str], frozen=True):
    address: int
    stamp: str
    """The one that the file lacks. An answer from before it came to lack that would be of no use."""
    token: str = field(default_factory=new_token)

    def sharing(self, dumps: Callable[[Any], bytes]) -> Joins:
        """The caller asks all nodes for each answer, and a node's workers all miss the file at once."""
        return Joins(dumps(MustSendMap(self.address, self.stamp, "")), b"", _TOGETHER_S)


class MapContent(BulkQuestion[Payload], frozen=True):
    address: int


class TakesAnyStamp(Question[bool], frozen=True):
    """Only a repair may."""


def map_again(path: bytes, stamp: str, offset: int, nbytes: int, address: int) -> Any:
    """In a worker. A node that joined later may lack the file, and sits out for its `OSError` while another has it."""
    try:
        with opened(path) as descriptor:
            if stamp and stamp_of(os.fstat(descriptor)) != stamp:
                raise OSError(f"{os.fsdecode(path)} has changed, or is not the file of the caller's memory map")
            return mmap.mmap(descriptor, nbytes, access=mmap.ACCESS_READ, offset=offset)
    except OSError:
        if (answer := receive("ask", MustSendMap(address, stamp))) in (False, stamp):
            if not (stamp and receive("ask", TakesAnyStamp())):
                raise
            answer = ""
    if answer is not True:  # The caller has found the same bytes under a new stamp.
        return map_again(path, answer, offset, nbytes, address)
    return receive("ask", MapContent(address))[1][0].toreadonly()


def place_in_its_file(whole: mmap.mmap) -> tuple[bytes, int]:
    """The file's path, and the address at which its first byte would be mapped."""
    line = _line_of(whole)
    return os.fsencode(line.path), _address(whole) - line.offset


def _address(whole: Any) -> int:
    return extent_of(np.frombuffer(whole, np.uint8))[0]


def _line_of(whole: mmap.mmap) -> MemoryMap:
    """Reading the table costs time for every map. So the last one serves, if its line is shown to be this map's."""
    global _last_lines
    if (line := _last_lines.get(address := _address(whole))) and _is_still(line, whole):
        return line
    lines = [each for each in memory_maps(only_shared=True) if not each.is_writable]
    _last_lines = {each.addresses.start: each for each in lines}
    if line := next((each for each in lines if address in each.addresses), None):
        return line
    raise ValueError("a private map need not hold what its file does")


def _is_still(line: MemoryMap, whole: mmap.mmap) -> bool:
    """Another map may have got its addresses. Only `repr` tells how one was made."""
    with contextlib.suppress(OSError):
        is_alike = "ACCESS_READ" in (text := repr(whole)) and text.endswith(f"offset={line.offset}>")
        path = os.readlink(f"/proc/self/map_files/{line.addresses.start:x}-{line.addresses.stop:x}")
        return is_alike and path == line.path and str(os.stat(path).st_ino).encode() == line.inode
    return False


def _file_of(line: MemoryMap) -> tuple[bytes, bytes]:
    return line.device, line.inode


def _is_also_writable(line: MemoryMap) -> bool:
    return any(each.is_writable and _file_of(each) == _file_of(line) for each in memory_maps(only_shared=True))
