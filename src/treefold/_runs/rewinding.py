"""A restart begins with the files that the run began with. What earlier attempts have left is renamed aside.

Every step is one rename, and shows by itself whether it has been taken. So the next attempt can finish a killed one's.
"""

import contextlib
import os
import shutil
import stat
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from treefold._guards.evidence.signatures import signing_job
from treefold._runs.appends import Added, cut_off, ends_with
from treefold._runs.record import Record
from treefold._runs.trails import (
    FILE,
    FOLDER,
    LINK,
    MISSING,
    OPEN,
    THE_SCRIPT,
    UNKNOWN,
    Notes,
    Trail,
    folders_above,
    kind_in,
    notes_in,
    paths_below,
    size_in,
    stamp_of,
    state_of,
)

LEFT, ORIGINAL = "left", "original"
MOST_COPIED_BYTES = 64 << 20


class Earlier:
    """The attempts so far, and what has been put aside for each."""

    def __init__(self, record: Record, notes: Iterable[tuple[int, Notes]]) -> None:
        self._run, self._store = record.id, str(record.store)
        self.trails = defaultdict[int, dict[str, Trail]](dict)
        self.spoilt: set[str] = set()
        """Files that are not what an uninterrupted run would find now."""
        self.jobs, self.progress, self.afresh = dict[str, int](), dict[int, tuple[int, int]](), dict[int, int]()
        self.undone_below = 0
        for attempt, each in notes:
            self.trails[attempt] |= {os.fsdecode(path): trail for path, trail in each.trails.items()}
            self.jobs |= each.jobs
            self.afresh |= dict.fromkeys(each.afresh, attempt)
            self.progress[attempt] = each.progress
            if each.spoilt is not None:
                self.undone_below = attempt
                self.spoilt.update(map(os.fsdecode, each.spoilt))

    def aside(self, attempt: int, which: str, path: str) -> str:
        return f"{self.top_for(path)}/{attempt}/{which}{path}"

    def left_by(self, attempt: int, path: str) -> str:
        """Where that lies aside, if it does. A folder there only leads to files."""
        left = self.aside(attempt, LEFT, path)
        return "" if kind_in(state_of(left)) in (MISSING, FOLDER) else left

    def top_for(self, path: str) -> str:
        """On the path's own file system: in the store, or else in the highest folder that is the user's."""
        top, *higher = (each for each in folders_above(path) if os.path.isdir(each))
        device = os.stat(top).st_dev
        if os.path.isdir(self._store) and os.stat(self._store).st_dev == device:
            return f"{self._store}/aside"
        for folder in higher[:-1]:
            status = os.stat(folder)
            if (status.st_dev, status.st_uid, status.st_mode & stat.S_ISVTX) != (device, os.geteuid(), 0):
                break
            top = folder
        return f"{top}/.treefold-{self._run}"

    def keep_the_original(self, attempt: int, path: str, how: str) -> None:
        """Before it is changed. If it cannot be kept, a restart finds another file there, and is stopped."""
        kept, status = self.aside(attempt, ORIGINAL, path), os.lstat(path)
        with contextlib.suppress(OSError):
            if os.path.lexists(kept):
                return
            os.makedirs(os.path.dirname(kept), 0o700, exist_ok=True)
            if how != "unlinked" and status.st_size <= MOST_COPIED_BYTES:
                os.rename(shutil.copy2(path, f"{kept}.part"), kept)
            elif how in ("unlinked", "moved"):
                os.link(path, kept)
            elif how == "emptied" and (status.st_nlink, status.st_uid) == (1, os.geteuid()):
                os.close(os.open(path, os.O_WRONLY))  # The script's own open may be going to fail.
                os.rename(path, kept)
                os.close(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600))
                shutil.copystat(kept, path)

    def undo(self, step: Callable[[], None], copy: Callable[..., None]) -> set[str]:
        """It gives the script's folders that stay for others' files. `step` comes before each, and may not return."""
        staying = set[str]()
        for attempt in sorted((each for each in self.trails if each >= self.undone_below), reverse=True):
            trails = self.trails[attempt]
            for path in sorted(trails, reverse=True):
                step()
                if trails[path].before != UNKNOWN and kind_in(state_of(path)) not in (MISSING, FOLDER):
                    self._take_away(attempt, path, trails[path])
            for path in sorted(_new_folders(trails), reverse=True):
                step()
                with contextlib.suppress(OSError):  # It may hold others' files.
                    if path not in trails or trails[path].stamp in ("", stamp_of(path)):
                        os.rmdir(path)
            for path in sorted(trails):
                step()
                self._put_back(attempt, path, trails[path], copy)
        for trails in self.trails.values():
            new = (path for path, trail in trails.items() if (trail.before, trail.last) == (MISSING, THE_SCRIPT))
            staying.update(path for path in new if os.path.isdir(path) and trails[path].stamp == stamp_of(path))
        return staying

    def unreported(self, missed: Iterable[str]) -> Iterator[tuple[int, str, Trail]]:
        """The new files of items that were cut short. Only their signatures tell them from other runs'."""
        for attempt, trails in self.trails.items():
            if attempt >= self.undone_below:
                tops = [path for path, trail in trails.items() if trail.before == MISSING or trail.is_replaced]
                for path in {each for top in {*tops, *missed} for each in (top, *paths_below(top))} - trails.keys():
                    if kind_in(state_of(path)) == FILE and (call := self.jobs.get(signing_job(path))) is not None:
                        yield attempt, path, Trail(MISSING, call, is_replaced=True, calls={call: 0})

    def _take_away(self, attempt: int, path: str, trail: Trail) -> None:
        left, now = self.aside(attempt, LEFT, path), state_of(path)
        if now == trail.before or os.path.lexists(left) or trail.stamp not in ("", now):
            return
        if kind_in(trail.before) == FILE and not os.path.lexists(self.aside(attempt, ORIGINAL, path)):
            return
        if kind_in(now) != FILE or trail.size in (OPEN, size_in(now)) or ends_with(path, trail.size, trail.added):
            move(path, left)

    def _put_back(self, attempt: int, path: str, trail: Trail, copy: Callable[..., None]) -> None:
        kind, _, rest = trail.before.partition(" ")
        if not state_of(path) and kind == FOLDER:
            os.mkdir(path)
            os.chmod(path, int(rest))
        elif not state_of(path) and kind == LINK:
            os.symlink(bytes.fromhex(rest), os.fsencode(path))
        elif not state_of(path) and kind == FILE and os.path.lexists(kept := self.aside(attempt, ORIGINAL, path)):
            move(kept, path)
        added: Added | None = trail.first_added if trail.is_replaced else trail.added
        is_cut = kind == FILE and added and not trail.calls and cut_off(path, [added], lambda *it: copy(path, *it))
        if is_cut and size_in(state_of(path)) == size_in(trail.before):
            os.utime(path, ns=(int(rest.split()[1]),) * 2)
        if not is_cut and state_of(path) != trail.before and FILE in (kind, kind_in(state_of(path))):
            self.spoilt.add(path)

    def outputs_of(self, call: int) -> dict[str, tuple[Trail, str]]:
        """Each with where its latest copy lies, if that is not in its place."""
        outputs = dict[str, tuple[Trail, str]]()
        for attempt in sorted(each for each in self.trails if each >= self.afresh.get(call, 0)):
            for path, trail in self.trails[attempt].items():
                if call in trail.calls:
                    left = self.left_by(attempt, path)
                    if left or trail.last != call or not outputs.get(path, (trail, ""))[1]:
                        outputs[path] = trail, left
        return outputs


