"""What builds the values of one `persist(live=True)`. Each job that reads them carries it, so any worker can."""

import contextlib
import threading
import time
import types
from bisect import bisect_left
from collections.abc import Callable, Iterable
from typing import Any

from treefold._engine.core import ranges
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span, length
from treefold._errors import InputChanged
from treefold._python.mentions import all_code
from treefold._shipping.call.recipes import Recipe, RecordedJob
from treefold._shipping.call.repeated_job import RepeatedJob
from treefold._shipping.call.stamps import Stamp, State, changes
from treefold._shipping.pack.persistence import Name, Named
from treefold._shipping.pack.pickling import by_name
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
        self._spans, self._longest = list[Span](), 0
        self._followed: list[tuple[dict[Name, Any], State]] = []
        """The user's code in the values, with what it read when they got it."""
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
        self._follow(_with_their_cells(self.named.code, job.originals().objects.values()), None)

    def follow(self, gained: Named, read: Callable[[Any, Any], Any]) -> None:
        """`read` is that of the call in which the values have gained that code."""
        with self._lock:
            known = {name for code, _ in self._followed for name in code}
            self._follow({name: each for name, each in gained.code.items() if name not in known}, read)

    def _follow(self, code: dict[Name, Any], read: Callable[[Any, Any], Any] | None) -> None:
        if code:
            stamp = Stamp(*code.values(), read=read, reads_maps=True)
            self._followed, self._look_ups = [*self._followed, (code, stamp.state)], self._look_ups | stamp.look_ups

    def rewrites_files(self) -> bool:
        return any(each.is_rewritten for each in self._files.values())

    def check_globals(self, name: str) -> None:
        """Before a call over the values.

        One may keep what it computes from those, as a cached property or a kernel does. One that was built again after
        a loss would compute it anew, so a result would mix the old and the new.
        """
        found = (changes(old, Stamp(*_as_reloaded(it).values(), reads_maps=True).state) for it, old in self._followed)
        if changed := next(filter(None, found), ""):
            raise InputChanged(
                f"{changed} changed after {name}, and code in its live values reads that. A value may "
                "have kept what it computed from the old state. Pass what changes as an argument, or persist again."
            )
        self.named.code = _as_reloaded(self.named.code)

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
                case FirstStates():
                    with self._lock:
                        return question.reply(self._first_states(question))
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

    def _first_states(self, asked: FirstStates) -> tuple[dict[str, FileState], Ranges]:
        near = self._first_spans(asked.span)
        groups = [self._paths.get(None, set()), *(self._paths[span] for span in near)]
        paths = {*asked.paths}.union(*(each if asked.among is None else each & {*asked.among} for each in groups))
        together = ranges.union(near) if asked.among is None else []
        others = ranges.union(it for span in together for it in self._first_spans(span) if it not in near)
        return {path: self._files[path] for path in paths if path in self._files}, ranges.subtract(together, others)

    def _first_spans(self, items: Span) -> set[Span]:
        """Those that have any of the items."""
        if len(self._spans) != len(self._paths) - (None in self._paths):
            self._spans = sorted(filter(None, self._paths))
            self._longest = max(map(length, self._spans))
        first, last = (bisect_left(self._spans, (at, 0)) for at in (items[0] - self._longest, items[1]))
        return {span for span in self._spans[first:last] if items[0] < span[1]}


def _as_reloaded(code: dict[Name, Any]) -> dict[Name, Any]:
    """A worker has one class for each name, so the values have whichever that now stands for."""
    now = dict(code)
    for name in code:
        match name:
            case (str() as module, str() as qualname):
                with contextlib.suppress(AttributeError, ImportError):
                    now[name] = by_name(module, qualname)
    return now


def _with_their_cells(code: dict[Name, Any], sent: Iterable[Any]) -> dict[Name, Any]:
    """A function that `build` has made may read a variable of the function around `build`."""
    functions, found = [each for each in sent if type(each) is types.FunctionType and each.__closure__], dict(code)
    for name, each in code.items():
        if type(name) is tuple and type(name[1]) is bytes and each.__closure__:
            around = (it for it in functions if each.__code__ in all_code(it.__code__))
            cells = {key: cell for it in around for key, cell in _cells_of(it).items()}
            closure = tuple(cells.get(key, empty) for key, empty in _cells_of(each).items())
            found[name] = types.FunctionType(each.__code__, each.__globals__, closure=closure)
    return found


def _cells_of(function: types.FunctionType) -> dict[str, types.CellType]:
    return dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
