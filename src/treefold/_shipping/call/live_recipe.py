"""What builds the values of one `persist(live=True)`. Each job that reads them carries it, so any worker can."""

import threading
import time
from collections.abc import Callable
from typing import Any

from treefold._engine.core.tree import Span
from treefold._errors import InputChanged
from treefold._shipping.call.live_globals import computed_look_ups, state_read_by
from treefold._shipping.call.recipes import Recipe, RecordedJob
from treefold._shipping.call.repeated_job import RepeatedJob
from treefold._shipping.pack.question import Question
from treefold._shipping.pack.recipe_questions import (
    ComputedLookUps,
    FileState,
    FilledOnFirstUse,
    Findings,
    FirstBuilt,
    FirstStates,
    OpenedAtFirst,
    ReadThroughValues,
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
        self._paths: dict[Span | None, set[str]] = {}
        """Those that several spans have opened count for all."""
        self._state: dict[str, object] = {}
        self._filled: dict[bytes, bytes] = {}
        self._is_built_again, self._look_ups = False, frozenset[str]()
        self._read, self._unsteady = dict[str, FileState](), set[str]()
        """What tasks over the values first found of each file, and those that another has found otherwise."""
        self._for_scratch: set[str] = set()
        """Fills that read these have left no digest for later ones to be compared with."""

    def blocks(self) -> list[memoryview]:
        """They are valid while this object lasts."""
        return [block.view() for block in self._blocks]

    def settle(self, *, is_built_again: bool) -> None:
        """Every value has been built, and some perhaps twice."""
        self._is_built_again = is_built_again
        (job := self._first[0]).check()
        self._recipe.append(Recipe(job, b""))
        self.requirements = job.requirements
        self._state = state_read_by(code := [*self.named.code.values()])
        self._look_ups = computed_look_ups(code) if code else frozenset()

    def rewrites_files(self) -> bool:
        return any(each.is_rewritten for each in self._files.values())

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
                case FirstBuilt():
                    self._is_built_again |= bool(repeated)
                    return question.reply((self._began_ns, bool(self._files)) if repeated else None)
                case OpenedAtFirst(span, files):
                    with self._lock:
                        for path, state in files:
                            self._files.setdefault(path, state)
                            self._paths.setdefault(span, set()).add(path)
                    return question.reply(span)
                case FirstStates(span, paths):
                    with self._lock:
                        return question.reply(self._first_states(span, paths))
                case ReadThroughValues():
                    with self._lock:
                        return question.reply(self._first_doubtful(question))
                case ComputedLookUps():
                    return question.reply(self._look_ups)
                case FilledOnFirstUse(digests):
                    others = (name for name, digest in digests if self._filled.setdefault(name, digest) != digest)
                    return question.reply(next(others, b""))
                case Findings(fills):
                    with self._lock:
                        source.note_findings([*fills])
                    return question.reply(None)
            return source.answer(question)

        return answer

    def _first_doubtful(self, reads: ReadThroughValues) -> str:
        """Until a value is built twice it has one history, as in a loop."""
        found = dict(reads.found)
        self._unsteady |= {
            key for key, now in found.items() if not (now and now.is_like(self._read.setdefault(key, now)))
        }
        doubtful = found.keys() & self._unsteady & (reads.unseen | self._for_scratch)
        if doubtful and self._is_built_again:
            return min(doubtful)
        self._for_scratch.update(found if reads.is_scratch else ())
        return ""

    def _first_states(self, span: Span, opened: tuple[str, ...]) -> dict[str, FileState]:
        near = (paths for it, paths in self._paths.items() if not it or (it[0] < span[1] and span[0] < it[1]))
        return {path: self._files[path] for path in {*opened}.union(*near) if path in self._files}
