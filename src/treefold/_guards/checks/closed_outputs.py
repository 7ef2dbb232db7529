"""A folder that a task makes under another account may be closed to the caller, whose `glob` would find it empty."""

import contextlib
import os
import stat
from collections.abc import Callable

from treefold._shipping.pack.working_folder import Found, Look, Standpoint, standpoint
from treefold._system.accounts import account_name


def why_it_is_closed(folder: str, caller: Standpoint, callers_find: Callable[[str, Look], Found]) -> str:
    """Nothing if it is open or gone, if only the node has it, or if the task has chosen to close it."""
    if not _is_closed_by_the_umask(folder, *caller.account()):
        return ""
    if (callers_find(folder, "stat").kind, callers_find(folder, "list").kind) != ("a folder", "no permission"):
        return ""
    return (
        f"fn or op made the folder {folder!r}, which the caller may not read. Workers run under the node's account, "
        f"{account_name(os.geteuid())}. Give its parent a group that you share and mode 2775, or set umask 022."
    )


def _is_closed_by_the_umask(folder: str, uid: int, groups: set[int]) -> bool:
    with contextlib.suppress(OSError):
        if (status := os.lstat(folder)).st_uid == os.geteuid() != uid and stat.S_ISDIR(status.st_mode):
            may_read = status.st_mode & (stat.S_IRGRP if status.st_gid in groups else stat.S_IROTH)
            unreadable = ~status.st_mode & (stat.S_IRGRP | stat.S_IROTH)
            return not (may_read or unreadable & ~standpoint(folder).login.umask)
    return False
