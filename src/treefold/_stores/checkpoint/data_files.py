"""What a job's workers have used outside the job, and whether it is all as it was. See `_guards/evidence/states`."""

import os
import queue
import weakref
from collections import defaultdict, deque
from collections.abc import Collection, Container, Iterable
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.tree import Span
from treefold._errors import InputChanged
from treefold._guards.evidence.states import (
    ADDED,
    AT_THE_END,
    ATTRIBUTES,
    BLANK,
    BYTES,
    COMPILED,
    CONTENT_OF,
    CONTESTED,
    DATE,
    DENIED,
    EXPOSED,
    FILLED,
    FOLDER,
    FOLDERS_TIME,
    FOUND,
    INSTALLED,
    JOB,
    LEFT,
    LOGGED,
    MADE,
    MARKER,
    MISSING,
    NEW,
    OUT_OF_REACH,
    OUTPUTS,
    OUTPUTS_LINK,
    PLUG_INS,
    PROGRAM,
    REMOTE,
    REWRITTEN,
    SET_UP,
    SPECIAL,
    TAKEN_OVER,
    TEMPORARY,
    TIMED,
    UNDATED,
    UNSIGNED,
    UPDATED,
    VARIABLES,
    Addition,
    Use,
    is_of_a_file,
    real_path_of,
    size_in,
    state_of,
)
from treefold._guards.evidence.syncing import Syncer
from treefold._report.words import first_few
from treefold._report.written_files import WrittenFiles
from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._stores.checkpoint.callers_copies import CALLERS, CallersCopies, flush_maps, has_the_same_content
from treefold._stores.checkpoint.contents import FileContents, StatesOnNodes, contents_among
from treefold._stores.checkpoint.earlier_workers import EarlierWorkers
from treefold._stores.checkpoint.files import Place
from treefold._stores.checkpoint.left_files import LeftFiles
from treefold._stores.checkpoint.skipped_writes import SkippedWrites
from treefold._system.file_stamps import times_at, with_any_ctime

FileList = dict[str, list[list[str]]]
"""Pairs of a name and its state, by how it was used."""
_States = dict[tuple[str, str], set[str]]
"""By way and name."""

_LEAST_SEALED = 10_000  # A job may have a file for each of a million items, so a long list is not written again.
_WORDS = {
    **dict.fromkeys((*CONTENT_OF, BLANK, FOUND, INSTALLED), "the file {}"),
    DENIED: "the rights to {}",
    FOLDERS_TIME: "the mtime of {}",
    ATTRIBUTES: "the extended attributes of {}",
    "link": "the link {}",
    "listed": "the names in {}",
    "searched": "the modules in {}",
    PLUG_INS: "the plug-ins in the group {}",
    "variable": "${}",
    VARIABLES: "${}",
    COMPILED: "${}",
    "library": "the version of {}",
}
_DOUBTS = {
    UNSIGNED: "emptied {}, which only a file system with extended attributes would show",
    CONTESTED: "changed {} from a node that was paused or cut off",
    EXPOSED: "changed {}, which has a further hard link, from an earlier run's node",
}
_SPOILT = "changed after its item had written it, as when a paused worker of an earlier run wakes"
_EXPOSED = "has a further hard link, so an earlier run's worker that had begun it could not be shut out"
_VOUCHED_FOR = Use("unwatched", "the run that saved had same_inputs=True", SPECIAL)
_KNOWN_WAYS = {*_WORDS, *OUTPUTS, BYTES, DATE, JOB, LOGGED, OUTPUTS_LINK, PROGRAM, REMOTE, REWRITTEN, SET_UP, TIMED}
_KNOWN_WAYS |= {UNDATED}
_OF_A_FILE = ("read", "looked", "dated", UNDATED)


class Obstacle(NamedTuple):
    """Why a save of this very job cannot be used unless the user says so."""

    reason: str
    remedy: str


