"""What builds the values of one `persist(live=True)`. Each job that reads them carries it, so any worker can."""

import threading
import time
from collections.abc import Callable
from typing import Any

from treefold._engine.core.tree import Span
from treefold._errors import InputChanged
from treefold._shipping.call.live_globals import state_read_by
from treefold._shipping.call.recipes import Recipe, RecordedJob
from treefold._shipping.call.repeated_job import RepeatedJob
from treefold._shipping.pack.question import Question
from treefold._shipping.pack.recipe_questions import (
    FilesOfBuilds,
    FileState,
    FilledOnFirstUse,
    Findings,
    RecipesVariables,
)


class LiveRecipe:
    def __init__(self, job: RecordedJob) -> None:
        """`job` is never run by itself. It answers for the first build, and `settle` then lets go of it."""
        self._began_ns, self._first, self._recipe = time.time_ns(), [job], list[Recipe]()
        job.save_blocks(lambda: False)
        for number in range(-(-job.count // job.page_items) if job.page_items else 0):
            job.page(number)
        self._blocks, self._variables, self.named = job.saved_blocks, job.variables, job.named
        self.buffer_sizes, self.requirements, self.count = job.buffer_sizes, job.requirements, job.count
        self.environment = job.environment
        self.digests = b"".join(block.name for block in self._blocks)
        self._lock, self._files = threading.Lock(), dict[str, FileState]()
        self._paths: dict[Span, list[str]] = {}
        self._state: dict[str, object] = {}
        self._filled: dict[bytes, bytes] = {}

    def blocks(self) -> list[memoryview]:
        """They are valid while this object lasts."""
        return [block.view() for block in self._blocks]

    def settle(self) -> None:
        """Every value has been built."""
        (job := self._first[0]).check()
        self._recipe.append(Recipe(job, b""))
        self.requirements = job.requirements
        self._state = state_read_by([*self.named.code.values()])

    def check_globals(self, name: str) -> None:
        """Before a call over the values."""
        now = state_read_by([*self.named.code.values()])
        if changed := [each for each in self._state | now if self._state.get(each) != now.get(each)]:
            raise InputChanged(
                f"{', '.join(changed[:3])} changed after {name}, and code in its live values reads that. A value may "
                "have kept what it computed from the old state. Pass what changes as an argument, or persist again."
            )

    def let_go(self) -> None:
        """Of the caller's objects, however the first job has ended."""
        self._first.clear()

    def answering(self) -> Callable[[Question[Any]], list[memoryview]]:
        """For one job."""
        repeated = [RepeatedJob(recipe, recipe.processor, is_compared=False) for recipe in self._recipe]

        def answer(question: Question[Any]) -> list[memoryview]:
            source = (repeated or self._first)[0]
            match question:
                case RecipesVariables():
                    return question.reply(self._variables)
                case FilesOfBuilds(span, files):
                    with self._lock:
                        if repeated:
                            return question.reply((self._began_ns, self._first_states(span, dict(files))))
                        for path, state in files:
                            self._files.setdefault(path, state)
                            self._paths.setdefault(span, []).append(path)
                    return question.reply(None)
                case FilledOnFirstUse(digests):
                    others = (name for name, digest in digests if self._filled.setdefault(name, digest) != digest)
                    return question.reply(next(others, b""))
                case Findings(fills):
                    with self._lock:
                        source.note_findings([*fills])
                    return question.reply(None)
            return source.answer(question)

        return answer

    def _first_states(self, span: Span, opened: dict[str, FileState]) -> dict[str, FileState]:
        near = (paths for (start, stop), paths in self._paths.items() if start < span[1] and span[0] < stop)
        return {path: self._files[path] for path in {*opened}.union(*near) if path in self._files}
