"""What is at a path that the user's code has named. An error of the disk is raised, since it is no answer."""

import errno
import stat
from collections.abc import Callable
from typing import ParamSpec

from treefold._system import durable_files

_Arguments = ParamSpec("_Arguments")
_LEAD_NOWHERE = (errno.EACCES, errno.EPERM, errno.ELOOP, errno.ENAMETOOLONG, errno.ESRCH, errno.ESTALE)


def _of_any_path(test: Callable[_Arguments, bool]) -> Callable[_Arguments, bool]:
    def answer(*arguments: _Arguments.args, **options: _Arguments.kwargs) -> bool:
        try:
            return test(*arguments, **options)
        except OSError as error:
            if error.errno not in _LEAD_NOWHERE:
                raise
        return False

    return answer


exists, is_link = _of_any_path(durable_files.exists), _of_any_path(durable_files.is_link)
is_file, is_folder = _of_any_path(durable_files.is_file), _of_any_path(durable_files.is_folder)


@_of_any_path
def is_a_pipe(path: str) -> bool:
    return bool((status := durable_files.status_of(path)) and stat.S_ISFIFO(status.st_mode))
