"""In a tracer: follows the programs that `fn` starts, and notes what they really execute and load.

They have no filter, and stop only as they fork, execute, exit, get a signal or are about to unload a library.
"""

import contextlib
import os
import pickle
import re
import signal
import stat
import struct
from typing import Any, NamedTuple

from treefold._guards.tracing import unloading
from treefold._guards.tracing.interruptions import block
from treefold._guards.tracing.program_files import ProgramFile, as_a_script, as_it_was, examine, examine_with_links
from treefold._guards.tracing.system_calls import Architecture, bytes_at, ptrace, text_at
from treefold._system.signals import BATCH_WARNINGS

_SYSTEMS = re.compile(r"/(usr/(?!local/)|s?bin/|lib(64)?/)")
_C_LIBRARY = re.compile(r"/gconv/|/(ld|ld-linux\S*|libnss_\w+|lib(c|m|dl|rt|util|pthread|resolv))(-[\d.]+)?\.so[.\d]*$")
"""A node's kind covers its arithmetic."""
_MAPPED_CODE = re.compile(rb"^\S+ ..x. \S+ \S+ (\d+) +(/.*?)( \(deleted\))?$", re.MULTILINE)
_AT_EXECFN, _POKE, _WORD = 31, 4, struct.Struct("Q")
_STACK_POINTER, _PROGRAM_COUNTER = (19, 31), (16, 32)
_EXECUTE = 0x90050F0000003BB8, 0xD4000001AA0303E0
"""By `Architecture.column`: `mov $59, %eax; syscall`, and `mov x0, x3; svc 0`."""
_ARMS_EXECVE, _PAGE_BYTES = 221, 4096
_BASHS_SCRIPT = 255
"""The descriptor through which it reads one."""
_WARNINGS = sum(1 << each - 1 for each in BATCH_WARNINGS)


class Origin(NamedTuple):
    is_a_librarys: bool
    outlives_batch_warnings: bool


UNSEEN = Origin(is_a_librarys=True, outlives_batch_warnings=False)
"""That of a program which compiled code or a fork has started."""


class Used(NamedTuple):
    program: str
    library: str
    """It is empty for the program itself."""
    file: ProgramFile
    is_a_librarys: bool
    rank: int = 0
    """Among the versions of that library which the program has loaded together."""


def without_version(library: str) -> str:
    return re.sub(r"(?<=\.so)[.\d]+$", "", library)


def is_the_systems(path: str) -> bool:
    return bool(_SYSTEMS.match(path))


