"""Linux's system calls as a tracer sees them: their numbers, and what their arguments name."""

import ctypes
import errno
import mmap
import os
import re
import struct
import sys
from collections.abc import Sequence
from typing import NamedTuple


class Architecture(NamedTuple):
    column: int
    """In the tables of calls."""
    audit_code: int
    seccomp: int
    register_count: int
    registers: tuple[int, ...]
    """Those of the call's number, and of its arguments."""
    result: int
    at_entry: tuple[int, int]
    """A register, and its value when a thread has stopped on its way into a call."""


MACHINES = {
    "x86_64": Architecture(0, 0xC000003E, 317, 27, (15, 14, 13, 12, 7, 9, 8), 10, (10, -errno.ENOSYS % (1 << 64))),
    "aarch64": Architecture(1, 0xC00000B7, 277, 34, (8, 0, 1, 2, 3, 4, 5), 0, (7, 0)),
}
_Steps = list[tuple[int, int, int, int]]
_Table = dict[str, tuple[int | None, int | None]]
_NAME_FILES: _Table = {
    "open": (2, None),
    "creat": (85, None),
    "openat": (257, 56),
    "openat2": (437, 437),
    "stat": (4, None),
    "lstat": (6, None),
    "access": (21, None),
    "readlink": (89, None),
    "chdir": (80, 49),
    "newfstatat": (262, 79),
    "statx": (332, 291),
    "faccessat": (269, 48),
    "faccessat2": (439, 439),
    "readlinkat": (267, 78),
    "execve": (59, 221),
    "execveat": (322, 281),
    "link": (86, None),
    "linkat": (265, 37),
    "symlink": (88, None),
    "symlinkat": (266, 36),
    "getdents": (78, None),
    "getdents64": (217, 61),
    "mmap": (9, 222),
    "truncate": (76, 45),
    "unlink": (87, None),
    "rmdir": (84, None),
    "unlinkat": (263, 35),
    "mkdir": (83, None),
    "mkdirat": (258, 34),
    "rename": (82, None),
    "renameat": (264, 38),
    "renameat2": (316, 276),
    "io_uring_setup": (425, 425),
    "chroot": (161, 51),
    "pivot_root": (155, 41),
    "setns": (308, 268),
}
_WRITE: _Table = {
    "write": (1, 64),
    "writev": (20, 66),
    "pwrite": (18, 68),
    "pwritev": (296, 70),
    "pwritev2": (328, 287),
    "sendfile": (40, 71),
    "splice": (275, 76),
    "copy_file_range": (326, 285),
    "ftruncate": (77, 46),
    "fallocate": (285, 47),
}
_NAME_PEERS: _Table = {"connect": (42, 203), "sendto": (44, 206)}
_CLOSE: _Table = {"close": (3, 57)}
_LOCK: _Table = {"fcntl": (72, 25), "flock": (73, 32)}
_REACH_OTHERS: _Table = {
    "kill": (62, 129),
    "pidfd_send_signal": (424, 424),
    "chmod": (90, None),
    "fchmodat": (268, 53),
    "chown": (92, None),
    "fchownat": (260, 54),
    "utimensat": (280, 88),
    "shmctl": (31, 195),
    "semctl": (66, 191),
    "umount2": (166, 39),
}
CHANGE_MODES: _Table = {name: _REACH_OTHERS[name] for name in ("chmod", "fchmodat")} | {"fchmodat2": (452, 452)}
_UNMAP: _Table = {"munmap": (11, 215)}
_UNIX, _INTERNET, _LONGEST_ADDRESS_BYTES = 1, (2, 10), 110
"""The families of IPv4 and IPv6."""
SHIELDED: _Table = {"recvmsg": (47, 212), "recvmmsg": (299, 243), "sendmmsg": (307, 269), "splice": _WRITE["splice"]}
"""A tracer could not go on with these once a signal had cut them short."""
_AT_EMPTY_PATH, WAIT_FOR_ALL = 0x1000, 0x100
_PASSES_WITH = {"newfstatat": (3, _AT_EMPTY_PATH), "statx": (2, _AT_EMPTY_PATH), "mmap": (3, 0x20)}
"""An argument, and the flag in it with which the call is `fstat`, or maps plain memory."""
_TRY_A_LOCK = 6
LOCKING = {_TRY_A_LOCK: True, 7: False, 37: True, 38: False}
"""`fcntl`'s commands to lock, for a process and for an open file. With whether each only tries."""

