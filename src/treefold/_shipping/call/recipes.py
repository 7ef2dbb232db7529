"""What it takes to map a `persist` call's items again: all that the caller sent for it, on the caller's disk.

Of the program's objects a recipe holds only those that its values name, so the program may change or drop them all.
"""

import mmap
import os
import sys
import threading
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from typing import IO, Any

from treefold._engine.core import ranges
from treefold._engine.core.blocks import digest
from treefold._engine.core.tree import Span
from treefold._errors import JobError
from treefold._shipping.call.packed_job import PackedJob
from treefold._shipping.pack import questions
from treefold._shipping.pack.buffers import memory_of
from treefold._shipping.pack.earlier_states import EarlierStates
from treefold._shipping.pack.mapped_files import MapContent
from treefold._shipping.pack.persistence import Named
from treefold._shipping.pack.question import Question
from treefold._system.disk_files import temporary_file
from treefold._system.libc import map_file, punch_hole, whole_pages

ABOUT_THE_INPUTS = (
    questions.Globals,
    questions.CopyForAnImport,
    questions.GlobalNames,
    questions.HintedNames,
    questions.Variable,
    questions.OtherVariables,
    questions.HeldClasses,
    questions.BundlesFor,
    MapContent,
)
"""Answers to these are kept. To others, the files and the nodes of today matter."""


class Saved:
    """Bytes in the file, for as long as this object lasts."""

    def __init__(self, file: IO[bytes], offset: int, nbytes: int, name: bytes, freed: deque[Span]) -> None:
        self._file, self._offset, self.nbytes, self.name = file, offset, nbytes, name
        weakref.finalize(self, _free, os.getpid(), file, offset, nbytes, freed).atexit = False

    def view(self) -> memoryview:
        """It is valid while this object lasts."""
        if self.nbytes < 16 * mmap.PAGESIZE:
            return memoryview(os.pread(self._file.fileno(), self.nbytes, self._offset))
        return map_file(self._file.fileno(), self._offset, self.nbytes, shared=False)


def _free(pid: int, file: IO[bytes], offset: int, nbytes: int, freed: deque[Span]) -> None:
    if pid == os.getpid() and not file.closed:
        punch_hole(file.fileno(), offset, whole_pages(nbytes))
        freed.append((offset, offset + whole_pages(nbytes)))


class RecipeFile:
    """It has no name, so it goes with the process. What recurs, such as a model that has not changed, is there once."""

    def __init__(self) -> None:
        self._file, self._lock = temporary_file("the caller"), threading.Lock()
        self._gaps, self._freed = [(0, sys.maxsize)], deque[Span]()
        """The collector may free a range while its thread has the lock."""
        self._saved = weakref.WeakValueDictionary[bytes, Saved]()

    def close(self) -> None:
        self._file.close()

    def save(self, parts: Sequence[memoryview]) -> Saved:
        if saved := self._saved.get(name := digest(*parts)):
            return saved
        with self._lock:
            gaps = ranges.union(self._gaps, [self._freed.popleft() for _ in range(len(self._freed))])
            room = whole_pages(nbytes := sum(map(len, parts)))
            at = next(start for start, stop in gaps if stop - start >= room)
            self._gaps = ranges.subtract(gaps, [(at, at + room)])
        saved = Saved(self._file, at, nbytes, name, self._freed)
        try:
            for part in parts:
                while part:
                    written = os.pwrite(self._file.fileno(), part, at)
                    at, part = at + written, part[written:]
        except OSError as error:
            raise JobError(
                f"persist cannot keep its inputs in the folder for temporary files ($TMPDIR): {error}"
            ) from None
        return self._saved.setdefault(name, saved)


class RecordedJob(PackedJob):
    """Its pages and answers are saved as they are sent. `save_blocks` and then `Recipe` do the rest."""

    def __init__(self, file: RecipeFile, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.file, self.saved_blocks = file, list[Saved]()
        self.saved_pages: dict[int, Saved] = {}
        self.saved_answers: dict[Question[Any], Saved] = {}
        self.named = Named()

    def save_blocks(self, is_over: Callable[[], bool]) -> None:
        """While the job runs."""
        with self.readers.reading():
            self.saved_blocks = [self.file.save([memory_of(block)]) for block in self.blocks if not is_over()]

    def page(self, number: int) -> list[memoryview]:
        parts = super().page(number)
        if number not in self.saved_pages:
            self.saved_pages[number] = self.file.save(parts)
        return parts

    def answer(self, question: Question[Any]) -> list[memoryview]:
        if isinstance(question, questions.NamedByValues):
            self.named.add(question.names, self.inputs.originals())
            return question.reply(None)
        parts = super().answer(question)
        if isinstance(question, ABOUT_THE_INPUTS):
            self.saved_answers[question] = self.file.save(parts)
        return parts


class Recipe:
    def __init__(self, job: RecordedJob, digests: bytes) -> None:
        """Once the job has succeeded, and has given its values' digests."""
        self.digests = job.file.save([memoryview(digests)])
        self.blocks, self.pages, self.answers = job.saved_blocks, job.saved_pages, job.saved_answers
        self.named, self.files, self.builds = job.named, job.answers.files, job.inputs.calls_builds
        self.named_states = EarlierStates(self.named.objects.values())
        """The states that those objects had when the values were made."""
        self.recipes = job.recipes
        """Those of the live values that it has read."""
        self.part_count, self.requirements = job.answers.part_count, job.requirements
        later = range(len(job.inputs.manifest.parts), self.part_count)
        self.parts = {number: job.file.save(job.answers.answer(questions.Part(number))) for number in later}
        self.imports, bad_items = job.answers.imports(), job.bad_items()
        self.folder, self.libraries, self.processor = job.folder, job.libraries, job.processor
        self.verdicts = [each for each in job.answers.live.verdicts.items() if each[0] in bad_items]
