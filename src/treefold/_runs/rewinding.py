"""A restart begins with the files that the run began with. What earlier attempts have left is renamed aside.

Every step is one rename, and shows by itself whether it has been taken. So the next attempt can finish a killed one's.
No note says that steps have been taken until they have been synced.
"""

import contextlib
import filecmp
import glob
import os
import re
import shutil
import stat
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec

from treefold._engine.supervision.orphans import UNMARKED, worker_of
from treefold._guards.evidence.signatures import signing_job
from treefold._guards.evidence.syncing import Syncer
from treefold._runs.appends import cut_off, ends_with
from treefold._runs.record import Record
from treefold._runs.trails import (
    FILE,
    FOLDER,
    GONE,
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
from treefold._system.births import inode_of
from treefold._system.under_run import ATTEMPT

LEFT, ORIGINAL = "left", "original"
MOST_COPIED_BYTES = 64 << 20
ASIDE = re.compile(r"/(\.treefold-run-[0-9a-f]{12}|run-[0-9a-f]{12}/aside)(/|$)")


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
        self._outputs = defaultdict[int, list[tuple[int, str]]](list)
        for attempt, trails in sorted(self.trails.items()):
            for path, trail in trails.items():
                for call in trail.calls:
                    self._outputs[call].append((attempt, path))
        self._linked: dict[tuple[int, int], str] = {}
        self.tops: set[str] = set()
        """The folders that take what is put aside."""
        self._tops, self._unsynced, self._syncer = dict[str, str](), set[str](), Syncer()

    def add(self, attempt: int, path: str, trail: Trail) -> None:
        self.trails[attempt][path] = trail
        self._outputs[trail.last].append((attempt, path))

    def move(self, source: str, target: str) -> None:
        _make_folders(os.path.dirname(source), os.path.dirname(target))
        os.rename(source, target)
        self._unsynced.update(f"{os.path.dirname(each)}/" for each in (source, target))

    def sync(self, *paths: str) -> None:
        """Those, and all that has been moved."""
        paths, self._unsynced = (*paths, *self._unsynced), set()
        for error in self._syncer.failures_among(paths).values():
            raise error

    def _copy(self, path: str, target: str) -> None:
        _make_folders(os.path.dirname(path), os.path.dirname(target))
        self.sync(draft := shutil.copy2(path, f"{target}.part"))
        self.move(draft, target)

    def aside(self, attempt: int, which: str, path: str) -> str:
        return f"{self.top_for(path)}/{attempt}/{which}{path}"

    def left_by(self, attempt: int, path: str) -> str:
        """Where that lies aside, if it does. A folder there only leads to files."""
        left = self.aside(attempt, LEFT, path)
        return "" if kind_in(state_of(left)) in (MISSING, FOLDER) else left

    def top_for(self, path: str) -> str:
        """On the path's own mount: in the store, or else in the highest folder that the user may write to."""
        if (folder := os.path.dirname(path)) not in self._tops:
            self._tops[folder] = top = self._find_top_for(path)
            self.tops.add(top)
        return self._tops[folder]

    def _find_top_for(self, path: str) -> str:
        mounts = {each: mount for each in folders_above(path) if (mount := _mount_of(each))}
        own = next(iter(mounts.values()))
        for folder in reversed(mounts) if own != _mount_of(self._store) else ():
            if mounts[folder] == own and (folder != "/" or len(mounts) == 1):
                with contextlib.suppress(OSError):
                    with contextlib.suppress(FileExistsError):
                        os.mkdir(top := os.path.join(folder, f".treefold-{self._run}"), 0o700)
                    if os.lstat(top).st_uid == os.geteuid():
                        return top
        return f"{self._store}/aside"

    def before_a_write(self, path: str) -> None:
        """An original that is kept by a link may have got another name, or the call to remove it may have failed."""
        with contextlib.suppress(OSError):
            if kept := self._linked.pop(inode_of(path, follows=False), ""):
                os.unlink(kept) if os.lstat(kept).st_size > MOST_COPIED_BYTES else self._copy(path, kept)
                self.sync()

    def keep_the_original(self, attempt: int, path: str, how: str) -> None:
        """Before it is changed. If it cannot be kept, a restart finds another file there, and is stopped."""
        kept, status = self.aside(attempt, ORIGINAL, path), os.lstat(path)
        with contextlib.suppress(OSError):
            if os.path.lexists(kept):
                return
            _make_folders(os.path.dirname(path), os.path.dirname(kept))
            if how == "unlinked":
                with contextlib.suppress(OSError):  # Some file systems have no links.
                    os.link(path, kept)
                    self._linked[status.st_dev, status.st_ino] = kept
            if status.st_size <= MOST_COPIED_BYTES and not os.path.lexists(kept):
                self._copy(path, kept)
            elif how == "emptied" and (status.st_nlink, status.st_uid) == (1, os.geteuid()):
                os.close(os.open(path, os.O_WRONLY))  # The script's own open may be going to fail.
                self.move(path, kept)
                os.close(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600))
                shutil.copystat(kept, path)
            self.sync(f"{os.path.dirname(kept)}/")

    def keep_a_copy(self, path: str) -> None:
        """Of what items have written over an older file, before a restart's items do so again."""
        attempt = max(each for each, trails in self.trails.items() if path in trails)
        if kind_in(state_of(path)) == FILE and not self.left_by(attempt, path):
            self._copy(path, self.aside(attempt, LEFT, path))

    def undo(self, step: Callable[[], None], copy: Callable[..., None]) -> set[str]:
        """It gives the script's locks, and its folders that stay for others' files. `step` may not return."""
        staying, others = set[str](), _open_to_others(self._run)
        locks = {path for trails in self.trails.values() for path, it in trails.items() if _is_a_lock(path, it)}
        for attempt in sorted((each for each in self.trails if each >= self.undone_below), reverse=True):
            trails = {path: trail for path, trail in self.trails[attempt].items() if path not in locks}
            for path in sorted(trails.keys() - others, reverse=True):
                step()
                if trails[path].before != UNKNOWN and kind_in(state_of(path)) not in (MISSING, FOLDER):
                    self.take_away(attempt, path, trails[path])
            for path in sorted(_new_folders(trails), reverse=True):
                step()
                with contextlib.suppress(OSError):  # It may hold others' files.
                    if path not in trails or trails[path].stamp in ("", stamp_of(path)):
                        os.rmdir(path)
                        self._unsynced.add(path)
            for path in sorted(trails):
                step()
                self._put_back(attempt, path, trails[path], copy)
        for trails in self.trails.values():
            new = (path for path, trail in trails.items() if (trail.before, trail.last) == (MISSING, THE_SCRIPT))
            staying.update(path for path in new if os.path.isdir(path) and trails[path].stamp == stamp_of(path))
            staying.update(path for path in locks & trails.keys() if trails[path].before == MISSING)
        self.sync()
        return staying

    def unreported(self, missed: Iterable[str]) -> Iterator[tuple[int, str, Trail]]:
        """The new files of items that were cut short. Only their signatures tell them from other runs'."""
        for attempt, trails in self.trails.items():
            if attempt >= self.undone_below:
                tops = [path for path, trail in trails.items() if trail.before == MISSING or trail.is_replaced]
                for path, trail in trails.items():  # They may also have the names of files that the script has removed.
                    if trail.size == GONE and kind_in(state_of(path)) == FILE:
                        is_remade = (folder := trails.get(os.path.dirname(path))) and folder.stamp
                        if is_remade or signing_job(path) in self.jobs:
                            yield attempt, path, msgspec.structs.replace(trail, size=OPEN)
                for path in {each for top in {*tops, *missed} for each in (top, *paths_below(top))} - trails.keys():
                    if kind_in(state_of(path)) == FILE and (call := self.jobs.get(signing_job(path))) is not None:
                        yield attempt, path, Trail(MISSING, call, is_replaced=True, calls={call: 0})

    def take_away(self, attempt: int, path: str, trail: Trail) -> None:
        left, now = self.aside(attempt, LEFT, path), state_of(path)
        if trail.size == GONE or os.path.lexists(left) or trail.stamp not in ("", now):
            return
        if kind_in(trail.before) == FILE:  # What has replaced it may have its size and time.
            kept = self.aside(attempt, ORIGINAL, path)
            if not os.path.lexists(kept) or inode_of(path, follows=False) == inode_of(kept):
                return
        elif now == trail.before:
            return
        # A power cut leaves a file empty.
        if not size_in(now) or trail.size in (OPEN, size_in(now)) or ends_with(path, trail.size, trail.added):
            self.move(path, left)

    def _put_back(self, attempt: int, path: str, trail: Trail, copy: Callable[..., None]) -> None:
        kind, _, rest = trail.before.partition(" ")
        if kind not in (MISSING, UNKNOWN):
            self._unsynced.add(path)
        if not state_of(path) and kind == FOLDER:
            os.mkdir(path, 0o700)
        if kind == kind_in(state_of(path)) == FOLDER and trail.is_replaced and state_of(path) != trail.before:
            os.chmod(path, int(rest))
        elif not state_of(path) and kind == LINK:
            os.symlink(bytes.fromhex(rest), os.fsencode(path))
        elif not state_of(path) and kind == FILE and os.path.lexists(kept := self.aside(attempt, ORIGINAL, path)):
            self.move(kept, path)
        added = trail.first_added if trail.is_replaced else trail.added
        is_cut = kind == FILE and added and not trail.calls and cut_off(path, added, lambda *it: copy(path, *it))
        if is_cut and size_in(state_of(path)) == size_in(trail.before):
            os.utime(path, ns=(int(rest.split()[1]),) * 2)
        if not is_cut and state_of(path) != trail.before and FILE in (kind, kind_in(state_of(path))):
            self.spoilt.add(path)

    def outputs_of(self, call: int) -> dict[str, tuple[Trail, str]]:
        """Each with where its latest copy lies, if that is not in its place."""
        outputs = dict[str, tuple[Trail, str]]()
        for attempt, path in sorted(self._outputs[call]):
            if attempt >= self.afresh.get(call, 0):
                trail, left = self.trails[attempt][path], self.left_by(attempt, path)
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


