"""In a tracer: what a set-up writes over the data of files that were there before it. A repeat is kept from that.

No time and no sample decides. A repeat's write is left out if the file has those bytes, and fails if it has others.
Its maps are private while it runs, and their pages are compared with the file as they go.
"""

import contextlib
import ctypes
import mmap
import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from treefold._guards.tracing.damage import CHANNEL, WRITES, descriptor_in, place_of_a_write
from treefold._guards.tracing.opened_to_write import HDF5_SIGNATURE
from treefold._guards.tracing.system_calls import Architecture, bytes_at, ptrace
from treefold._system.memory_maps import MemoryMap, memory_maps

JOURNALS = ("-journal", "-wal")
"""SQLite writes one to change a database. It empties and removes them under its locks."""
_PIECE_BYTES, _SUPERBLOCK_BYTES, _KEEP_SIZE = 1 << 20, 100, 1
_FIXED, _NO_RESERVE = 0x10, 0x4000
_LSEEK = (8, 62)
"""By `Architecture.column`."""
_SET_REGISTERS, _ARM_SYSTEM_CALL = 0x4205, 0x404


class InPlace:
    def __init__(self, worker: int, is_output: Callable[[str], bool], *, is_a_repeat: bool) -> None:
        self._worker, self._is_output, self._is_a_repeat = worker, is_output, is_a_repeat
        self.overwritten = ""
        """The first file that it has overwritten, or was kept from."""
        self.opened: set[str] = set()
        """The outputs that it has opened for updating."""
        self.may_write = False
        """Whether it has had any open or mapped so."""
        self._maps: list[MemoryMap] = []
        """Those to look at as they go. A repeat's are private."""
        self._users_copies: set[int] = set()
        """Where the maps of those files begin that were meant to be private."""
        self._change: dict[int, int] = {}
        self._outcome: Callable[[int], int] = int
        """These two are for `divert`. The first is by the call's number, and then its arguments."""

    def note_open(self, path: str, flags: int, *, is_new: bool = True) -> None:
        only_adds = flags & os.O_APPEND and not flags & os.O_RDWR
        if flags & os.O_ACCMODE and not (only_adds or flags & os.O_TRUNC) and self._has_data(path):
            self.may_write = True
            self.opened.update([path] * is_new)

    def take_over(self) -> list[MemoryMap]:
        """What the worker has open already. Gives the maps that it is to make private."""
        for descriptor in os.listdir(f"/proc/{self._worker}/fd"):
            with contextlib.suppress(OSError):
                if self._has_data(path := os.readlink(f"/proc/{self._worker}/fd/{descriptor}")):
                    with open(f"/proc/{self._worker}/fdinfo/{descriptor}") as file:
                        self.note_open(path, int(file.read().split()[3], 8), is_new=False)
        maps = memory_maps(process=self._worker, only_shared=True)
        maps = [each for each in maps if each.is_writable and self._has_data(each.path, is_mapped=True)]
        self.may_write |= bool(maps)
        if not (self._is_a_repeat and maps):
            return []
        self._add(maps)
        return maps

    def refuses(self, thread: int, call: str, arguments: Sequence[int], path: str) -> bool:
        """For a call that would change that file."""
        if call == "mmap":
            return self._has_data(path, is_mapped=True) and self._refuses_a_map(thread, arguments, path)
        if path.endswith(JOURNALS) and self._has_data(database := path.rpartition("-")[0]):
            return call in WRITES and self._overwrites(database)
        if not self._has_data(path) or os.path.exists(f"{path}-wal"):  # SQLite only copies from that log.
            return False
        if call == "fallocate":
            return bool(arguments[1] & ~_KEEP_SIZE) and self._overwrites(path)
        start = place_of_a_write(thread, descriptor_in(call, arguments), call, arguments)
        if start >= os.path.getsize(path):
            return False
        if call not in ("write", "pwrite"):
            return self._overwrites(path)
        descriptor, address, nbytes = arguments[:3]
        if nbytes <= _SUPERBLOCK_BYTES and bytes_at(thread, address, nbytes).startswith(HDF5_SIGNATURE):
            # It says whether the file is open, and a refused run could never take that back.
            if not (self._is_a_repeat and path in self.opened):
                return False
        elif not self._is_a_repeat or _differs(thread, address, nbytes, path, start):
            return self._overwrites(path)
        # An item may write there before this call would.
        self._change = {3: 0} if call == "pwrite" else {0: -1, 1: descriptor, 2: nbytes, 3: os.SEEK_CUR}
        self._outcome = lambda result: result if result < 0 else nbytes
        return False

    def forget_the_last_call(self) -> None:
        self._change = {}

    def divert(self, thread: int, machine: Architecture, registers: Any) -> Callable[[int], None] | None:
        """Changes the call that `refuses` has just let pass. It gives what follows, once the thread has returned."""
        change, outcome, self._change = self._change, self._outcome, {}
        if not change:
            return None
        if 0 in change:
            change[0] = _LSEEK[machine.column]
            if machine.column:  # Arm keeps the number apart from the registers.
                number = ctypes.c_int(change[0])
                vector = (ctypes.c_size_t * 2)(ctypes.addressof(number), ctypes.sizeof(number))
                ptrace(_SET_REGISTERS, thread, ctypes.addressof(vector), _ARM_SYSTEM_CALL)
        before = {machine.registers[at]: registers[machine.registers[at]] for at in change}
        for at, value in change.items():
            registers[machine.registers[at]] = value

        def returned(_: int) -> None:
            result = outcome(ctypes.c_long(registers[machine.result]).value)
            for register, value in before.items():
                registers[register] = value
            registers[machine.result] = result

        return returned

    def before_unmapping(self, thread: int, start: int, nbytes: int) -> None:
        going = [each for each in self._maps if start < each.addresses.stop and each.addresses.start < start + nbytes]
        if going and self._is_the_workers(thread):
            self._look_at(going)
        self._users_copies.discard(start)

    def end(self, threads: Iterable[int]) -> list[MemoryMap]:
        """Gives the maps that the worker is to share again. Those of a fork among the `threads` cannot be."""
        if not self._maps:
            return []
        maps = self._private_maps(self._worker) if self._is_a_repeat else self._maps
        self._look_at(maps)
        for thread in threads if self._is_a_repeat else ():
            with contextlib.suppress(OSError):
                for each in () if self._is_the_workers(thread) else self._private_maps(thread):
                    self._overwrites(each.path)
        return maps if self._is_a_repeat else []

    def _has_data(self, path: str, *, is_mapped: bool = False) -> bool:
        if not path.startswith("/") or (is_mapped and CHANNEL.match(path)):  # A private one would hang.
            return False
        return os.path.isfile(path) and self._is_output(path) and os.path.getsize(path) > 0

    def _overwrites(self, path: str) -> bool:
        self.overwritten, self.may_write = self.overwritten or path, True
        return self._is_a_repeat

    def _is_the_workers(self, thread: int) -> bool:
        return os.path.exists(f"/proc/{self._worker}/task/{thread}")

    def _refuses_a_map(self, thread: int, arguments: Sequence[int], path: str) -> bool:
        """Nothing could share a program's map again."""
        if not self._is_the_workers(thread):
            return self._overwrites(path)

        def mapped(address: int) -> int:
            self._add([each for each in memory_maps(process=thread) if address in each.addresses])
            return address

        flags = arguments[3] & ~mmap.MAP_SHARED | mmap.MAP_PRIVATE | _NO_RESERVE
        self._change, self._outcome = {4: flags if self._is_a_repeat else arguments[3]}, mapped
        return False

    def note_a_private_map(self, arguments: Sequence[int]) -> None:
        def mapped(address: int) -> int:
            self._users_copies.add(address)
            return address

        is_the_users = self._maps and not arguments[3] & _FIXED  # The worker makes those of `take_over` so.
        self._change, self._outcome = {4: arguments[3]} if is_the_users else {}, mapped

    def _add(self, maps: list[MemoryMap]) -> None:
        known, starts = {each.inode for each in self._maps}, {each.addresses.start for each in maps}
        self._maps += maps
        others = self._private_maps(self._worker)
        self._users_copies |= {each.addresses.start for each in others if each.inode not in known}
        self._users_copies -= starts

    def _private_maps(self, process: int) -> list[MemoryMap]:
        """They are known by their files, since they can be moved and those renamed."""
        files = {(each.device, each.inode) for each in self._maps}
        maps = {*memory_maps(process=process)} - {*memory_maps(process=process, only_shared=True)}
        maps = {each for each in maps if (each.device, each.inode) in files and each.is_writable}
        return [each for each in maps if each.addresses.start not in self._users_copies and os.path.exists(each.path)]

    def _look_at(self, maps: list[MemoryMap]) -> None:
        if self.overwritten or not maps:
            return
        with open(f"/proc/{self._worker}/smaps") as file:
            text = file.read()
        counts = "Anonymous|Swap" if self._is_a_repeat else r"\w+_Dirty"
        for each in maps:
            entry = re.search(rf"^0*{each.addresses.start:x}-.*?^VmFlags", text, re.MULTILINE | re.DOTALL)
            if entry and each.path in entry[0] and re.search(rf"^({counts}): +[1-9]", entry[0], re.MULTILINE):
                runs = _copied_pages(self._worker, each.addresses)
                start = each.offset - each.addresses.start
                differs = (_differs(self._worker, at, n, each.path, start + at, is_padded=True) for at, n in runs)
                if not self._is_a_repeat or any(differs):
                    self._overwrites(each.path)


def _copied_pages(process: int, addresses: range) -> Iterator[tuple[int, int]]:
    """The address and the length of each run of those that it has written to."""
    size, step = mmap.PAGESIZE, mmap.PAGESIZE << 16
    with open(f"/proc/{process}/pagemap", "rb", buffering=0) as pagemap:
        for start in addresses[::step]:
            count = min(step, addresses.stop - start) // size
            flags = os.pread(pagemap.fileno(), count * 8, start // size * 8)[7::8]
            # The highest bits say: present, swapped, and of a file.
            for run in re.finditer(rb"[\x40-\x5f\x80-\x9f]+", flags):
                yield start + run.start() * size, len(run[0]) * size


def _differs(thread: int, address: int, nbytes: int, path: str, start: int, *, is_padded: bool = False) -> bool:
    """Whether that memory is unlike the file. A map's last page goes on past its end."""
    with open(path, "rb", buffering=0) as file:
        for at in range(0, nbytes, _PIECE_BYTES):
            ours = bytes_at(thread, address + at, min(_PIECE_BYTES, nbytes - at))
            theirs = os.pread(file.fileno(), len(ours), start + at)
            if not (ours.startswith(theirs) if is_padded else ours == theirs):
                return True
    return False
