"""Maps items again on new copies of a job's state, to see whether one item's value depends on others."""

import contextlib
import itertools
import secrets
import time
from collections.abc import Callable, Iterable, Iterator

from treefold._errors import ImpureFunction
from treefold._fold.compare import Summary, differences, summarize
from treefold._ship.requests import Change
from treefold._ship.variables import is_a_generator, quoted
from treefold._worker import generators
from treefold._worker.loaded import LoadedJob

Replay = Callable[[LoadedJob], Summary]

SEED_FROM_THE_ITEM = (
    "Each worker has its own, so the answer would depend on the schedule. Seed from the item instead, as in "
    "`rng = np.random.default_rng([seed, item])`."
)
_PASS_S = 0.1
_TRIES, _TRIES_S = 48, 0.4
"""A value such as a coin toss may well come out the same from other draws."""


class Replayer:
    def __init__(self, load: Callable[..., LoadedJob], discard: Callable[[LoadedJob], None]) -> None:
        self.load, self.discard = load, discard

    def run(self, replay: Replay, seed: int = 0) -> Summary | None:
        """Its value on a new copy of the caller's state, or None if it raises."""
        with contextlib.suppress(Exception):
            job = self.load(check_op=False)
            try:
                generators.seed_all(seed)
                return replay(job)
            finally:
                generators.seed_all(secrets.randbits(32))
                self.discard(job)
        return None

    def differs(self, actual: Summary, replay: Replay, seed: int = 0, *, if_it_raises: bool = False) -> bool:
        """What also differs between two equal runs, such as a timing, does not count."""
        if (again := self.run(replay, seed)) is None:
            return if_it_raises
        paths = differences(actual, again)
        return bool(paths and paths - differences(again, self.run(replay, seed) or again))

    def audit(self, change: Change, count: int) -> None:
        """Once the job is done: map some items in order, from where the change was seen, and then in reverse."""
        if change.partner is not None:
            pair = [change.start, change.partner]
            if (forwards := self.run(each_of(pair))) and self.differs(forwards, each_of(pair[::-1])):
                raise impure(change.names, change.generators)
        most = min(max(count // 2, 4), max(int(_PASS_S / change.item_s), 2), count)
        start = min(change.start, count - most)
        mapped: list[int] = []

        def in_time() -> Iterator[int]:
            deadline = time.perf_counter() + _PASS_S
            for index in range(start, start + most):
                if len(mapped) < 2 or time.perf_counter() < deadline:
                    mapped.append(index)
                    yield index

        if (in_order := self.run(each_of(in_time()))) is None:
            return
        backwards = mapped[::-1] if change.item_s < _PASS_S else mapped[-1:]
        expected = {path: part for path, part in in_order.items() if int(path.partition(":")[0]) >= backwards[-1]}
        if self.differs(expected, each_of(backwards)):
            raise impure(change.names, change.generators)
        if change.generators and change.item_s < _PASS_S and not self._items_seed_them(*mapped[:2]):
            alone = self.run(each_of(mapped[1:2])) or {}
            for times in tries():
                if self.differs(alone, _after(mapped[:1] * times, each_of(mapped[1:2]))):
                    raise impure(change.names, change.generators)

    def _items_seed_them(self, first: int, second: int) -> bool:
        """Then the captured generators end in the same state, whatever came before."""

        def states(job: LoadedJob) -> Summary:
            return summarize([*filter(is_a_generator, job.objects.values())])

        return not differences(*(self.run(_after(each, states)) or {} for each in ([second], [first, second])))


def summarize_each(values: Iterable[tuple[object, object]]) -> Summary:
    """Each is summed up before the next is drawn, under its name."""
    return {f"{name}:{path}": part for name, value in values for path, part in summarize(value).items()}


def each_of(indices: Iterable[int]) -> Replay:
    return lambda job: summarize_each((index, job.fold((index, index + 1), None)) for index in indices)


def _after(indices: list[int], then: Replay) -> Replay:
    def replay(job: LoadedJob) -> Summary:
        for index in indices:
            job.fold((index, index + 1), None)
        return then(job)

    return replay


def tries() -> Iterator[int]:
    deadline = time.perf_counter() + _TRIES_S
    return itertools.takewhile(lambda number: number == 1 or time.perf_counter() < deadline, range(1, _TRIES + 1))


def impure(names: Iterable[str], generators: list[str]) -> ImpureFunction:
    if generators:
        return ImpureFunction(f"fn or op draws from {quoted(generators)}. {SEED_FROM_THE_ITEM}")
    return ImpureFunction(
        f"fn or op changes {quoted(names)}, and other items' values depend on that. Each worker has its own copy, "
        "so the answer would depend on the schedule. Work on a copy, and return whatever should be kept."
    )
