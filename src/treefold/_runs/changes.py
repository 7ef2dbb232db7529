"""In the tracer of a submitted script: each change to a path is noted before it is made, so that it can be undone."""

import contextlib
import copy
import ctypes
import errno
import os
import stat
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

from treefold._guards.tracing.system_calls import LOCKING, path_of
from treefold._runs.appends import Appending
from treefold._runs.notebook import Notebook
from treefold._runs.rewinding import ASIDE, Earlier
from treefold._runs.trails import (
    FILE,
    FOLDER,
    GONE,
    LOST,
    MISSING,
    OPEN,
    THE_SCRIPT,
    UNKNOWN,
    Trail,
    kind_in,
    paths_below,
    size_in,
    stamp_of,
    state_of,
)


class Changes:
    def __init__(self, notebook: Notebook, earlier: Earlier) -> None:
        self._notebook, self._earlier = notebook, earlier
        self.trails: dict[str, Trail] = {}
        self.generation, self.counts = 0, Counter[str]()
        """They count the changes to what was there, and the script's changes to each path."""
        self._appending: dict[str, Appending | None] = {}
        self._updating: set[str] = set()

    def trail_of(self, path: str, before: str) -> Trail:
        if path not in self.trails:
            self.trails[path] = Trail(before, size=size_in(before))
            self.generation += before not in (MISSING, UNKNOWN)
        self._notebook.news.trails[os.fsencode(path)] = trail = self.trails[path]
        return trail

    def change(self, path: str, how: str) -> Trail:
        """The script is about to have it "made", "appended" to, "updated", "emptied" or "unlinked"."""
        trail = self.trail_of(path, state := state_of(path))
        trail.last, trail.closed_as = THE_SCRIPT, ""
        self.counts[path] += 1
        self._notebook.changes += 1
        if how != "unlinked":
            self._earlier.before_a_write(path)
        if how == "appended":
            self._appending.setdefault(path, None)
            trail.size = OPEN if trail.size == GONE else trail.size
            return trail
        is_the_original = kind_in(trail.before) == kind_in(state) == FILE and not trail.calls
        is_the_original &= not trail.is_replaced or state == trail.before
        if not trail.is_replaced:
            trail.first_added = trail.added
        if how != "updated":
            self._earlier.spoilt.discard(path)
        self._appending.pop(path, None)
        if how != "updated" or trail.stamp == state:
            trail.stamp = ""
        trail.size, trail.added, trail.calls = OPEN, [], dict.fromkeys(trail.calls, LOST)
        trail.is_replaced |= kind_in(state) != FOLDER or how == "unlinked"
        if is_the_original and how != "updated":  # Others may update it too.
            self._notebook.write_before_a_change()  # The original must not be aside with no note.
            self._earlier.keep_the_original(self._notebook.attempt, path, how)
            if trail.first_added:  # A restart cuts those rows off.
                self._earlier.before_a_write(path)
        return trail

    def note_a_call(self, path: str, call: str, flags: int) -> Callable[[int], None] | None:
        """One that names a single path. A function that this gives is to be told its error number."""
        if not (how := _change_by(call, flags, state_of(path))):
            return None
        self._updating.update([path] * (flags & (os.O_ACCMODE | os.O_APPEND) == os.O_RDWR))
        return self._note_all({path: how}, {})

    def note_anothers_write(self, path: str) -> None:
        self._appending.update(dict.fromkeys(self._appending.keys() & {path}))

    def stamp_those_updated(self, script: int) -> None:
        """What changes one from now until the script's next write is another run."""
        maps = os.fsdecode(Path(f"/proc/{script}/maps").read_bytes()) if self._updating else ""
        for path in (each for each in self._updating if f" {each}\n" not in maps):
            if not self.trails[path].stamp and self.trails[path].last == THE_SCRIPT:
                self.trail_of(path, MISSING).stamp = state_of(path)

    def note_move(self, name: str, source: str, target: str, *, keeps_its_name: bool) -> Callable[[int], None]:
        """A folder moves with all that it holds."""
        hows, arriving, name = dict[str, str](), dict[str, str](), name.rstrip("/")
        for each in (*paths_below(name), name) if state_of(name) else ():
            state, rest = state_of(each), each.removeprefix(name)
            if source and not keeps_its_name:
                hows[source + rest] = "unlinked"
            if target:
                hows[target + rest], arriving[target + rest] = "unlinked", state
        return self._note_all(hows, arriving)

    def _note_all(self, hows: dict[str, str], arriving: dict[str, str]) -> Callable[[int], None]:
        """A call that fails has changed nothing, so its notes are then withdrawn."""
        spoilt, appending = (
            self._earlier.spoilt & hows.keys(),
            {it: self._appending[it] for it in hows.keys() & self._appending.keys()},
        )
        were = {path: copy.copy(self.trail_of(path, state_of(path))) for path in hows}
        for path, how in hows.items():
            self.change(path, how)
        self._notebook.write_before_a_change()

        def returned(error: int) -> None:
            for path, was in were.items():
                trail, state = self.trails[path], state_of(path)
                if error:
                    self.trails[path] = trail = was
                    if error == errno.EEXIST and not (was.before or was.is_replaced or was.stamp or was.calls):
                        was.before = UNKNOWN  # Two runs have asked for one name.
                elif not state:
                    trail.size = GONE
                elif path in arriving:
                    trail.size, trail.closed_as = size_in(arriving[path]), arriving[path]
                elif kind_in(state) == FOLDER:
                    trail.stamp = stamp_of(path)
                else:
                    continue
                self.trail_of(path, MISSING)
            if error:
                self._earlier.spoilt |= spoilt
                self._appending |= appending
            if error or "made" in hows.values():
                self._notebook.write()
            elif self._notebook.news.trails:
                self._notebook.write_if_due()

        return returned

    def note_a_use(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        """Of a descriptor. A successor may have moved its file aside."""
        trail = self.trails.get(path := path_of(thread, arguments[0]))
        if call == "flock" or call == "fcntl":
            if (
                trail
                and not (trail.is_locked or size_in(state_of(path)))
                and (call == "flock" or arguments[1] in LOCKING)
            ):
                self.trail_of(path, MISSING).is_locked = True
                self._notebook.write_before_a_change()
        elif call != "close" and (trail or ASIDE.search(path)):
            self._notebook.yield_to_a_successor()
            if trail:
                self._note_write(path, thread, call, arguments)
        elif trail:
            self._note_close(path, thread, arguments[0])

    def _note_write(self, path: str, thread: int, call: str, arguments: Sequence[int]) -> None:
        if (trail := self.trails[path]).stamp and trail.stamp == state_of(path):
            self.trail_of(path, MISSING).stamp = ""
            self._notebook.write_before_a_change()
        if path in self._appending and "write" in call and (trail.size != OPEN or not trail.is_replaced):
            earlier = self._appending[path]
            self._appending[path] = appending = earlier or Appending(size_in(state_of(path)))
            self.trail_of(path, MISSING).added, trail.last = appending.add(thread, call, arguments), THE_SCRIPT
            self._notebook.write_if_due(is_of_rows=True) if earlier else self._notebook.write_before_a_change()
        elif (trail.size, trail.last) != (OPEN, THE_SCRIPT):
            self.trail_of(path, MISSING).size, trail.last, trail.closed_as = OPEN, THE_SCRIPT, ""
            trail.calls = trail.calls if path in self._appending else dict.fromkeys(trail.calls, LOST)
            self._notebook.write_before_a_change()

    def _note_close(self, path: str, thread: int, descriptor: int) -> None:
        with contextlib.suppress(OSError):
            may_write = os.lstat(f"/proc/{thread}/fd/{ctypes.c_int(descriptor).value}").st_mode & stat.S_IWUSR
            trail = self.trails[path]
            if may_write and path not in self._appending and trail.last == THE_SCRIPT:
                self.trail_of(path, MISSING).closed_as = state_of(path)
                trail.size = size_in(trail.closed_as)
                self._notebook.write_if_due()
            elif may_write and path in self._appending:  # Its opening has waited for a note too.
                self._notebook.write_before_a_change()


def _change_by(call: str, flags: int, state: str) -> str:
    """What the call will do to a path in that state, if anything."""
    if call.startswith(("mkdir", "symlink")):
        return "" if state else "made"
    if call.startswith(("unlink", "rmdir")):
        return "unlinked" * bool(state)
    if call == "truncate":
        return "updated" * bool(state)
    if flags & os.O_PATH or not (kind_in(state) == FILE or (not state and flags & os.O_CREAT)):
        return ""
    if state and (flags & os.O_EXCL or not flags & (os.O_ACCMODE | os.O_TRUNC)):
        return ""
    if flags & os.O_APPEND and not flags & os.O_TRUNC:
        return "appended"
    return "emptied" if flags & os.O_TRUNC or not state else "updated"
