"""What a task makes under another account may be closed to the caller, whose `glob` would find such a folder empty."""

import contextlib
import os
import stat
from collections.abc import Callable

from treefold._shipping.pack.working_folder import Found, Look, Standpoint
from treefold._system.accounts import account_name


def why_it_is_closed(path: str, caller: Standpoint, callers_find: Callable[[str, Look], Found]) -> str:
    """Nothing if it is open or gone, or if only the node has it."""
    if not (kind := _kind_if_closed(path, *caller.account())) or (kind == "file" and not caller.is_a_guest()):
        return ""
    look: Look = "list" if kind == "folder" else "read"
    if (callers_find(path, "stat").kind, callers_find(path, look).kind) != (f"a {kind}", "no permission"):
        return ""
    return (
        f"fn or op made the {kind} {path!r}, which the caller may not read. Workers run under the node's account, "
        f"{account_name(os.geteuid())}. Make it with a wider mode or under umask 022, or remove it before fn returns."
    )


def _kind_if_closed(path: str, uid: int, groups: set[int]) -> str:
    with contextlib.suppress(OSError):
        status = os.lstat(path)
        may_read = status.st_mode & (stat.S_IRGRP if status.st_gid in groups else stat.S_IROTH)
        if status.st_uid == os.geteuid() != uid and not may_read:
            return "folder" if stat.S_ISDIR(status.st_mode) else "file"
    return ""
