"""A worker's own $TMPDIR. What finished tasks left there stays, and what an unfinished one made goes with the worker.

Once a task has finished, the caller and other workers may know the folder's path, and write there. From then on only
the random names that `tempfile` draws are sure to be a task's own. A record beside the folder lists those of the task
that has not finished. With no record, everything stays.
"""

import contextlib
import os
import secrets
import shutil
import stat
import tempfile
from collections.abc import Callable, Iterator

from treefold._engine.supervision.lease import UNDO

RECORD = ".made"
_EVERYTHING = "*"
_REMOVED_AT_EXIT = "pymp-"  # multiprocessing removes these at exit, but a worker runs no exit handlers.
_SOCKET_PATH_BYTES = 107


def devitos_caches(temp_folder: str) -> tuple[str, ...]:
    """The beginnings of their paths. The workers of a node share them."""
    return tuple(f"{temp_folder}/devito-{each}-uid" for each in ("jitcache", "codepy"))


class TempFolder:
    def __init__(self, path: str) -> None:
        self.nodes_own = os.path.dirname(os.path.dirname(path))
        """The node's $TMPDIR. See `new_parent`."""
        self._access = _private()
        self._is_in_a_task = self._is_known = False
        self._use(path)
        vars(tempfile)["_name_sequence"] = _NotedNames(vars(tempfile)["_RandomNameSequence"](), self._note)

    @property
    def path(self) -> str:
        return self._path

    def begin_task(self) -> bool:
        """False if the folder has been lost to a stranger, while libraries here may have kept its path."""
        used = self._path if self._is_in_a_task or self._is_known else None
        with contextlib.suppress(OSError):  # fn will hear of it, if it needs the folder.
            self._make()
        if used not in (None, self._path):
            return False
        self._is_in_a_task = True
        if not self._is_known:
            self._note(_EVERYTHING)
        return True

    def has_grown(self) -> bool:
        """Whether the task has left anything that is to go."""
        with contextlib.suppress(OSError), _opened_parent(os.path.dirname(self._path)) as parent:
            name = os.path.basename(self._path)
            with _opened(name, parent) as folder:
                return bool(_abandoned(os.listdir(folder), name, parent))
        return False

    def keep(self) -> None:
        """The task has finished."""
        self._is_in_a_task, self._is_known = False, True
        if os.path.lexists(self._path + RECORD):  # On a disk that takes no writes, even a needless one would hang.
            with contextlib.suppress(OSError):
                os.unlink(self._path + RECORD)

    def _use(self, path: str) -> None:
        os.environ["TMPDIR"] = tempfile.tempdir = self._path = path
        room = _SOCKET_PATH_BYTES - len(os.fsencode(path))
        if len("/listener-12345678") <= room < len("/pymp-12345678/listener-12345678"):
            import multiprocessing

            # Its sockets fit under the node's $TMPDIR, but here only if it makes no folder of its own.
            vars(multiprocessing.current_process())["_config"]["tempdir"] = path

    def _make(self) -> None:
        """A cleaner may have removed the node's folder, and another account may then have taken its name."""
        parent, name = os.path.split(self._path)
        if not os.path.lexists(parent):
            with contextlib.suppress(FileExistsError):
                os.makedirs(parent, 0o700)
        if _access_of(os.lstat(parent)) != self._access:
            self._use(f"{(parent := new_parent(self.nodes_own))}/{name}")
            self._access = _access_of(os.lstat(parent))  # Some file systems keep no owner or mode.
        if not os.path.lexists(self._path):
            with contextlib.suppress(FileExistsError):
                os.mkdir(self._path, 0o700)

    def _note(self, name: str) -> None:
        if self._is_in_a_task:
            with contextlib.suppress(OSError), _opened_parent(os.path.dirname(self._path)) as parent:
                flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
                path = f"/proc/self/fd/{parent}/{os.path.basename(self._path)}{RECORD}"  # A lease sees no `dir_fd`.
                with open(os.open(path, flags, 0o600), "w") as record:
                    record.write(f"{name}\n")


class _NotedNames(Iterator[str]):
    """An audit hook would see the same names, but it would slow every call of `id`."""

    def __init__(self, names: Iterator[str], note: Callable[[str], None]) -> None:
        self._names, self._note = names, note

    def __next__(self) -> str:
        self._note(name := next(self._names))
        return name


def new_parent(within: str | None = None) -> str:
    """A folder for workers' folders. Its name is short, because a Unix socket's whole path has 107 bytes at most."""
    while True:
        with contextlib.suppress(FileExistsError):
            os.mkdir(path := f"{within or tempfile.gettempdir()}/tf{secrets.token_urlsafe(3)}", 0o700)
            return path


def folder_of_rank(workers_own: str, rank: int) -> str:
    """That of a group's `mpiexec` follows the last rank's."""
    return f"{workers_own}-{rank}" if rank else workers_own


def sweep(path: str) -> None:
    """After the folder's worker has ended."""
    with contextlib.suppress(OSError), _opened_parent(os.path.dirname(path)) as parent:
        _sweep(os.path.basename(path), parent)


def sweep_all(path: str) -> None:
    """After all its workers have ended."""
    with contextlib.suppress(OSError), _opened_parent(path) as parent:
        for name in {name.removesuffix(RECORD) for name in os.listdir(parent)}:
            if name.replace("-", "").isdigit():
                _sweep(name, parent)
            elif UNDO in name:
                os.unlink(name, dir_fd=parent)
        os.rmdir(path)


def _sweep(name: str, parent: int) -> None:
    with contextlib.suppress(OSError), _opened(name, parent) as folder:
        entries = list(os.scandir(folder))
        litter = {each.name for each in entries if each.name.startswith(_REMOVED_AT_EXIT) or _is_socket(each)}
        for each in litter.union(_abandoned([each.name for each in entries], name, parent)):
            try:
                os.unlink(each, dir_fd=folder)
            except OSError:
                shutil.rmtree(each, ignore_errors=True, dir_fd=folder)
    with contextlib.suppress(OSError):
        os.unlink(name + RECORD, dir_fd=parent)
    with contextlib.suppress(OSError):
        os.rmdir(name, dir_fd=parent)


def _abandoned(entries: list[str], name: str, parent: int) -> list[str]:
    """Those of a worker's entries that its unfinished task made."""
    try:
        with open(os.open(name + RECORD, os.O_RDONLY, dir_fd=parent)) as record:
            drawn = {line[:-1] for line in record if line.endswith("\n")}
    except FileNotFoundError:
        return []
    lengths = set(map(len, drawn))

    def is_drawn(entry: str) -> bool:
        return any(entry[at : at + length] in drawn for length in lengths for at in range(len(entry)))

    return entries if _EVERYTHING in drawn else list(filter(is_drawn, entries))


def _is_socket(entry: os.DirEntry[str]) -> bool:
    try:
        return stat.S_ISSOCK(entry.stat(follow_symlinks=False).st_mode)
    except OSError:
        return False


def _private() -> tuple[int, int]:
    return os.geteuid(), stat.S_IFDIR | stat.S_IRWXU


def _access_of(status: os.stat_result) -> tuple[int, int]:
    return status.st_uid, status.st_mode & ~stat.S_ISGID


@contextlib.contextmanager
def _opened(path: str, parent: int | None = None) -> Iterator[int]:
    folder = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=parent)
    try:
        yield folder
    finally:
        os.close(folder)


@contextlib.contextmanager
def _opened_parent(path: str) -> Iterator[int]:
    with _opened(path) as folder:
        if _access_of(os.fstat(folder)) != _private():
            raise PermissionError(f"{path} is not this user's alone")
        yield folder
