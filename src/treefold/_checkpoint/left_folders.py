"""The empty folders that saved items have left. All is known of one that is gone, so a resume makes it again."""

import contextlib
import errno
import os
from collections.abc import Collection
from pathlib import PurePath

from treefold._errors import InputChanged
from treefold._evidence.paths import exists, is_folder
from treefold._evidence.states import ADDED, LEFT, LEFT_FOLDER, REMOVED, Use
from treefold._pack.ignored_files import IgnoredFiles


def is_only_a_nodes(use: Use) -> bool:
    """Whether it is of a folder that this machine does not see."""
    with contextlib.suppress(OSError):
        return use.how == LEFT_FOLDER and not is_folder(use.name)
    return False


def missing_folders(uses: Collection[Use], ignored: IgnoredFiles) -> list[Use]:
    """But for those that an item has removed, or has left a file in."""
    missing = [use for use in uses if use.how == LEFT_FOLDER and not exists(use.name, follow=False)]
    if not missing:
        return []
    removed = {PurePath(use.name) for use in uses if use.how == REMOVED}
    filled = {PurePath(each) for each in {os.path.dirname(use.name) for use in uses if use.how in (LEFT, ADDED)}}
    filled |= {above for each in filled for above in each.parents}
    paths = ((use, PurePath(use.name)) for use in missing if not ignored.matches(use.name))
    return [use for use, path in paths if path not in filled and removed.isdisjoint((path, *path.parents))]


def make_again(folders: list[Use]) -> None:
    for _, path, _ in folders:
        try:
            os.makedirs(path, exist_ok=True)
        except OSError as error:
            if error.errno not in (errno.EACCES, errno.EPERM, errno.EROFS):  # Else this run's items make none there.
                raise InputChanged(
                    f"the saved items left the folder {path}, which is gone and cannot be made again "
                    f"({error.strerror}). Make it, or list it in ignore_files=[...]."
                ) from None