def _make_folders(model: str, folder: str) -> None:
    """Each has the mode of the one that it stands for, or is private."""
    if not os.path.isdir(folder):
        _make_folders(os.path.dirname(model), os.path.dirname(folder))
        os.makedirs(folder, 0o700, exist_ok=True)
        if os.path.basename(model) == os.path.basename(folder):
            os.chmod(folder, stat.S_IMODE(os.stat(model).st_mode) | 0o700)


def _mount_of(folder: str) -> tuple[int, str] | None:
    """A rename crosses neither a device nor a bind mount."""
    with contextlib.suppress(OSError):
        descriptor = os.open(folder, os.O_PATH | os.O_DIRECTORY)
        try:
            return os.fstat(descriptor).st_dev, Path(f"/proc/self/fdinfo/{descriptor}").read_text().split()[5]
        finally:
            os.close(descriptor)
    return None


def _is_a_lock(path: str, trail: Trail) -> bool:
    return trail.is_locked and not size_in(trail.before) and state_of(path).startswith(f"{FILE} 0 ")


def _open_to_others(run: str) -> set[str]:
    """The files that other runs and programs on this machine have open for writing. Workers may be this run's."""
    paths = set[str]()
    for process in glob.glob("/proc/[0-9]*"):
        with contextlib.suppress(OSError):
            is_a_workers = (mark := worker_of(int(os.path.basename(process)))) is not None and 0 <= mark < -UNMARKED
            if not is_a_workers and f"{ATTEMPT}={run}/".encode() not in Path(process, "environ").read_bytes():
                for link in glob.glob(f"{process}/fd/*"):
                    with contextlib.suppress(OSError):
                        paths.update([os.readlink(link)] * bool(os.lstat(link).st_mode & stat.S_IWUSR))
    return paths


