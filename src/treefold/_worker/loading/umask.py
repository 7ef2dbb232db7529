"""The modes of what a job makes. That is the caller's outputs, but also bytecode and caches for later callers."""

import functools
import os

from treefold._pack.working_folder import Standpoint

_GROUP_READS, _GROUP_WRITES, _OTHERS_READ, _OTHERS_WRITE = 0o050, 0o020, 0o005, 0o002


def take_umask_of(caller: Standpoint) -> None:
    callers, nodes = caller.login.umask, _nodes_umask()
    uid, groups = caller.account()
    mask = callers | (nodes & _OTHERS_WRITE)
    if uid != os.geteuid():
        mask = (mask & ~_GROUP_WRITES) | (nodes & _GROUP_WRITES)
    if uid not in (0, os.geteuid()):  # The caller will not own its outputs, and must still read them.
        shares_a_group = groups & {os.getegid(), *os.getgroups()}
        mask &= ~(_GROUP_READS if shares_a_group else (_GROUP_READS | _OTHERS_READ) & ~nodes)
    os.umask(mask)


@functools.cache
def _nodes_umask() -> int:
    return os.umask(0o077)
