"""What a save vouches for must outlast a power cut, as the save does. A file's size and times can without its data."""

import contextlib
import errno
import os
from collections.abc import Iterable
from pathlib import PurePath

from treefold._system.durable_files import is_file, status_of, sync_folder
from treefold._system.spared_locks import opened


class Syncer:
    def __init__(self) -> None:
        self._reachable: set[tuple[str, int]] = set()
        """The folders whose own names have been synced, with their inodes."""

    def failures_among(self, paths: Iterable[str]) -> dict[str, OSError]:
        """It syncs what is at each real path, or that nothing is, and the names that lead there."""
        failures, folders = {}, set[str]()
        for path in paths:
            try:
                if is_file(path, follow=False):
                    with opened(os.fsencode(path)) as descriptor:
                        os.fsync(descriptor)
                if (folder := os.path.dirname(path)) not in folders:
                    self._sync_the_way_to(folder)
                    folders.add(folder)
            except (FileNotFoundError, NotADirectoryError):  # A restart will see that.
                pass
            except PermissionError:  # No descriptor can be had of what may be written but not read.
                os.sync()
                break
            except OSError as error:
                if error.errno not in (errno.ENAMETOOLONG, errno.ELOOP):  # No file can have such a path.
                    failures[path] = error
        return failures

    def _sync_the_way_to(self, folder: str) -> None:
        sync_folder(folder)
        if (key := (folder, (status := os.stat(folder)).st_ino)) not in self._reachable:
            for above in PurePath(folder).parents:
                if (its := status_of(above)) and its.st_dev == status.st_dev:
                    with contextlib.suppress(PermissionError):  # This user has made no name there.
                        sync_folder(above)
            self._reachable.add(key)
