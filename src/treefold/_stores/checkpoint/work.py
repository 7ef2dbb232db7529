"""The values of a job's finished spans: found in its folder at the start, merged as they come, and saved."""

import contextlib
import functools
import io
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, Protocol

from treefold._engine.core import ranges
from treefold._engine.core.tree import Span, first_span
from treefold._errors import InputChanged, NotSerializable
from treefold._report.words import first_few
from treefold._shipping.call.parts import Parts
from treefold._stores.checkpoint.data_files import FileList, Obstacle
from treefold._stores.checkpoint.durable import Encoded, FindClass
from treefold._stores.checkpoint.entry import NEEDED_BY, RETURNED, VOID, Entry, Index, Part, this_build
from treefold._stores.checkpoint.files import Content, Damaged, Foreign, NewerFormat, Place, Unreadable, status_of
from treefold._stores.checkpoint.folder import CheckpointFolder, entry_at
from treefold._stores.checkpoint.kept_output import KeptOutput
from treefold._stores.checkpoint.previews import Previews
from treefold._stores.checkpoint.script import script
from treefold._stores.checkpoint.stored import Stored
from treefold._stores.places.attempts import check_attempt

KEPT_BYTES = 4 << 20
"""A larger value is kept only on disk, once it is saved."""
_SELDOM_DIFFER = ("module ", "library ", "variable ", "settings ")
_MOST_READINGS = 4
"""Of an entry whose writer keeps replacing its saves."""


class CallHooks(Protocol):
    """What only the call knows."""

    count: int

    def facts(self) -> dict[str, str]: ...
    def files(self, done: list[Span]) -> list[FileList]: ...
    def digest_of_items(self, span: Span, like: str = "") -> str: ...
    def differences(self, facts: dict[str, str]) -> list[str]: ...
    def first_changed(self, facts: dict[str, str], files: list[FileList], processor: str) -> str: ...
    def obstacle(self, files: list[FileList], *, is_finished: bool) -> Obstacle | None: ...
    def bad_items(self) -> dict[int, str]: ...
    def adopt(self, facts: dict[str, str], files: list[FileList], bad_items: dict[int, str], entry: Place) -> None: ...
    def untried(self, span: Span) -> dict[int, Any]: ...
    def adopt_untried(self, values: dict[int, Any]) -> None: ...
    def forget_values(self, span: Span) -> None: ...
    def import_class(self, module: str, name: str) -> type | None: ...
    def encode(self, value: Any) -> Encoded: ...


@dataclass
class _Match:
    entry: Entry
    saves: list[tuple[str, Index]]
    """The newest first."""
    files: list[FileList]
    items: dict[Span, str]
    """The saved items that this job has too, with their digests."""
    count: int
    """This job's."""
    damage: list[Damaged]
    is_the_same_job: bool = False
    """Whether the items that it has yet to save are this job's too."""

    @property
    def newest(self) -> Index:
        return self.saves[0][1]

    def parts(self) -> Iterator[Part]:
        """Those that this job can use, the best first."""
        newest, vouched = self.newest, ranges.union(self.items)
        for _, index in self.saves:
            # In format 1, an earlier save may be of other items or nodes.
            is_alike = index.processor == newest.processor and {*index.items} <= {*newest.items}
            for part in index.parts if is_alike else ():
                start, stop = part.span
                is_ours = 0 <= start < stop <= self.count and ranges.contains(vouched, part.span)
                if is_ours and first_span(start, stop, self.count, self.count) == part.span:
                    yield part

    def untried_in(self, part: Part) -> list[Part]:
        index = next(index for _, index in self.saves if part in index.parts)
        return [each for each in index.untried if ranges.contains([part.span], each.span)]

    def size(self) -> int:
        return ranges.size(ranges.union(part.span for part in self.parts()))

    def is_finished(self) -> bool:
        """A call may have all its items, and its script never have gone on to another."""
        has_gone_on = self.entry.has_flag(RETURNED) or self.newest.count != self.count
        return self.size() == self.count and has_gone_on

    def is_outdated(self) -> bool:
        return next(self.entry.indexes([]), None) != self.saves[0]