PR_SET_NO_NEW_PRIVS, _SET_FILTER, _ALL_THREADS = 38, 1, 1
_KEEP_SPECULATING = 4  # Before Linux 5.16, a filter would otherwise slow all arithmetic.
FILTER_ALL_THREADS = _SET_FILTER, _ALL_THREADS | _KEEP_SPECULATING
_LONGEST_PATH, _WORKING_FOLDER = 4096, -100

_libc = ctypes.CDLL(None, use_errno=True)
_long = ctypes.c_long


def names_of_calls(machine: Architecture) -> dict[int, str]:
    return _numbers(machine, _NAME_FILES | _NAME_PEERS | _WRITE | _CLOSE | _LOCK | _UNMAP | SHIELDED | CHANGE_MODES)


def _numbers(machine: Architecture, table: _Table) -> dict[int, str]:
    return {number: name for name, numbers in table.items() if (number := numbers[machine.column]) is not None}


def install_filter(machine: Architecture) -> None:
    """Every thread, and all that they start, will stop for its tracer at each call that names a file or a peer."""
    _install(machine, _stopping_at(machine, _numbers(machine, _NAME_FILES | _NAME_PEERS | SHIELDED), {}))


def narrow_filter(machine: Architecture, starts: tuple[str, ...]) -> bytes:
    """It stops at the calls whose names start so."""
    calls = names_of_calls(machine).items()
    picked = {number: name for number, name in calls if name.startswith(starts) or name in SHIELDED}
    return _code_of(_stopping_at(machine, picked, {}))


def _stopping_at(machine: Architecture, calls: dict[int, str], only_if: dict[str, tuple[int, int, int]]) -> _Steps:
    """A condition has an argument, a comparison and a value."""
    load, equals, has_bits, give, allow, trace = 0x20, 0x15, 0x45, 0x06, 0x7FFF0000, 0x7FF00000
    steps = [(load, 0, 0, 4), (equals, 1, 0, machine.audit_code), (give, 0, 0, allow), (load, 0, 0, 0)]
    for number, name in calls.items():
        then = [(give, 0, 0, trace)]
        if name in _PASSES_WITH:
            argument, flag = _PASSES_WITH[name]
            then = [(load, 0, 0, 16 + 8 * argument), (has_bits, 0, 1, flag), (give, 0, 0, allow), *then]
        elif name in only_if:
            argument, compare, value = only_if[name]
            then = [(load, 0, 0, 16 + 8 * argument), (compare, 1, 0, value), (give, 0, 0, allow), *then]
        elif name == "sendto":  # With no address it is `send`.
            then = [(load, 0, 0, 16 + 8 * 5), (equals, 0, 1, 0), (give, 0, 0, allow), *then]
        elif name == "recvmsg":
            then = [(load, 0, 0, 16 + 8 * 2), (has_bits, 1, 0, WAIT_FOR_ALL), (give, 0, 0, allow), *then]
        steps += [(equals, 0, len(then), number), *then]
    return [*steps, (give, 0, 0, allow)]


def stop_at_closes() -> None:
    """And at `ftruncate` and the calls that may take a lock, beside those of `install_filter`."""
    machine, is_at_least = MACHINES[os.uname().machine], 0x35
    calls = _numbers(machine, _CLOSE | _LOCK | _those_of(_WRITE, "ftruncate"))
    _install(machine, _stopping_at(machine, calls, {"fcntl": (1, is_at_least, _TRY_A_LOCK)}))


def stop_at_writes() -> None:
    """At all that can append to a file."""
    machine = MACHINES[os.uname().machine]
    _install(machine, _stopping_at(machine, _numbers(machine, _those_of(_WRITE, "write", "pwrite")), {}))


def stop_at_changes_of_modes() -> None:
    machine = MACHINES[os.uname().machine]
    _install(machine, _stopping_at(machine, _numbers(machine, CHANGE_MODES), {}))


def forbid_removals() -> None:
    """From now on this process can remove or rename no file. It takes no tracer."""
    _skip(_those_of(_NAME_FILES, "unlink", "rmdir", "rename", "truncate"), errno.EACCES)


def cut_off() -> None:
    """From now on it reaches no server. Its signals, removals and changes to folders and modes only seem to succeed."""
    _skip(_NAME_PEERS | {"sendmsg": (46, 211)}, errno.EACCES)
    _skip(_those_of(_NAME_FILES, "unlink", "rmdir", "mkdir", "symlink") | _REACH_OTHERS, 0)


def _those_of(table: _Table, *starts: str) -> _Table:
    return {name: numbers for name, numbers in table.items() if name.startswith(starts)}