def sync_files(record: Record, attempt: int) -> None:
    """What the script has written. Workers have synced their own. It raises `OSError` if some of that is lost."""
    notes = [each for each in notes_in(record.store / "files") if each[0] == attempt]
    if not notes or any(each.unseen for _, each in notes):
        os.sync()
    trails = (earlier := Earlier(record, notes)).trails[attempt]
    earlier.sync(*(path for path, trail in trails.items() if trail.last == THE_SCRIPT or not trail.calls))


def tidy_up(record: Record, last: int, *, has_finished: bool) -> None:
    """A restart that ends short of an earlier attempt gives that one's files back, by renames alone."""
    earlier = Earlier(record, notes_in(record.store / "files"))
    for path in {path for trails in earlier.trails.values() for path in trails}:
        earlier.top_for(path)
    if has_finished or last == 1:
        for attempt, trails in earlier.trails.items():
            for path, trail in trails.items():
                with contextlib.suppress(OSError):
                    os.unlink(earlier.aside(attempt, ORIGINAL, path))
                is_made_again = path in earlier.trails.get(last, ()) and not trail.is_shared
                with contextlib.suppress(OSError):
                    left = earlier.left_by(attempt, path) if is_made_again else ""
                    if left and (trail.closed_as == state_of(left) or _are_alike(left, path)):
                        os.unlink(left)
    else:
        _give_back(earlier, last)
    for folder in (each for top in earlier.tops for each in (*paths_below(top), top)):
        with contextlib.suppress(OSError):
            os.rmdir(folder)


def _are_alike(one: str, other: str) -> bool:
    return state_of(one) == state_of(other) if os.path.islink(one) else filecmp.cmp(one, other, shallow=False)


def _give_back(earlier: Earlier, last: int) -> None:
    reached, settled = earlier.progress.get(last, (0, 0)), set[str]()
    for path, trail in (
        earlier.trails.get(last, {}).items() if max(earlier.progress.values(), default=reached) > reached else ()
    ):
        if (trail.before, trail.calls, trail.is_locked) == (MISSING, {}, False) and kind_in(state_of(path)) in (
            FILE,
            LINK,
        ):
            with contextlib.suppress(OSError):  # It may have a name that the furthest attempt has not used.
                earlier.take_away(last, path, trail)
    for progress, attempt in sorted(((it, each) for each, it in earlier.progress.items()), reverse=True):
        for path in earlier.trails[attempt].keys() - settled if progress > reached else ():
            settled.add(path)  # If it is not aside it is in its place, unless a replay has passed it on.
            holders = [
                it
                for it in sorted(earlier.trails)
                if it == attempt or (it > attempt and earlier.trails[attempt][path].calls)
            ]
            if left := next(filter(None, (earlier.left_by(each, path) for each in holders)), ""):
                with contextlib.suppress(OSError):
                    if os.path.lexists(path):
                        earlier.move(path, earlier.aside(last, "displaced", path))
                    earlier.move(left, path)
    earlier.sync()