class FollowedPrograms:
    def __init__(self, machine: Architecture) -> None:
        self._machine = machine
        self.starting: dict[int, Origin] = {}
        """The worker's threads whose next child is to be followed."""
        self.followed: dict[int, Origin] = {}
        self._running: dict[int, set[str]] = {}
        """Each one's path, with and without links. An item may have linked it into a folder of its own."""
        self.used: dict[Used, None] = {}
        self.forks: set[int] = set()
        """Those that still run the worker's own code."""
        self._traps: dict[int, int] = {}
        """See `unloading`."""

    def born(self, parent: int, child: int, *, follows_all: bool) -> None:
        if origin := self.starting.pop(parent, None) or self.followed.get(parent):
            self.followed[child] = origin
            self.forks.update([child] * (parent in self.forks))
            self._traps[child] = self._traps.get(parent, 0)
        elif follows_all and not os.path.exists(f"/proc/{parent}/task/{child}"):
            self.followed[child] = UNSEEN
            self.forks.add(child)

    def adopt(self, process: int) -> bool:
        """One that is running already. Gives whether it may be followed."""
        self.followed[process] = UNSEEN
        self.executed(process, process, None, can_be_let_go=False)
        return process in self.followed

    def executed(self, former: int, process: int, registers: Any, *, can_be_let_go: bool) -> None:
        """`former` was the id of the thread that made the call."""
        if not (origin := self.followed.pop(former, None)):
            return
        self.forget(process)
        with contextlib.suppress(OSError, LookupError, struct.error):
            if _gives_rights(binary := f"/proc/{process}/exe"):
                if can_be_let_go and not _has_other_rights(process):
                    self._execute_again(process, registers)
            elif _has_our_paths(process):
                self._running[process] = {path := _executed_path(process), os.path.realpath(path)}
                if not (examine(binary).minds_a_tracer or b"san.so" in _variable(process, b"LD_PRELOAD")):
                    self.followed[process] = origin
                    if registers and examine(binary).may_unload:
                        self._traps[process] = unloading.set_a_trap(process)
                for each in self._running[process]:
                    self.used[Used(each, "", examine_with_links(each), origin.is_a_librarys)] = None
                if os.path.samefile(binary, "/bin/sh"):  # as `execvp` starts it
                    self._note_a_script(process, _read(process, "cmdline").split(b"\0")[1], origin)
        if process not in self.followed:
            self.forget(process)
            if origin.outlives_batch_warnings:
                block(process, _WARNINGS)

    def note_libraries(self, process: int) -> None:
        """The system's own tools may have any of the system's."""
        with contextlib.suppress(OSError, KeyError):
            if os.readlink(f"/proc/{process}/exe").endswith("/bash"):
                script = os.readlink(b"/proc/%d/fd/%d" % (process, _BASHS_SCRIPT))
                self._note_a_script(process, script, self.followed[process])
        if not (programs := self._running.get(process)):
            return
        with contextlib.suppress(OSError):
            binary = os.readlink(f"/proc/{process}/exe").removesuffix(" (deleted)")
            maps, versions = _read(process, "maps"), dict[str, set[str]]()
            for inode, name, is_gone in sorted(_MAPPED_CODE.findall(maps), key=lambda each: each[1]):
                path = os.fsdecode(name)
                is_spared = _C_LIBRARY.search(path) or (is_the_systems(path) and is_the_systems(binary))
                if path != binary and not is_spared and os.path.isfile(path):
                    file = as_it_was(path, int(inode), _first_page(process, maps, inode)) if is_gone else examine(path)
                    (loaded := versions.setdefault(without_version(path), set())).add(path)
                    rank = len(loaded) - 1
                    for program in programs:
                        self.used[Used(program, path, file, self.followed[process].is_a_librarys, rank)] = None

    def _note_a_script(self, process: int, name: bytes, origin: Origin) -> None:
        """The kernel executes none that has no "#!" line, and a shell then reads it."""
        path = os.path.normpath(os.path.join(os.readlink(f"/proc/{process}/cwd"), os.fsdecode(name)))
        if os.path.isfile(path) and os.access(path, os.X_OK):
            self.used[Used(path, "", as_a_script(path), origin.is_a_librarys)] = None

    def withholds(self, thread: int, number: int) -> bool:
        """Whether the signal is not for the program."""
        if number == signal.SIGTRAP and (trap := self._traps.get(thread)) and unloading.is_at(thread, trap):
            for process in (each for each in self._running if os.path.exists(f"/proc/{each}/task/{thread}")):
                self.note_libraries(process)
            return True
        return number in BATCH_WARNINGS and bool(self.withheld(thread) >> number - 1 & 1)

    def withheld(self, thread: int) -> int:
        """The mask of a batch system's warnings that would end the program."""
        if (origin := self.followed.get(thread)) and origin.outlives_batch_warnings:
            with contextlib.suppress(OSError):
                return _WARNINGS & ~int(_read(thread, "status").partition(b"SigCgt:")[2].split()[0], 16)
        return 0

    def take(self, most_bytes: int, is_first: bool) -> list[Used]:
        """Some at a time. A program that serves many items is still running."""
        for process in self._running if is_first else ():
            self.note_libraries(process)
        batch = []
        while self.used and most_bytes > 0:
            batch.append(self.used.popitem()[0])
            most_bytes -= len(pickle.dumps(batch[-1]))
        return batch

    def forget(self, thread: int) -> None:
        self.starting.pop(thread, None)
        self.followed.pop(thread, None)
        self._running.pop(thread, None)
        self.forks.discard(thread)
        self._traps.pop(thread, None)

    def _execute_again(self, process: int, registers: Any) -> None:
        """The kernel has denied it its rights for being traced. Once it is let go, it begins with the same call."""
        column = self._machine.column
        stack, path = registers[_STACK_POINTER[column]], _address_of_its_path(process)
        (count,), (first_word,) = _WORD.iter_unpack(bytes_at(process, stack, 2 * _WORD.size))
        if not os.path.samefile(f"/proc/{process}/root{_executed_path(process)}", f"/proc/{process}/exe"):
            path = first_word  # It is a script, and the words are already those of its interpreter.
        if not ptrace(_POKE, process, _EXECUTE[column], registers[_PROGRAM_COUNTER[column]]):
            values = _ARMS_EXECVE, path, stack + _WORD.size, stack + _WORD.size * (count + 2), path
            for register, value in [*zip(self._machine.registers, values, strict=False)][not column :]:
                registers[register] = value


def _gives_rights(path: str) -> bool:
    with contextlib.suppress(OSError):
        return bool(os.stat(path).st_mode & (stat.S_ISUID | stat.S_ISGID) or os.getxattr(path, "security.capability"))
    return False


def _has_other_rights(process: int) -> bool:
    """It gets them under a tracer that is privileged."""
    ours, its = (re.findall(rb"\n(?:Uid|Gid|CapPrm):.*", _read(each, "status")) for each in (os.getpid(), process))
    return ours != its


def _has_our_paths(process: int) -> bool:
    """In a container, the same ones name other files."""
    return all(os.path.samefile(f"/proc/{process}/{each}", f"/proc/self/{each}") for each in ("root", "ns/mnt"))


def _executed_path(process: int) -> str:
    """A script's own, and not its interpreter's. Links stay in it, since on another node they may lead elsewhere."""
    path = text_at(process, _address_of_its_path(process))
    if not path.startswith(b"/"):
        folder = os.readlink(working := b"/proc/%d/cwd" % process)
        with contextlib.suppress(OSError):
            folder = named if os.path.samefile(named := _variable(process, b"PWD"), working) else folder
        path = os.path.join(folder, path)
    if path.startswith((b"/proc/", b"/dev/fd/")):
        return os.readlink(f"/proc/{process}/exe")
    return os.fsdecode(os.path.realpath(path) if b"/../" in path else os.path.normpath(path))


def _first_page(process: int, maps: bytes, inode: bytes) -> bytes:
    """Of a file that it has mapped."""
    if found := re.search(rb"^(\w+)-\w+ r... 0+ \S+ %s " % inode, maps, re.MULTILINE):
        with contextlib.suppress(OSError):
            return bytes_at(process, int(found[1], 16), _PAGE_BYTES)
    return b""


def _address_of_its_path(process: int) -> int:
    return int(dict(struct.iter_unpack("QQ", _read(process, "auxv")))[_AT_EXECFN])


def _variable(process: int, name: bytes) -> bytes:
    return (b"\0" + _read(process, "environ")).partition(b"\0%s=" % name)[2].partition(b"\0")[0]


def _read(process: int, name: str) -> bytes:
    with open(f"/proc/{process}/{name}", "rb") as file:
        return file.read()
