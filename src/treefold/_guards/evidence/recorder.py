"""In a worker's tracer: turns system calls into a log of what was done to which file, and of its state just before."""

import contextlib
import errno
import fcntl
import functools
import os
import re
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from pathlib import PurePath

from treefold._guards.evidence.child_pythons import ChildPythons
from treefold._guards.evidence.installed_files import InstalledFiles
from treefold._guards.evidence.made_files import MadeFiles, takes_what_is_there
from treefold._guards.evidence.markers import Markers
from treefold._guards.evidence.obstacles import Obstacles
from treefold._guards.evidence.own_files import OwnFiles
from treefold._guards.evidence.paths import exists, is_a_pipe, is_file, is_folder, is_link
from treefold._guards.evidence.programs import Dates, variables_of
from treefold._guards.evidence.states import (
    ATTRIBUTES,
    BLANK,
    CONTESTED,
    DENIED,
    FILLED,
    FOLDER,
    FOLDERS_TIME,
    LEFT,
    LISTINGS,
    MISSING,
    PACKAGE,
    PLUG_INS,
    REMOTE,
    SPECIAL,
    TEMPORARY,
    TIMED,
    UNDATED,
    VARIABLES,
    Event,
    contents_before_a_link,
    entry_of,
    is_blank,
    is_of_a_file,
    look_at,
    rights_to,
    state_of,
)
from treefold._guards.evidence.updated_files import UpdatedFiles
from treefold._guards.tracing.late_cut import LateCut
from treefold._guards.tracing.services import is_a_machines_socket
from treefold._guards.tracing.system_calls import LOCKING, flags_of_an_open, path_in, path_of, peer_of, width_of_a_path
from treefold._libraries.cache_folders import is_a_librarys_temporary_file
from treefold._system.file_stamps import has_fixed_times, is_in_memory, is_stamped_by_a_server, opened, with_any_ctime
from treefold._system.mapped_writes import write_back

SIGNS = "/proc/treefold/"
"""A worker looks for names here to tell its tracer something, in order with its other calls."""
TASK_ENDED, IMPORT_LISTS, VARIABLE, GROUP = "task ended", "import lists", "variable ", "group "
LOOK_AWAY, LOOK_AGAIN = "look away", "look again"
"""Around what a thread does for treefold itself."""
TASK_OF = "task of "
"""Before the id of a job, and those of its call's earlier runs."""
ATTRIBUTES_OF, TIME_OF = "attributes of ", "time of "
"""Before a path, and before the number of a folder's inode."""

_HOWS = {
    "looked": "stat lstat access readlink chdir newfstatat statx faccessat faccessat2 readlinkat",
    "read": "execve execveat",
    "linked": "link linkat",
    "opened": "open openat openat2",
    "emptied": "creat unlink rmdir unlinkat",
    "wrote": "truncate mkdir mkdirat",
    "moved": "rename renameat renameat2",
}
_HOW = {call: how for how, calls in _HOWS.items() for call in calls.split()}
_MODE_OF_MKSTEMP = 0o600
_CLOCK_TICK_S = 0.05
_DESCRIPTOR, _NO_FOLLOW = re.compile(r"/proc/\w+/fd/\d+"), 0x100