class DataFiles:
    def __init__(
        self, states_on_nodes: StatesOnNodes, working_folder: str, ignored: IgnoredFiles, *, is_vouched_for: bool
    ) -> None:
        self._states_on_nodes, self._is_vouched_for = states_on_nodes, is_vouched_for
        self.news: queue.SimpleQueue[tuple[list[Use], int | None]] = queue.SimpleQueue()
        """What workers have used, with the item if its attempt failed. Any thread may add to it."""
        self._of_failures = defaultdict[int, list[Use]](list)
        self._of_tasks: queue.SimpleQueue[tuple[Span, list[Use]]] = queue.SimpleQueue()
        self._known = {Use("read", working_folder, FOLDER)}  # Every worker looks for it, and few jobs need it.
        self._hidden_at_home = os.path.realpath(os.path.expanduser("~")).rstrip("/") + "/."
        here = os.path.realpath(working_folder)
        self._in_sight = (f"{here}/",) * here.startswith(self._hidden_at_home)
        self._sealed: list[FileList] = []
        self._open = _empty()
        self._contents = FileContents(states_on_nodes)
        self._callers_copies = CallersCopies(working_folder)
        self.skipped_writes = SkippedWrites(states_on_nodes, ignored)
        self.earlier_workers = EarlierWorkers(states_on_nodes)
        self._ignored, self._left_files = ignored, LeftFiles(states_on_nodes, self._contents, ignored)
        self._written_files = None if is_vouched_for else WrittenFiles()
        self._temporary = deque[tuple[Span, list[Use]]]()
        """What tasks have left in their $TMPDIRs. It is litter for as long as nothing could have told of its paths."""
        self.may_have_told_paths = False
        self._syncer, self._unsynced_logs = Syncer(), dict[str, OSError]()
        self.added_to: set[str] = set()
        """The files that may not grow once all items are done."""
        weakref.finalize(self, setattr, self._contents, "is_stopped", True)
        self._add([_VOUCHED_FOR] * is_vouched_for)
        if not is_vouched_for:
            flush_maps()

    def note(self, uses: list[Use], task: Span, failed_item: int | None) -> None:
        """From any thread. What a task has made counts once any of it is saved, since a repeat may rewrite it."""
        self.news.put(([use for use in uses if use.how == REWRITTEN or use.state == UPDATED], None))  # It is said once.
        self.skipped_writes.note(uses)
        if left := [use._replace(how=LEFT) for use in uses if use.how == TEMPORARY]:
            self._temporary.append((task, left))
        self.earlier_workers.note(uses, task)
        made = [use for use in uses if use.how in OUTPUTS and use.how not in (TEMPORARY, TAKEN_OVER, NEW)]
        if any(use.how in (LEFT, ADDED, REMOTE) for use in uses):
            self.may_have_told_paths = True
        versions = {(use.name, use.state) for use in made}  # Their digests go with them, so that no node takes another.
        digests = {use for use in uses if use.how == BYTES and (use.name, use.state.partition("\0")[0]) in versions}
        inputs = [use for use in uses if use.how not in (*OUTPUTS, REWRITTEN) and use not in digests]
        beside = self._callers_copies.uses_beside(use for use in inputs if use not in self._known)
        self.news.put(([*inputs, *beside], failed_item))
        if made:
            self._of_tasks.put((task, [*made, *digests]))

    def note_job(self, job_id: str) -> None:
        self._add([Use(JOB, job_id, SPECIAL)])

    def check_outputs(self, entry: Place) -> None:
        """As the call ends, and before its last save."""
        for words, found in (_SPOILT, self.earlier_workers.spoilt()), (_EXPOSED, sorted(self.earlier_workers.exposed)):
            if paths := [path for path in found if not self._ignored.matches(path)]:
                self._add(Use(LEFT, path, CONTESTED) for path in paths)
                raise InputChanged(
                    f"{first_few(paths)} {words}. Check the file, and list it in ignore_files=[...]. "
                    f"To map the items again, remove {entry}."
                )

    def lists(
        self,
        bad_items: Container[int],
        sources: Container[str],
        done: Iterable[Span] = (),
        *,
        is_finished: bool = False,
    ) -> list[FileList]:
        """All so far. Only the last may differ the next time. The job's facts cover the Python files in `sources`."""
        parts = self._written_files.new_parts() if self._written_files else []
        uses = [Use(LOGGED, path, Addition(*part).state()) for path, part in parts]
        self.skipped_writes.note(uses)
        while not self.news.empty():
            new, failed_item = self.news.get()
            (uses if failed_item is None else self._of_failures[failed_item]).extend(new)
        for item in [item for item in self._of_failures if item in bad_items]:
            uses += self._of_failures.pop(item)
        while self._temporary and (self.may_have_told_paths or (self._written_files and self._written_files.has_any)):
            self._of_tasks.put(self._temporary.popleft())
        saved = ranges.union(done)
        for task, made in [self._of_tasks.get() for _ in range(self._of_tasks.qsize())]:
            if ranges.touching(saved, task):
                uses += (use for use in made if use.how != MARKER or self._is_for_the_script(use))
            else:
                self._of_tasks.put((task, made))
        needed = (use for use in uses if not (use.how == "source" and use.name in sources))
        self._want(self._add(use._replace(how="read") if use.how == "source" else use for use in needed))
        self._add(each._replace(state=f"{each.state}\0{content}") for each, content in self._contents.news())
        if is_finished:  # A lost node's items may have added more than any task has told of.
            self.added_to = self._left_files.added_to(self._known)
            self._add(Use(LEFT, path, AT_THE_END + times_at(path)) for path in self.added_to)
        if sum(map(len, self._open.values())) >= _LEAST_SEALED:
            self._sealed, self._open = [*self._sealed, self._open], _empty()
        logs = {*self._unsynced_logs, *(use.name for use in uses if use.how == LOGGED)}
        self._unsynced_logs = self._syncer.failures_among(logs)
        for error in self._unsynced_logs.values():
            raise error
        return [*self._sealed, {how: [*pairs] for how, pairs in self._open.items()}]

    def adopt(self, lists: list[FileList], entry: Place) -> None:
        self._want(self._add(_uses_in(lists)))
        if not self._is_vouched_for:
            self.added_to = self._left_files.added_to(_uses_in(lists))
            self.earlier_workers.adopt(_uses_in(lists))
            self.skipped_writes.adopt([*_uses_in(lists)], entry)

    def left_for_set_ups(self, lists: list[FileList]) -> tuple[set[str], list[tuple[str, int]]]:
        """A save's outputs, and what its set-ups had done."""
        outputs = {name for how, name, state in _uses_in(lists) if how in (LEFT, ADDED) and is_of_a_file(state)}
        fates = [(name, int(state)) for how, name, state in _uses_in(lists) if how == SET_UP]
        return {path for path in outputs if not self._ignored.matches(path)}, fates

    def programs_to_keep(self, lists: list[FileList]) -> dict[str, bytes]:
        """The builds that have made a save, if any node still has them. Else no node could take part."""
        programs = _builds_among(_uses_in(lists))
        paths = [name for name in programs if name.startswith("/")]
        answers = zip(paths, self._states_on_nodes([(PROGRAM, path) for path in paths]), strict=True)
        kept = {path for path, now in answers if programs[path] in now}
        if not self._is_vouched_for:  # Else a build's other names may lead elsewhere by now.
            compared = {use.name for use in _uses_in(lists) if use.how in ("read", INSTALLED)}
            kept |= compared.intersection(paths)
            builds = {programs[path] for path in kept}
            kept = {name for name, digest in programs.items() if digest in builds}
        return {name: programs[name].encode() for name in kept}

    def obstacle(self, lists: list[FileList], *, is_finished: bool = False) -> Obstacle | None:
        """For a save whose inputs are the same, as far as anybody can tell."""
        uses = [] if self._is_vouched_for else [*_uses_in(lists)]
        if paths := self._left_files.some_changed(uses) or self._left_files.lost_markers(uses):
            return Obstacle(
                f"what the saved items left in {first_few(paths)} has changed or is gone",
                "put that back, or list it in ignore_files=[...] if nothing needs it: it will not be written again"
                + '. Open a log with "a", and redirect with >>' * any(it[:2] == (LOGGED, paths[0]) for it in uses),
            )
        for state, doubt in _DOUBTS.items():
            if paths := sorted({it.name for it in uses if it.state == state and not self._ignored.matches(it.name)}):
                return Obstacle(
                    f"a repeat of a saved item may have {doubt.format(first_few(paths))}",
                    "check the items' files, and list them in ignore_files=[...]",
                )
        if is_finished and (paths := self._left_files.some_grown(uses)):
            return Obstacle(
                f"{first_few(paths)} has grown since the saved call ended, as by later rounds' rows",
                "list it in ignore_files=[...] if the script does not go by what it holds",
            )
        if peer := next((use.name for use in uses if use.how == REMOTE), ""):
            return Obstacle(
                f"the saved items used the network ({peer}), and what they read there may have changed",
                "pass same_inputs=True if it has not",
            )
        return None

    def first_changed(self, lists: list[FileList], *, reads_times: bool = False) -> str:
        """The words for an input. Each node may have a copy of its own of a file, and this machine none."""
        if self._is_vouched_for:
            return ""
        states, uses = defaultdict[tuple[str, str], set[str]](set), dict.fromkeys(_uses_in(lists))
        for how, name, _ in uses:
            if how.removeprefix(CALLERS) not in _KNOWN_WAYS:
                return f"inputs that nobody watched ({name}). If those are the same, pass same_inputs=True"
        reads_times |= any(use.how == TIMED for use in uses)
        uses = dict.fromkeys(_without_looks_at_outputs(uses, self.skipped_writes.ignored_among(uses)))
        inputs = (use for use in uses if use.how in _OF_A_FILE)
        for each, is_as_written in self.skipped_writes.verdicts(inputs).items():
            if not is_as_written:
                return _WORDS["read"].format(each.name)
            del uses[each]
        for how, name, state in uses:
            if how in _WORDS and not (how == "looked" and ("read", name, state) in uses):  # Readers look first.
                states[how, name].add(state)
        for use in [use for use, then in states.items() if use[0] == BLANK and FILLED in then]:
            if ("read", use[1]) not in states:
                del states[use]
        left = {name for how, name, _ in uses if how == LEFT}
        for _, name in [use for use in states if use[0] == FOUND]:
            if name in left or self._ignored.matches(name):
                del states[FOUND, name]
        # A job may have a million files. If the nodes see one as this machine does, it speaks for its neighbours.
        samples = {os.path.dirname(use[1]): use for use, then in states.items() if _is_here(*use, then)}
        answers = zip(samples.items(), self._states_on_nodes([*samples.values()]), strict=True)
        shared = {folder for (folder, use), now in answers if now == states[use]}
        doubted = [use for use in states if not (os.path.dirname(use[1]) in shared and _is_here(*use, states[use]))]
        present = dict(zip(doubted, self._states_on_nodes(doubted), strict=True))
        differing = {use: now for use, now in present.items() if not _is_same(use[0], states[use], now)}
        programs = _builds_among(uses)
        differing = {use: now for use, now in differing.items() if not (use[1] in programs and states[use] <= now)}
        doubts: list[Use] = []
        for (how, name), now in ((use, now) for use, now in present.items() if self._callers_copies.covers(*use)):
            own, then = Use(how, name, state_of(how, name)), states[how, name]
            if own.state not in then and own._replace(how=CALLERS + how) not in uses:
                doubts += [own] * (own.state not in now)
            elif then <= now:  # A node that has another copy sits out.
                differing.pop((how, name), None)
        contents = contents_among(uses)
        changed = self._first_with_other_content(states, differing, {} if reads_times else contents)
        changed = changed or self._first_changed_under_its_times(uses, differing)
        changed = changed or self._first_changed_here(doubts, states, present, contents)
        if changed and changed[0] in (VARIABLES, COMPILED):
            names = [{*each.split()} for each in states[changed] | present[changed]]
            changed = VARIABLES, min(set.union(*names) - set.intersection(*names), default="")
        return _WORDS[changed[0]].format(changed[1]) if changed else ""

    def _first_changed_here(
        self, doubts: list[Use], saved: _States, present: _States, contents: dict[Use, set[str]]
    ) -> tuple[str, str] | None:
        """Of the caller's files that have other times than before. The nodes' copies have proved the same."""
        for own in doubts:
            use = own.how, own.name
            versions = [Use(BYTES, own.name, state) for state in present[use] if is_of_a_file(state)]
            known = {content for version in versions for content in contents.get(version, ())}
            known = known or {*self._contents.now(versions if own.how == "read" else ()).values()}
            if not has_the_same_content(own, saved[use], known):
                return use
        return None

    def _first_changed_under_its_times(self, uses: Collection[Use], differing: _States) -> tuple[str, str] | None:
        """Of those that have the same times, which is no evidence in memory, nor if an image's builder has set them."""
        then = contents_among(uses)
        marked = (use for use in uses if use.how == UNDATED)
        versions = [
            Use(BYTES, name, state) for _, name, state in marked if state in differing.get(("read", name), {state})
        ]
        now = self._contents.now(versions)
        return next((("read", each.name) for each in versions if then.get(each) != {now.get(each)}), None)

    def _first_with_other_content(
        self, saved: _States, present: _States, contents: dict[Use, set[str]]
    ) -> tuple[str, str] | None:
        """No file is read if a size shows a change, or if one has no saved content."""

        def known(use: tuple[str, str], state: str) -> set[str]:
            """A file's contents, each with where its path leads. Failing that, its state."""
            version = Use(CONTENT_OF.get(use[0], ""), use[1], state)
            found = contents.get(version) or contents.get(version._replace(state=with_any_ctime(state))) or ()
            return {each + "".join(state.partition(" -> ")[1:]) for each in found} or {state}

        wanted = []
        for use, now in present.items():
            sizes = {size_in(state) for state in saved[use] if known(use, state) != {state}}
            new = [*filter(is_of_a_file, now - saved[use])]
            if not (sizes and sizes.issuperset(map(size_in, new))):
                return use
            wanted += [Use(CONTENT_OF[use[0]], use[1], state) for state in new]
        then = {use: {each for state in saved[use] for each in known(use, state)} for use in present}
        found = self._contents.now(wanted)
        contents = contents | {version: {found.get(version, "unknown")} for version in wanted}
        now_of = ((use, {each for state in now for each in known(use, state)}) for use, now in present.items())
        return next((use for use, now in now_of if not _is_same(use[0], then[use], now)), None)

    def _is_for_the_script(self, marker: Use) -> bool:
        """Libraries leave empty folders among the hidden ones at home, and on disks that only a node has."""
        is_hidden = marker.name.startswith(self._hidden_at_home) and not marker.name.startswith(self._in_sight)
        return not is_hidden and FOLDER in (marker.state, state_of(LEFT, marker.name))

    def _add(self, uses: Iterable[Use]) -> list[Use]:
        """It gives the new ones."""
        new = [use for use in dict.fromkeys(uses) if use not in self._known]
        self._known.update(new)
        for how, name, state in new:
            self._open.setdefault(how, []).append([name, state])
        return new

    def _want(self, uses: list[Use]) -> None:
        contents = contents_among(uses)
        for how, name, state in uses:
            if (is_an_output := how in (LEFT, MADE)) and self._needs_no_digest(Use(how, name, state)):
                continue
            kind = BYTES if how == LEFT else CONTENT_OF.get(how)
            if kind and is_of_a_file(state) and (version := Use(kind, name, state)) not in contents:
                self._contents.want(version, can_wait=is_an_output)

    def _needs_no_digest(self, output: Use) -> bool:
        """A worker that is updating it would take our read for its own."""
        path = real_path_of(output)
        update = Use(REWRITTEN, path, SPECIAL) if output.how == MADE else Use(LEFT, path, UPDATED)
        return update in self._known or self._ignored.matches(path)