def _skip(calls: _Table, error: int) -> None:
    machine, load, equals, give, allow, fail = MACHINES[os.uname().machine], 0x20, 0x15, 0x06, 0x7FFF0000, 0x50000
    steps = [(load, 0, 0, 0)]
    for number in _numbers(machine, calls):
        steps += [(equals, 0, 1, number), (give, 0, 0, fail | error)]
    _install(machine, [*steps, (give, 0, 0, allow)])


def _code_of(steps: _Steps) -> bytes:
    return b"".join(struct.pack("HBBI", *each) for each in steps)


def _install(machine: Architecture, steps: _Steps) -> None:
    code = ctypes.create_string_buffer(_code_of(steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    _libc.prctl(PR_SET_NO_NEW_PRIVS, _long(1), _long(0), _long(0), _long(0))
    if _libc.syscall(_long(machine.seccomp), *map(_long, FILTER_ALL_THREADS), program):
        raise OSError(ctypes.get_errno(), f"seccomp: {os.strerror(ctypes.get_errno())}")


def ptrace(request: int, thread: int, data: int, address: int = 0) -> int:
    return int(_libc.ptrace(_long(request), _long(thread), _long(address), _long(data)))


def text_at(thread: int, address: int) -> bytes:
    return bytes_at(thread, address, _LONGEST_PATH).partition(b"\0")[0]


def bytes_at(thread: int, address: int, nbytes: int) -> bytes:
    """Fewer where the next page is not mapped, and none at a bad address."""
    buffer, first = ctypes.create_string_buffer(nbytes), min(-address % mmap.PAGESIZE or nbytes, nbytes)
    local = struct.pack("QQ", ctypes.addressof(buffer), nbytes)
    remote = struct.pack("QQQQ", address, first, (address + first) % (1 << 64), nbytes - first)
    count = _libc.process_vm_readv(thread, local, _long(1), remote, _long(2), _long(0))
    if count < 0 and (code := ctypes.get_errno()) not in (errno.EFAULT, errno.ESRCH):
        raise OSError(code, f"process_vm_readv: {os.strerror(code)}")
    return buffer.raw[: max(count, 0)]


def put_bytes(thread: int, address: int, data: bytes) -> None:
    buffer = ctypes.create_string_buffer(data)
    local, remote = (struct.pack("QQ", each, len(data)) for each in (ctypes.addressof(buffer), address))
    _libc.process_vm_writev(thread, local, _long(1), remote, _long(1), _long(0))


def width_of_a_path(call: str) -> int:
    """How many arguments it takes: an address, after a folder's descriptor if the call has one."""
    return 1 + (call.endswith(("at", "at2", "statx")) and call not in ("stat", "lstat", "creat"))


def path_in(thread: int, arguments: Sequence[int]) -> str:
    """Links and ".." stay in it."""
    name = os.fsdecode(text_at(thread, arguments[-1]))
    if name.startswith("/") or not name:
        return re.sub(r"^/(proc/(thread-)?self|dev(?=/fd))/", f"/proc/{thread}/", name)
    folder = path_of(thread, arguments[0] if len(arguments) > 1 else _WORKING_FOLDER)
    return folder and f"{folder.rstrip('/')}/{name.removeprefix('./')}"


def path_of(thread: int, descriptor: int) -> str:
    descriptor = ctypes.c_int(descriptor).value
    try:
        return os.readlink(f"/proc/{thread}/" + ("cwd" if descriptor == _WORKING_FOLDER else f"fd/{descriptor}"))
    except (FileNotFoundError, ProcessLookupError):  # The call will fail too.
        return ""


def peer_of(thread: int, call: str, arguments: Sequence[int]) -> str:
    """An internet port, or a Unix socket's path or "@" and its abstract name. It is empty for any other kind."""
    at = 1 if call == "connect" else 4
    address = bytes_at(thread, arguments[at], min(ctypes.c_uint(arguments[at + 1]).value, _LONGEST_ADDRESS_BYTES))
    family, name = int.from_bytes(address[:2], sys.byteorder), address[2:]
    if family in _INTERNET and (port := int.from_bytes(name[:2], "big")):
        return f"port {port}"
    if family != _UNIX or not name:
        return ""
    path = os.fsdecode(name.lstrip(b"\0").partition(b"\0")[0])
    if not name[0]:
        return f"@{path}"
    return os.path.realpath(os.path.join("/proc/self/cwd", path).replace("/proc/self/", f"/proc/{thread}/", 1))


def flags_of_an_open(thread: int, call: str, arguments: Sequence[int]) -> int:
    if call == "creat":
        return os.O_WRONLY | os.O_CREAT | os.O_TRUNC
    flags = arguments[width_of_a_path(call)]
    return int.from_bytes(bytes_at(thread, flags, 8), sys.byteorder) if call == "openat2" else flags