class FinishedWork(Parts[Stored]):
    def __init__(
        self,
        folder: CheckpointFolder,
        entry: Entry,
        job: CallHooks,
        say: Callable[[str], None],
        output: KeptOutput | None = None,
        previews: Previews | None = None,
    ) -> None:
        """`entry` is a new one. `say` is for what the user should know."""
        super().__init__(job.count, Stored)
        self._folder, self._entry, self._job, self._say = folder, entry, job, say
        self._output = output or KeptOutput()
        self._previews = previews
        self._preview: tuple[ranges.Ranges, str] = [], ""
        """The items of the last one that was stored, and its file."""
        self._items: dict[Span, str] = {}
        self._untried: dict[int, Stored] = {}
        """The values of single items that the last save keeps for the trial of `op`."""
        self._files: list[tuple[FileList, str]] = []
        """Each list of the job's files, and where it is stored."""
        self._repeat, self._has_entry, self._has_played = 0, False, False
        self._saved_spans: tuple[set[Span], set[Span]] | None = None
        """Those of the parts and of the total in this entry's last save."""
        self._inherited: Index | None = None
        """The earlier run's save, if this one goes on in its entry."""
        self._nearest: list[tuple[int, float, list[str], Place]] = []
        self._blocked: list[tuple[Index, Entry, Obstacle]] = []
        """Saves of this job of which no item can be used."""
        self._damage: list[Damaged] = []
        self._written: set[Place] = set()
        """The entries that this call has saved to."""
        self._adopted: set[Place] = set()
        """Those of this very job that it has resumed from."""
        self._job_id = ""
        self.saved: ranges.Ranges = []
        self.failure = ""
        """Why the last save failed, if it did."""
        self.is_saving = True
        self.on_unsavable: Callable[[NotSerializable], None] | None = None
        """For a call that has not asked for a checkpoint. It is told in place of the caller."""

    @property
    def has_large_values(self) -> bool:
        return any(held.is_on_disk for held in self._parts.values())

    @property
    def _spans(self) -> tuple[set[Span], set[Span]]:
        return {*self._parts}, {*self._total}

    def note_job(self, job_id: str) -> None:
        """If this machine dies the nodes go on with it, until the run that finds this ends it."""
        self._job_id = job_id
        with contextlib.suppress(OSError):  # Each save tries again, and tells of a failure.
            self._set_flags()

    def _set_flags(self) -> None:
        self._entry.set_flag(NEEDED_BY + script.run)
        if self._job_id:
            self._entry.note_job(self._job_id)

    def note_return(self) -> None:
        script.passed.update(self._adopted, self._written)
        script.returned.append(self.path)

    def doubtful_jobs(self) -> set[str]:
        """Earlier runs of this one whose entries are still held, which does not show that their callers live."""
        jobs = set[str]()
        for entry in map(entry_at, self._adopted):
            with contextlib.suppress(FileNotFoundError):
                jobs.update(entry.jobs() if entry.may_be_held_by_the_dead() else ())
        return jobs

    # Resuming

    def resume(self, processors: set[str]) -> None:
        """Take up the best save of this very job, for nodes with one of these `processors`, if any is known."""
        matches = self._matches(processors)
        # To ask again for what it has been given suggests that something unseen has changed, such as a database.
        repeated = (each for each in matches if each.is_the_same_job and each.entry.path in script.finished)
        self._repeat = max((each.newest.repeat + 1 for each in repeated), default=0)
        alike = [each for each in matches if each.newest.repeat == self._repeat]
        if self._take_up_the_best(alike, processors):
            return
        if blocked := [each for each in self._blocked if each[0].repeat == self._repeat]:
            _, entry, (reason, remedy) = max(blocked, key=lambda each: each[0].saved_at)
            if not (entry.path in script.finished or entry.has_ended()):
                raise InputChanged(
                    f"the checkpoint is kept, but not used: {reason}. To resume, {remedy}. "
                    f"To map those items again, remove {entry.path}."
                )
            self._say(f"starting afresh, since {reason}")
        elif matches and not alike:
            self._say("starting afresh, since what is saved is for another call with the same inputs, in one process")
        elif self._nearest and not alike:
            *_, differences, path = min(self._nearest)
            if path not in script.finished | script.passed | script.found_to_differ:  # Else it is only a new round.
                script.found_to_differ.add(path)
                self._say(f"starting afresh, since this job differs from what is saved in {first_few(differences)}")
        elif self._damage:
            self._say("starting afresh")

    def differences(self) -> list[str]:
        """After `resume`, if the folder has saves of another job and none of this one."""
        if self._adopted:
            return []
        nearest = min(self._nearest, key=lambda each: each[:3], default=None)
        return ["its items"] if self._parts else nearest[2] if nearest else []

    def _matches(self, processors: set[str]) -> list[_Match]:
        return [match for entry in self._worth_reading() if (match := self._match(entry, processors))]

    def _take_up_the_best(self, matches: list[_Match], processors: set[str]) -> bool:
        for match in sorted(matches, key=lambda each: (-each.size(), not each.is_the_same_job)):
            if match.items and not self._parts:
                self._take_up(match, processors)
        foreign = sorted({str(each) for each in self._damage if isinstance(each, Foreign)})
        self._damage = [each for each in self._damage if not isinstance(each, Foreign)]
        if foreign and not self._parts:
            self._say(
                f"another account could have written {first_few(foreign)}, so that is not used. If you trust it, "
                "resume from a copy that only you can write to"
            )
        for text in dict.fromkeys(map(str, self._damage)):
            self._say(f"{text}, and is not used")
        if self._parts:
            twice = (
                ". Their output is played again, so a pipe or handler that has kept it has it twice" * self._has_played
            )
            self._say(f"resuming with {ranges.size(self._parts):,} of {self._job.count:,} items done{twice}")
        return bool(self._parts)

    def _worth_reading(self) -> list[Entry]:
        """An inversion has thousands. Of those known to be for other calls, the last will show what differs."""
        entries, ours = self._folder.entries(), self._job.facts()
        known = ((each, script.facts[each.path]) for each in entries if each.path in script.facts)
        others = {each: at for each, (at, facts) in known if any(ours.get(key, it) != it for key, it in facts.items())}
        last = max(others, key=others.__getitem__, default=None)
        return [each for each in entries if each is last or each not in others]

    def _match(self, entry: Entry, processors: set[str]) -> _Match | None:
        seen = None
        for _ in range(_MOST_READINGS):
            damage: list[Damaged] = []
            saves, match = list(entry.indexes(damage)), None
            for skipped in range(len(saves)):
                try:
                    match = self._compare(_Match(entry, saves[skipped:], [], {}, self._job.count, damage), processors)
                    break
                except Damaged as error:
                    damage.append(error)
                except (ValueError, TypeError, LookupError) as error:  # Anybody can make a checksum.
                    damage.append(Unreadable(f"{entry.path / saves[skipped][0]} is not understood ({error!r})"))
            if not damage or (saves, [*map(str, damage)]) == seen:  # Else its owner may be replacing or removing it.
                break
            seen = saves, [*map(str, damage)]
        self._damage += damage
        return match

    def _compare(self, match: _Match, processors: set[str]) -> _Match | None:
        """Cheap comparisons go first. Items can lead to further classes, so the facts are compared last too."""
        index, job = match.newest, self._job
        if index.is_finished:
            values = {sys.intern(key): it for key, it in index.facts.items() if not key.startswith(_SELDOM_DIFFER)}
            script.facts[match.entry.path] = index.saved_at, values
        differences = job.differences(index.facts) if index.build == this_build() else ["the version of treefold"]
        if processors and index.processor not in processors:
            differences.append(f"the nodes' processor (it was {index.processor})")
        if not differences:
            others = []
            for start, stop, digest in index.items:
                if stop > job.count:
                    others.append(f"the number of items (it was {index.count:,})")
                elif job.digest_of_items((start, stop), like=digest) != digest:
                    others.append(f"one of items {start:,} to {stop - 1:,}" if stop > start + 1 else f"item {start:,}")
                else:
                    match.items[start, stop] = digest
            differences = [] if match.size() else others[:1] or [f"the number of items (it was {index.count:,})"]
        if not differences:
            if index.count == job.count and index.all_items:
                match.is_the_same_job = job.digest_of_items((0, job.count), like=index.all_items) == index.all_items
            match.files.extend(match.entry.load(name).data for name in index.files)
            changed = job.first_changed(index.facts, match.files, index.processor)
            differences = [changed] if changed else job.differences(index.facts)
        if differences:
            self._nearest.append((len(differences) - bool(match.files), -index.saved_at, differences, match.entry.path))
        elif obstacle := job.obstacle(match.files, is_finished=match.is_finished()):
            self._blocked.append((index, match.entry, obstacle))
            match.items.clear()
        else:
            for name in index.output:  # If one is damaged, so is this save.
                match.entry.load(name)
        return None if differences else match

    def _take_up(self, found: _Match, processors: set[str]) -> None:
        """Another job keeps its entry, and so does one that is still running. What they have is saved again."""
        entry, match = found.entry, found
        is_mine = found.is_the_same_job and entry.take_over()
        try:
            for readings_left in reversed(range(_MOST_READINGS)):
                if match.is_outdated():  # It was read before it was locked, or its writer goes on.
                    if not (again := self._match(entry, processors)):
                        return
                    match = again
                damage = self._load(match)
                if not (damage and readings_left and match.is_outdated()):
                    break
                self._parts, self._total, self._untried = {}, {}, {}
            self._damage += damage
            if not self._parts:
                return
            newest = match.newest
            self._items = {span: each for span, each in match.items.items() if ranges.contains(self.done, span)}
            self._job.adopt(newest.facts, match.files, dict(_among(self.done, newest.bad_items)), entry.path)
            self._job.adopt_untried({index: held.look() for index, held in self._untried.items()})
            self._has_played = self._output.adopt(entry, newest.output, self.done)
            # The next save would remove what cannot be read now.
            is_mine &= match.is_the_same_job and not any(isinstance(each, Unreadable) for each in damage + match.damage)
            self.processor, self.saved = newest.processor, self.done
            is_ending = newest.is_finished and not match.is_finished()  # Its logs' last sizes are yet to be taken.
            self._saved_spans = self._spans if is_mine and not (damage or is_ending) else None
            self._adopted.update([entry.path] * match.is_the_same_job)
            with contextlib.suppress(OSError):  # A full disk is no reason not to resume.
                entry.set_flag(NEEDED_BY + script.run)
            if is_mine:
                self._entry.remove()
                self._entry, self._has_entry, self._inherited = entry, True, newest
                entry.continue_from(*(match.saves if damage else match.saves[:1]))
                entry.mark("")
        finally:
            if entry is not self._entry:
                entry.release()

    def _load(self, match: _Match) -> list[Damaged]:
        """A part that is damaged is made good from the earlier save, as far as that goes, and else mapped again."""
        damage: list[Damaged] = []

        def read(part: Part) -> Stored:
            return Stored(match.entry.value(part, self._job.import_class, stand_ins=False), part.file)

        def load(part: Part, untried: Iterable[Part] = ()) -> dict[Span, Stored]:
            try:
                held, values = read(part), {each.span[0]: read(each) for each in untried}
            except Damaged as error:
                damage.append(error)
                return {}
            self._untried |= values
            self._leave_on_disk(match.entry, part.span, held)
            return {part.span: held}

        for part in match.parts():
            if not ranges.intersect(self.done, [part.span]):
                self._parts |= load(part, match.untried_in(part))
        if (total := match.newest.total) and total.span[0] == 0 and ranges.contains(self.done, total.span):
            self._total = {total.span: self._parts[total.span]} if total.span in self._parts else load(total)
        return damage

    def _leave_on_disk(self, entry: Entry, span: Span, held: Stored) -> None:
        if held.is_on_disk or span == (0, self._job.count):
            return
        with contextlib.suppress(OSError), contextlib.ExitStack() as unless_kept:
            file = unless_kept.enter_context(entry.open(held.file))
            if status_of(file)[0] > KEPT_BYTES:
                held.leave_in(file, functools.partial(_read_back, entry, Part(span, held.file), self._job.import_class))
                unless_kept.pop_all()

    def pin_inherited(self) -> None:
        """So that `withdraw` can go back to it."""
        self._entry.pinned = self._inherited.named_files() if self._inherited else set()

    # Going on

    def add(self, span: Span, value: Any, processor: str) -> None:
        with self._tolerating_the_unsavable():
            if self.is_saving:
                self._job.encode(value)  # Nothing is merged that could not be saved.
        if self._previews:
            self._previews.note(value)
        super().add(span, value, processor)
        self._items[span] = self._job.digest_of_items(span)

    @contextlib.contextmanager
    def _tolerating_the_unsavable(self) -> Iterator[None]:
        try:
            yield
        except NotSerializable as error:
            if not self.on_unsavable:
                raise
            self.on_unsavable(error)

    def drop_the_lost(self) -> ranges.Ranges:
        """After a `LostValue`. It gives the items that have none now."""
        lost = {span: held for span, held in (self._total | self._parts).items() if held.is_lost}
        items = ranges.union(lost.keys() & self._parts.keys())
        for span, held in lost.items():
            self._entry.distrust(held.file)
            self._parts.pop(span, None)
        for span in items:
            self._job.forget_values(span)
        self._items = {span: digest for span, digest in self._items.items() if not ranges.touching(items, span)}
        self._total, self.saved, self._saved_spans = {}, ranges.subtract(self.saved, items), None
        return items

    def save(self) -> None:
        """A failure costs only this save."""
        with self._tolerating_the_unsavable():
            if self.is_saving:
                self._save()

    def _save(self) -> None:
        if self._saved_spans == self._spans or not self._parts:
            return
        try:
            check_attempt()
            if not self._entry.is_in_place():  # It has been closed, or somebody has removed it or its lock.
                self._release()
                self._entry, self._has_entry, self._inherited = (
                    CheckpointFolder(self._folder.path).new_entry(),
                    False,
                    None,
                )
            self._written.add(self.path)
            self._set_flags()
            index = self._store()
            check_attempt()
            self._entry.commit(index)
            check_attempt()  # After a pause just before the commit, its successor has not seen this save.
        except (OSError, NewerFormat) as error:
            self._entry.make_room()
            self.failure = getattr(error, "strerror", "") or str(error)
            return
        self.saved, self.failure, self._saved_spans = self.done, "", self._spans
        for span, held in (self._total | self._parts).items():
            self._leave_on_disk(self._entry, span, held)
        if not self._has_entry or self.is_complete:
            self._has_entry = True
            self._folder.prune(script.compacted)

    def _store(self) -> Index:
        def stored(span: Span, held: Stored) -> Part:
            if not self._entry.has(held.file):
                content = self._content_of(held.look())
                held.let_go()
                held.file = self._entry.store(content, "value")
            return Part(span, held.file)

        parts = [stored(span, self._parts[span]) for span in sorted(self._parts)]
        total = next((stored(*each) for each in self._total.items()), None)
        self._untried = {
            index: held if (held := self._untried.get(index)) and held.look() is value else Stored(value)
            for span in (() if self.is_complete else self.done)
            for index, value in self._job.untried(span).items()
        }
        for at, files in enumerate(self._job.files(self.done)):
            if not any(
                same is files or same == files for same, name in self._files[at : at + 1] if self._entry.has(name)
            ):
                self._files[at : at + 1] = [(files, self._entry.store(Content(files), "files"))]
        all_items = self._job.digest_of_items((0, self._job.count))  # It can lead to further facts.
        return Index(
            saved_at=time.time(),
            count=self._job.count,
            parts=parts,
            total=total,
            facts=self._job.facts(),
            items=[(*span, self._items[span]) for span in sorted(self._items)],
            files=[name for _, name in self._files],
            processor=self.processor,
            repeat=self._repeat,
            bad_items=_among(self.done, self._job.bad_items().items()),
            all_items=all_items,
            untried=[stored((index, index + 1), held) for index, held in self._untried.items()],
            build=this_build(),
            output=self._output.store(self._entry),
            sum=self._previews.sum if self._previews else "",
            preview=self._store_preview(),
        )

    def _content_of(self, value: Any) -> Content:
        encoded = self._job.encode(value)
        return Content(encoded.tree, encoded.arrays, encoded.version)

    def _store_preview(self) -> Part | None:
        """Only where no total could have all the parts. No run resumes from it, so it is never worth an error."""
        done, previews = self.done, self._previews
        if not (previews and previews.fold) or previews.sum or len(self._parts) == 1 or done == [(0, done[0][1])]:
            return None
        if self._preview[0] != done or not self._entry.has(self._preview[1]):
            try:
                (value,) = previews.fold(self.copies((0, self._job.count)))
                self._preview = done, self._entry.store(self._content_of(value), "value")
            except Exception:
                return None
        return Part((done[0][0], done[-1][1]), self._preview[1])

    def void(self) -> None:
        """The job has proved to depend on the schedule, so none of its values can be used. It may raise `OSError`."""
        self._reject({*self._written, *self._adopted})

    def _reject(self, paths: set[Place]) -> None:
        self.saved, failures = [], {}
        for path in paths | {self.path}:
            try:
                entry_at(path).set_flag(VOID)
            except OSError as error:
                failures[path] = OSError(error.errno, error.strerror, str(path))
        self._entry.remove()
        for path, failure in failures.items():
            if entry_at(path).exists():
                raise failure

    def withdraw(self) -> None:
        """What this run has added is wrong, and what it began with is not. It may raise `OSError`."""
        if not self._inherited:
            self._reject(self._written)
            return
        try:
            self._entry.commit(self._inherited)
        except OSError:
            self._reject(self._written)
        else:
            self._entry.make_room()
            self.saved = ranges.union(part.span for part in self._inherited.parts)

    @property
    def path(self) -> Place:
        return self._entry.path

    def close(self) -> None:
        if not self._has_entry:
            self._entry.remove()
        self._release()
        super().close()

    def _release(self) -> None:
        self._entry.forget_jobs(self._job_id)
        self._entry.release()


def _read_back(entry: Entry, part: Part, find_class: FindClass, file: io.BufferedReader) -> Any:
    return entry.value(part, find_class, stand_ins=False, file=file)


def _among(done: ranges.Ranges, bad_items: Iterable[tuple[int, str]]) -> list[tuple[int, str]]:
    return sorted((item, error) for item, error in bad_items if ranges.contains(done, (item, item + 1)))