def _empty() -> FileList:
    return {"read": []}


def _uses_in(lists: list[FileList]) -> Iterable[Use]:
    for each in lists:
        yield from (Use(how, name, state) for how, pairs in each.items() for name, state in pairs)


def _builds_among(uses: Iterable[Use]) -> dict[str, str]:
    """Those that a node can be asked for. A second word stands for the packages of a script's own Python."""
    return {use.name: use.state for use in uses if use.how == PROGRAM and " " not in use.state}


def _without_looks_at_outputs(uses: Collection[Use], ignored: set[str]) -> Iterable[Use]:
    """Nor does it count that items have read the `ignored` ones, as they do to fill a volume through a map."""
    outputs = {use.name for use in uses if use.how == REWRITTEN}
    for use in uses:
        if ignored and use.how in (*_OF_A_FILE, MADE, BLANK) and real_path_of(use) in ignored:
            continue
        is_a_look = use.how in (MADE, "looked", "dated") or (use.how == "read" and not is_of_a_file(use.state))
        if not (is_a_look and outputs and (use.name in outputs or real_path_of(use) in outputs)):
            yield use


def _is_same(how: str, then: set[str], now: set[str]) -> bool:
    """Some nodes may lack what was there, as they may in any run."""
    if how == COMPILED:  # Those that were set are compared by themselves.
        return {*" ".join(now).split()} <= {*" ".join(then).split()}
    if how == MADE:
        return now - {MISSING, OUT_OF_REACH} <= then
    return then == now or (how != "variable" and then == now - {MISSING, OUT_OF_REACH})


def _is_here(how: str, name: str, states: set[str]) -> bool:
    """Whether this machine has the very file, unchanged."""
    return how in CONTENT_OF and all(map(is_of_a_file, states)) and states == {state_of(how, name)}
