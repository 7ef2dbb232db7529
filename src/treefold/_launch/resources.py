"""The cores and memory that this process may use, which in a container or a batch job is less than the host has."""

import math
import os
import re
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

from treefold._launch.slurm_job import Share, own_share
from treefold._system.cores import own_cores

_OWN_PROC = Path("/proc/self")


def available_cores(proc: Path = _OWN_PROC, share: Share | None = None) -> int:
    """The least of the affinity mask, the Slurm allocation and every cgroup CPU quota above this process."""
    limits = [len(own_cores())]
    if allocated := (share or own_share()).cores:
        limits.append(allocated)
    for group in _groups("cpu", proc):
        match _words(group / "cpu.max") or _words(group / "cpu.cfs_quota_us") + _words(group / "cpu.cfs_period_us"):
            case [quota, period] if quota.isdigit():  # no limit reads "max" in version 2 and "-1" in version 1
                limits.append(math.ceil(int(quota) / int(period)))
    return min(limits)


def available_memory(proc: Path = _OWN_PROC, share: Share | None = None) -> int:
    """The least of the host's memory, the Slurm allocation and every cgroup limit above this process, in bytes."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    if allocated := (share or own_share()).memory_bytes:
        limits.append(allocated)
    for group in _groups("memory", proc):
        for name in ("memory.max", "memory.high", "memory.limit_in_bytes"):
            limits += [int(word) for word in _words(group / name) if word.isdigit()]
        # Version 1 also tells the least limit of the ancestors that a container cannot see.
        limits += map(int, re.findall(r"^hierarchical_memory_limit (\d+)", _read(group / "memory.stat"), re.MULTILINE))
    return min(limits)


def _groups(controller: str, proc: Path) -> Iterator[Path]:
    """The folders of this process's cgroup and of its visible ancestors, in both cgroup versions."""
    own_group = {}
    for line in _read(proc / "cgroup").splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers:
            own_group["cgroup2"] = PurePosixPath(path)
        elif controller in controllers.split(","):
            own_group["cgroup"] = PurePosixPath(path)

    for line in _read(proc / "mountinfo").splitlines():
        fields = [_unescaped(field) for field in line.split(" ")]
        mounted_group, mount_point, kind, options = fields[3], Path(fields[4]), fields[-3], fields[-1]
        if kind not in own_group or (kind == "cgroup" and controller not in options.split(",")):
            continue
        # A container sees only its own part of the hierarchy, mounted as if it were the top.
        if own_group[kind].is_relative_to(mounted_group):
            below = own_group[kind].relative_to(mounted_group)
            yield from (mount_point / group for group in (below, *below.parents))


def _unescaped(field: str) -> str:
    """mountinfo writes spaces and backslashes in octal, and systemd puts backslashes in groups' names."""
    return re.sub(r"\\([0-7]{3})", lambda code: chr(int(code[1], 8)), field)


def _words(path: Path) -> list[str]:
    return _read(path).split()


def _read(path: Path) -> str:
    try:
        return path.read_text(errors="surrogateescape")
    except OSError:  # a group has no file for a controller that is not enabled in it
        return ""
