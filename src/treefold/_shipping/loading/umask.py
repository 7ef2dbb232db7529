"""The modes of what a job makes. That is the caller's outputs, but also bytecode and caches for later callers."""

import functools
import os
import stat

from treefold._shipping.pack.working_folder import Standpoint


def take_umask_of(caller: Standpoint) -> None:
    callers, nodes = caller.login.umask, _nodes_umask()
    uid, groups = caller.account()
    mask = callers | (nodes & stat.S_IWOTH)
    if uid != os.geteuid():
        if uid and groups & {os.getegid(), *os.getgroups()}:  # The caller can use its outputs only through that.
            mask &= ~stat.S_IRWXG
        mask |= nodes & stat.S_IWGRP
    os.umask(mask)


@functools.cache
def _nodes_umask() -> int:
    return os.umask(0o077)