class Recorder:
    def __init__(self, log: int, worker: int, temporary: tuple[str, ...]) -> None:
        """Paths that begin with one of `temporary` are the workers' own. The first holds their $TMPDIRs."""
        self._temporary, self._made_temporary = (temporary[0], entry_of(temporary[0])), set[str]()
        temporary += tuple(map(entry_of, temporary))
        self._log, self._worker, self._passing = log, worker, ("/proc/", "/dev/std", *temporary)
        self._installed, self._updated = InstalledFiles(temporary, self._note_once), UpdatedFiles(self._write)
        self._seen: set[tuple[object, ...]] = set()
        self._unwatched = Counter[int]()
        """By thread: how often it has asked for that, in blocks that may be nested."""
        self._importing: dict[int, int] = {}
        """By thread, for how many more paths a listing is the import system's."""
        self._pythons, self._obstacles, self._dates = ChildPythons(), Obstacles(), Dates()
        self._own, self._made, self._markers = OwnFiles(worker, temporary), MadeFiles(worker), Markers()
        self._effects: list[Callable[[], object]] = []
        """What is to be noted if the call at hand succeeds. One that fails makes nothing the task's own."""
        self._late_cut: Callable[[str], None] | None = None
        self._targets: list[str] = []
        """The paths that it is to write, make or remove."""
        self._blank: dict[str, str] = {}
        """By real path, the files that this task would have made, had they not been there, and has found empty."""
        self._unwritten: dict[str, Event] = {}
        """By real path, the files that this task has opened for updating, and may only be reading."""
        self._not_found: set[str] = set()
        """The real paths that this task has looked for in vain."""
        self._folders: dict[int, set[str]] = {}
        """Those that this task has looked at, by their inodes."""
        self._pipes = defaultdict[str, set[str]](set)
        """How the worker has used each named pipe."""
        self._devices: dict[int, tuple[bool, bool]] = {}

    def called(self, thread: int, call: str, arguments: Sequence[int]) -> Callable[[int], None] | LateCut | None:
        self._effects, self._targets, self._late_cut = [], [], None
        self._obstacles.begin(call)
        if self._unwatched[thread]:
            path = path_in(thread, arguments[: width_of_a_path(call)]) if call in _HOW else ""
            self._unwatched[thread] += (path == SIGNS + LOOK_AWAY) - (path == SIGNS + LOOK_AGAIN)
        elif call in _HOW:
            if self._importing and (left := self._importing.pop(thread, 0)) > 1:
                self._importing[thread] = left - 1
            self._named(thread, call, arguments)
        elif call == "close":
            self._made.closing(thread, arguments[0])
        elif call == "flock":
            self._made.locking(thread, arguments[0], only_tries=bool(arguments[1] & fcntl.LOCK_NB))
        elif call == "fcntl":
            if arguments[1] in LOCKING:
                self._made.locking(thread, arguments[0], only_tries=LOCKING[arguments[1]])
        elif call == "ftruncate":
            self._effects += self._made.cutting(path_of(thread, arguments[0])).effects
        elif call == "mmap":
            self._updated.mapping(thread, arguments[4])
        elif call.startswith("getdents"):
            if thread not in self._importing:
                folder = path_of(thread, arguments[0])
                self._note("searched" if self._pythons.is_importing(thread, folder) else "listed", folder)
        elif call.startswith("symlink"):
            self._linked(path_in(thread, arguments[1 : 1 + width_of_a_path(call)]))
        elif call in ("connect", "sendto"):
            peer = "" if (REMOTE,) in self._seen else peer_of(thread, call, arguments)
            if peer and not (peer.startswith(self._passing) or is_a_machines_socket(peer)):
                self._seen.add((REMOTE,))
                self._write(Event(REMOTE, peer, SPECIAL))
        else:
            self.lose_sight(f"fn used {call}")
        if not (self._effects or self._obstacles.may_be_met):
            return None
        returned = functools.partial(self._returned, call, self._obstacles.first_change, self._targets, self._effects)
        return LateCut(self._late_cut, returned) if self._late_cut else returned

    def _returned(
        self, call: str, first_change: str, targets: list[str], effects: list[Callable[[], object]], error: int
    ) -> None:
        removes = call.startswith(("unlink", "rmdir"))
        is_so_already = error == (errno.ENOENT if removes else errno.EEXIST) and _HOW.get(call) != "moved"
        met = first_change if is_so_already or error == errno.EISDIR else ""
        if met and not (f"{entry_of(met)}/".startswith(self._passing) or self._installed.cover("wrote", met)):
            self._obstacles.met(met)
        if not error or is_so_already:
            for effect in effects:
                effect()
            return
        for path in targets:
            folder = os.path.dirname(path.rstrip("/"))
            if removes and error == errno.ENOTEMPTY:  # The last to use a work folder may yet remove it.
                self._write(Event("wrote", path, real=os.path.realpath(path)))
            elif error in (errno.ENOENT, errno.ENOTDIR) and not is_folder(folder):
                self._note("looked", folder)
            elif error in (errno.EACCES, errno.EPERM, errno.EROFS):
                for each in filter(exists, (path, folder)):
                    self._write(Event(DENIED, each, state_of(DENIED, each)))

    def executed(self, thread: int) -> None:
        """The kernel opens a script's interpreter by itself."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            self._note("read", program := os.readlink(f"/proc/{thread}/exe"))
            self._pythons.executed(thread, program)
            for how, name in variables_of(thread, program):
                self._note_once(how, name)

    def _note_once(self, how: str, name: str) -> None:
        if (how, name) not in self._seen:
            self._seen.add((how, name))
            self._write(Event(how, name, SPECIAL if how == PACKAGE else state_of(how, name)))

    def lose_sight(self, why: str) -> None:
        if ("unwatched", why) not in self._seen:
            self._seen.add(("unwatched", why))
            self._write(Event("unwatched", why, SPECIAL))

    def _named(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        how, width = _HOW[call], width_of_a_path(call)
        path, rest = path_in(thread, arguments[:width]), arguments[width:]
        self._pythons.named(thread, path)
        self._note_pythons_listings()
        was_only_seen = self._obstacles.named(path, is_a_look=how == "looked")
        changed = path_in(thread, rest[:width]) if how in ("moved", "linked") else path
        if changed != path:
            self._obstacles.named(changed, is_a_look=False)
        self._markers.named(changed, call, rest)
        if path.startswith(SIGNS):
            self._heed(thread, path.removeprefix(SIGNS))
        elif _DESCRIPTOR.fullmatch(path) and _looks_only_at_a_link(call, rest):
            pass  # As the worker does to see what its programs wait for. That is no use of the file.
        elif how == "moved":
            self._moved(path, changed)
        elif how == "linked":
            self._note(how, path)
            self._note("wrote", changed, may_create=True)
        elif call.startswith("unlink"):
            self._made.opening(path)
            self._removed(path)
            self._effects += self._made.unlinking(path)
            if was_only_seen and self._targets:
                self._effects.append(functools.partial(self._obstacles.removed, path))
        else:
            if how == "opened":
                flags = flags_of_an_open(thread, call, arguments)
                self._obstacles.is_exclusive = bool(flags & os.O_EXCL)
                if flags & os.O_EXCL and rest[1] & 0o777 != _MODE_OF_MKSTEMP:
                    self._note("looked", path)
                how, may_create = _how_opened(flags), bool(flags & os.O_CREAT)
            else:
                may_create, flags = call.startswith("mkdir"), 0
            if how in ("emptied", "wrote", "updating"):
                self._made.opening(path)
            is_source = path.endswith(".py") and how in ("looked", "read")
            if is_source or how == "looked":
                if exists(f"/proc/{self._worker}/task/{thread}"):
                    how = "source" if is_source else how
                elif how == "looked":
                    how = "dated"
                    self._dates.looked(thread, path)
            elif how == "read":
                self._dates.read(thread, path)
            self._note(how, path, may_create, flags)
            if call in ("creat", "truncate") or flags & (os.O_CREAT | os.O_TRUNC):
                self._cutting(call, path, os.O_TRUNC if call == "creat" else flags)

    def _cutting(self, call: str, path: str, flags: int) -> None:
        effects, late = self._made.cutting(path, flags)
        self._effects += effects
        if late and call == "openat2":  # Its flags lie in no register.
            self._effects.append(functools.partial(self._write, Event(LEFT, os.path.realpath(path), CONTESTED)))
        else:
            self._late_cut = late

    def _removed(self, path: str) -> None:
        """What a link leads to stays as it is."""
        if not is_link(path):
            self._tell_if_filled(os.path.realpath(path))
            self._note("emptied", path)
        else:
            self._note_link("emptied", path, SPECIAL)
            self._effects.append(functools.partial(self._own.links.discard, entry_of(path)))

    def _linked(self, path: str) -> None:
        self._obstacles.named(path, is_a_look=False)
        if not exists(path, follow=False):
            self._note_link("wrote", path, MISSING)
            self._effects.append(functools.partial(self._own.links.add, entry_of(path)))

    def _note_link(self, how: str, path: str, state: str) -> None:
        if not (real := entry_of(path)).startswith(self._passing) and not self._installed.cover(how, real):
            self._made.named(how, self._own.behind_links(os.path.dirname(path)) + real[real.rfind("/") :], real, state)
            self._effects.append(functools.partial(self._made.changed, real, is_emptied=True))
            if state == MISSING:
                self._effects.append(functools.partial(self._write, Event("wrote", path, real=real)))

    def _moved(self, old: str, new: str) -> None:
        self._note("read", old)
        links, inside = self._own.beneath(old, new)
        self._removed(old)
        self._removed(new)
        self._effects += self._made.moving(entry_of(old.rstrip("/")), entry_of(new.rstrip("/")))
        self._effects.append(functools.partial(self._own.links.update, links))
        for link in links - {entry_of(new.rstrip("/"))}:
            self._note_link("wrote", link, MISSING)
        for path in inside:
            self._note("emptied", path)

    def _heed(self, thread: int, sign: str) -> None:
        if sign == IMPORT_LISTS:
            self._importing[thread] = 2
        elif sign == LOOK_AWAY:
            self._unwatched[thread] += 1
        elif sign == TIMED:
            self._write(Event(TIMED, "", SPECIAL))
        elif sign.startswith(ATTRIBUTES_OF):
            self._note_a_fact(ATTRIBUTES, sign.removeprefix(ATTRIBUTES_OF))
        elif sign.startswith(TIME_OF):
            for path in self._folders.get(int(sign.removeprefix(TIME_OF)), ()):
                self._note_a_fact(FOLDERS_TIME, path)
        elif sign.startswith(TASK_OF):
            self._made.begin_task(*sign.removeprefix(TASK_OF).split())
        elif sign == VARIABLES:
            for how, name in variables_of(thread, program=""):
                self._note_once(how, name)
        elif sign.startswith(VARIABLE):
            self._write(Event("variable", name := sign.removeprefix(VARIABLE), state_of("variable", name)))
        elif sign.startswith(GROUP):
            self._write(Event(PLUG_INS, name := sign.removeprefix(GROUP), state_of(PLUG_INS, name)))
        else:
            self._end_task(thread)

    def _end_task(self, thread: int) -> None:
        self._updated.take_reads()
        self._pythons.end_task()
        self._note_pythons_listings()
        for event in self._dates.that_count():
            self._write(event)
        for real, hows in self._pipes.items():
            if "read" in hows and hows.isdisjoint(("wrote", "emptied", "updating")):  # Another process feeds it.
                self._write(Event(REMOTE, real, SPECIAL))
        self._dates = Dates()
        self._seen.clear()
        self._not_found.clear()
        self._folders.clear()
        descriptors = os.listdir(f"/proc/{thread}/fd") if self._blank or self._unwritten else ()
        still_open = {path_of(thread, int(each)) for each in descriptors}  # A later task may fill those.
        blank = [real for real in self._blank if not self._tell_if_filled(real)]
        self._blank = {real: self._blank[real] for real in blank if real in still_open}
        for real, event in self._unwritten.items():  # No call that it stops at shows who asks for their sizes.
            is_written = real in still_open or look_at(real)[0] != event.state.partition(" -> ")[0]
            self._write(event._replace(how="wrote" if is_written else "looked"))
        self._unwritten.clear()
        for event in self._obstacles.end_task():
            self._write(event)
        for event in self._made.end_task(thread) + self._made.sync(filter(is_file, self._made_temporary)):
            self._write(event)
        for event in (each for each in self._markers.end_task() if not f"{each.name}/".startswith(self._passing)):
            self._write(event)
        while self._made_temporary:
            state = look_at(real := self._made_temporary.pop())[0]
            if is_of_a_file(state) and not is_a_librarys_temporary_file(real):
                self._write(Event(TEMPORARY, real, state))
        self._own.end_task()
        self._write(Event("wrote", TASK_ENDED))

    def _note(self, how: str, path: str, may_create: bool = False, flags: int = 0, listing: str = "") -> None:
        named, path = path, self._own.behind_links(path)
        key, keeps = (how, path, may_create, flags & os.O_APPEND), takes_what_is_there(flags)
        if key in self._seen or not path.startswith("/") or ("/.." not in path and self._installed.cover(how, path)):
            return
        self._seen.add(key)
        state, real = look_at(path)
        if path.startswith(self._passing) and real != path:  # Such a name is gone by the next run.
            state, path = state.partition(" -> ")[0], real
        if f"{real}/".startswith(self._passing):
            if os.path.dirname(real).startswith(self._temporary) and (may_create or how == "emptied"):
                self._made_temporary.add(real)
            return
        if state.startswith(SPECIAL) and is_a_pipe(real):
            self._pipes[real].add(how)
        if state.startswith(SPECIAL) or self._installed.cover(how, real):
            is_a_link = real.startswith("/") and real != (plain := os.path.normpath(path))
            if is_a_link and how not in ("emptied", "wrote") and not self._installed.cover(how, plain):
                self._write(Event("link", path, state_of("link", path), path))
            return
        if how == "looked" and state.startswith(FOLDER):
            with contextlib.suppress(OSError):
                self._folders.setdefault(os.stat(real).st_ino, set()).add(path)
        self._made.named(how, path, real, state, flags)
        may_find_nothing = keeps or (how == "updating" and state != MISSING)  # inotify skips that read.
        if is_blank(state) and ((may_find_nothing and real not in self._own.of_the_task) or real in self._blank):
            # What it would have read there is an input, although it has made the file.
            self._blank.setdefault(real, "")
            if how in ("read", "updating"):
                self._blank[real] = path
                self._write(Event(BLANK, path, MISSING))
                if state != MISSING and how == "read":
                    return
        if state == MISSING and how == "looked":
            self._not_found.add(real)
        elif self._not_found and (may_create or how in ("emptied", "wrote")):
            self._note_new_folders_above(real)
        if state == MISSING and may_create:
            how = "emptied"
        if how in ("emptied", "wrote"):
            self._seen.remove(key)
            self._targets.append(path)
            self._effects.append(lambda: self._changed(Event(how, path, state, real), key, not keeps))
            return
        if not self._own.is_news(how, real, state, is_sure=not keeps):
            return
        needs = {"read": os.R_OK, "updating": os.R_OK | os.W_OK}.get(how)
        if needs and is_of_a_file(state) and needs & ~rights_to(path):
            self._write(Event(DENIED, path, state_of(DENIED, path)))
        if how == "linked":
            how = "read"
            for kind, content in contents_before_a_link(path, with_any_ctime(state)) if is_of_a_file(state) else ():
                self._write(Event(kind, path, content, real))
        event = Event(how, path, (listing or state_of(how, path)) if how in LISTINGS else state, real)
        if how == "dated" and is_of_a_file(state) and named == path:
            self._dates.looks[path], event = event, event._replace(how="looked")
        if how == "updating" and is_of_a_file(state):
            if may_create or _is_fresh(real):
                self._write(event._replace(how="wrote"))
            else:
                self._unwritten.setdefault(real, event)
        self._write(
            event._replace(how="read") if how == "updating" and not self._updated.awaits_a_read(event) else event
        )

    def _note_a_fact(self, how: str, path: str) -> None:
        if not f"{(real := os.path.realpath(path))}/".startswith(self._passing) and not self._installed.cover(
            how, real
        ):
            self._write(Event(how, path, state_of(how, path), real))

    def _changed(self, event: Event, key: tuple[object, ...], is_sure: bool) -> None:
        self._seen.add(key)
        self._own.is_news(event.how, event.real, event.state, is_sure=is_sure)
        self._made.changed(event.real, is_emptied=event.how == "emptied")
        if event.how == "emptied":
            self._updated.emptied(event.real)
        self._write(event)

    def _note_pythons_listings(self) -> None:
        while self._pythons.listings:
            folder, state = self._pythons.listings.pop()
            self._note("listed", folder, listing=state)

    def _note_new_folders_above(self, output: str) -> None:
        """Another worker may have made one between our look and the task's own, so that the task did not."""
        for folder in filter(is_folder, self._not_found.intersection(map(str, PurePath(output).parents))):
            self._not_found.remove(folder)
            self._write(Event("wrote", folder, real=folder))

    def _tell_if_filled(self, real: str) -> bool:
        if is_filled := bool(self._blank.get(real)) and not is_blank(look_at(real)[0]):
            self._write(Event(BLANK, self._blank[real], FILLED))
        return is_filled

    def _write(self, event: Event) -> None:
        os.write(self._log, event.line())
        if event.how == "read" and is_of_a_file(event.state):
            if self._may_keep_its_times(event.real):
                self._write(event._replace(how=UNDATED))
            with contextlib.suppress(OSError), opened(os.fsencode(event.real)) as file:
                write_back(file)  # Another process may have it mapped.

    def _may_keep_its_times(self, path: str) -> bool:
        """Through a change: in memory, or if an image's builder has set them."""
        try:
            status = os.stat(path)
        except OSError:
            return False
        if status.st_dev not in self._devices:
            self._devices[status.st_dev] = is_in_memory(status), is_stamped_by_a_server(status)
        in_memory, is_stamped = self._devices[status.st_dev]
        return in_memory or (has_fixed_times(status) and not is_stamped)


def _is_fresh(path: str) -> bool:
    """Another write may then leave its times as they are."""
    with contextlib.suppress(OSError):
        return abs(time.time() - os.stat(path).st_ctime) < _CLOCK_TICK_S
    return True


def _looks_only_at_a_link(call: str, after_the_path: Sequence[int]) -> bool:
    if call in ("newfstatat", "statx"):
        return bool(after_the_path[call == "newfstatat"] & _NO_FOLLOW)
    return call in ("lstat", "readlink", "readlinkat")


def _how_opened(flags: int) -> str:
    if flags & (os.O_PATH | os.O_DIRECTORY):
        return "looked"
    if flags & os.O_TRUNC:
        return "emptied"
    return {os.O_RDONLY: "read", os.O_WRONLY: "wrote"}.get(flags & os.O_ACCMODE, "updating")