def _new_folders(trails: dict[str, Trail]) -> Iterator[str]:
    """Those that the attempt has made, and those in them that lead to its files."""
    tops = {path for path, it in trails.items() if it.before != UNKNOWN and (it.is_replaced or not it.before)}
    for path in {each for name in trails for each in (name, *folders_above(name))}:
        was_a_folder = path in trails and kind_in(trails[path].before) in (FOLDER, UNKNOWN)
        if not was_a_folder and not tops.isdisjoint((path, *folders_above(path))):
            yield path


def move(source: str, target: str) -> None:
    os.makedirs(os.path.dirname(target), exist_ok=True)
    os.rename(source, target)


def tidy_up(record: Record, last: int, *, has_finished: bool) -> None:
    """A restart that ends short of an earlier attempt gives that one's files back, by renames alone."""
    earlier = Earlier(record, notes_in(record.store / "files", lambda request: request()))
    if has_finished or last == 1:
        tops = {earlier.top_for(path) for trails in earlier.trails.values() for path in trails}
        for attempt, trails in earlier.trails.items():
            for path, trail in trails.items():
                is_made_again = path in earlier.trails.get(last, ()) and not trail.is_shared
                for which in (ORIGINAL, *[LEFT] * is_made_again):
                    with contextlib.suppress(OSError):
                        os.unlink(earlier.aside(attempt, which, path))
        for folder in (each for top in tops for each in (*paths_below(top), top)):
            with contextlib.suppress(OSError):
                os.rmdir(folder)
        return
    reached, settled = earlier.progress.get(last, (0, 0)), set[str]()
    for progress, attempt in sorted(((it, each) for each, it in earlier.progress.items()), reverse=True):
        for path in earlier.trails[attempt].keys() - settled if progress > reached else ():
            if left := earlier.left_by(attempt, path):
                settled.add(path)
                with contextlib.suppress(OSError):
                    if os.path.lexists(path):
                        move(path, earlier.aside(last, "displaced", path))
                    move(left, path)
