"""What an attempt notes in the store: what it has seen, and the *trail* of each path that it has changed."""

import contextlib
import os
import stat
from collections.abc import Iterator

import msgspec

from treefold._runs.appends import Added
from treefold._stores.places.store import Store

MISSING, FOLDER, LINK, FILE, UNKNOWN = "", "folder", "link", "file", "unknown"
"""The first word of a state. Workers tell of a change only afterwards, so what they have found is `UNKNOWN`."""
THE_SCRIPT = -1
"""In place of a call's number."""
OPEN, LOST, GONE = -1, -2, -3
"""In place of a size."""
_FORMAT = 2


class Trail(msgspec.Struct, array_like=True):
    before: str
    """Its state before this attempt's first change."""
    last: int = THE_SCRIPT
    """Who has changed it last."""
    size: int = OPEN
    """As the script closed it, or items' appends left it. Further bytes are others', but for those `added`."""
    stamp: str = ""
    """A folder's inode, or the state of a file that is open for updating, while the script is not writing to it."""
    added: list[Added] = []
    """With and without the last write, which may not have been made."""
    first_added: list[Added] = []
    """To the original, before that was replaced."""
    is_replaced: bool = False
    """Otherwise it has only been appended to."""
    is_shared: bool = False
    """Items have appended to it, and nothing shows that all of its rows are theirs."""
    calls: dict[int, int] = {}
    """Those whose items have written it. What each has left is the file's beginning, of that size."""
    is_locked: bool = False
    """While it was empty. If it still is, it is a lock, and other runs must go on finding the same file."""
    closed_as: str = ""
    """Its state as the script let go of it. In another it may be somebody else's, and so is never deleted."""


class Notes(msgspec.Struct):
    format: int = 0
    looks: list[tuple[bytes, tuple[int, int, int], bytes]] = []
    """A name or a pattern, a moment, and an answer."""
    items_looks: list[tuple[int, bytes, str]] = []
    trails: dict[bytes, Trail] = {}
    jobs: dict[str, int] = {}
    afresh: list[int] = []
    """The calls that have taken nothing from an earlier attempt."""
    unlisted: list[bytes] = []
    ignored: list[bytes] = []
    """The patterns of its calls' `ignore_files=`."""
    spoilt: list[bytes] | None = None
    """Once the earlier attempts have been undone, the files that could not be."""
    progress: tuple[int, int] = (0, 0)
    unseen: str = ""


def encoded(notes: Notes) -> bytes:
    return msgspec.msgpack.encode(msgspec.structs.replace(notes, format=_FORMAT))


def notes_in(store: Store) -> Iterator[tuple[int, Notes]]:
    for name in sorted(store.list().files):
        if (notes := msgspec.msgpack.decode(store.get(name), type=Notes)).format != _FORMAT:
            notes = Notes(unseen="it ran under another release of treefold")
        yield int(name.partition("-")[0]), notes


def state_of(path: str) -> str:
    with contextlib.suppress(OSError):
        if stat.S_ISREG(mode := (status := os.lstat(path)).st_mode):
            return f"{FILE} {status.st_size} {status.st_mtime_ns}"
        if stat.S_ISLNK(mode):
            return f"{LINK} {os.fsencode(os.readlink(path)).hex()}"
        return f"{FOLDER} {stat.S_IMODE(mode)}" if stat.S_ISDIR(mode) else "special"
    return MISSING


def stamp_of(path: str) -> str:
    return f"{os.lstat(path).st_ino}" if kind_in(state := state_of(path)) == FOLDER else state


def kind_in(state: str) -> str:
    return state.partition(" ")[0]


def size_in(state: str) -> int:
    return int(state.split()[1]) if kind_in(state) == FILE else 0


def folders_above(path: str) -> Iterator[str]:
    while (folder := os.path.dirname(path)) != path:
        yield (path := folder)


def paths_below(folder: str) -> Iterator[str]:
    """Each folder follows what it holds."""
    for top, folders, files in os.walk(folder, topdown=False) if kind_in(state_of(folder)) == FOLDER else ():
        yield from (os.path.join(top, name) for name in (*files, *folders))
