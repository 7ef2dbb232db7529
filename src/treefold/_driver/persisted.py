"""`treefold.Persisted`, and what its `zip` gives. Their methods run in the caller's threads."""

import dataclasses
import functools
import operator
import os
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Generic, NoReturn, Protocol, Self, TypeVar, overload

from treefold._driver.loop import LoopThread
from treefold._driver.outcome import Outcome
from treefold._driver.session import Session
from treefold._engine.core.messages import DRIVER, NodeId
from treefold._engine.core.parcels import Parcel, Source
from treefold._engine.core.series import Series
from treefold._engine.core.timings import HEIRS_PATIENCE_S, NO_PROGRESS_S
from treefold._engine.core.tree import Span
from treefold._engine.partials.parcels import tiling, unpack
from treefold._engine.wire.pool import Scope, in_background
from treefold._engine.wire.protocol import PullParcel
from treefold._engine.wire.streams import pull_value
from treefold._errors import InputChanged, NoProgress, NotSerializable
from treefold._report.words import count
from treefold._shipping.call.iterators import as_sequence, in_blocks
from treefold._shipping.pack.earlier_states import EarlierStates
from treefold._shipping.pack.identity import Originals
from treefold._shipping.pack.packet import new_memory
from treefold._shipping.pack.persistence import Columns, ValueCodec
from treefold._sizes import format_size
from treefold._system.freeing import when_freed

FETCHED_BYTES, MOST_FETCHED = 8 << 20, 8192
"""A loop fetches so much at a time."""
MOST_FAILED_PULLS = 4  # from one node, which has answered in between
_STAYS = "a Persisted cannot be captured or sent. Pass it as the items, alone or through its zip"
Value = TypeVar("Value")


class Connection(Protocol):
    """What these need of a `Cluster`."""

    _session: Session
    _loop: LoopThread

    def _check_open(self) -> None: ...


class Persisted(Generic[Value]):
    """The values that `treefold.persist` has left on the nodes. Pass it as the items of any call on the same cluster.

    Indexing it, or looping over it, fetches copies, unless they are live. The values are freed by `release`, at the end
    of a `with` block, or when this object is collected.
    """

    def __init__(self, cluster: Connection, series: Series | None, name: str) -> None:
        """Call `treefold.persist` to get one."""
        self._cluster, self._series, self._name = cluster, series, name
        self._is_released, self._pid = False, os.getpid()
        if series:
            when_freed(self, cluster._session.custody.dropped.append, series.id)
        self._count = series.count if series else 0

    def release(self) -> None:
        """Free the values, once the calls that are using them have ended. It may be repeated."""
        series, self._series, self._is_released = self._series, None, True
        if series:
            _post(self._pid, self._cluster._loop, self._cluster._session.custody.release, [series], None)

    def zip(self, *others: Iterable[Any]) -> "Zipped":
        """Tuples of its values and those of other `Persisted` or plain sequences, as items. It fetches nothing."""
        return Zipped([self]).zip(*others)

    def __len__(self) -> int:
        return self._count

    @overload
    def __getitem__(self, at: int) -> Value: ...
    @overload
    def __getitem__(self, at: slice) -> list[Value]: ...
    def __getitem__(self, at: int | slice) -> Value | list[Value]:
        self._check_usable()
        if not isinstance(at, slice):
            if not -len(self) <= (index := operator.index(at)) < len(self):
                raise IndexError(f"{self._name} has {count(len(self), 'value')}, so none at {index}")
            return self[index : index + 1 or None][0]
        indexes = range(len(self))[at]
        return [*self._fetch((indexes.start, indexes.stop))] if indexes.step == 1 else [self[each] for each in indexes]

    def __iter__(self) -> Iterator[Value]:
        self._check_usable()
        return self._fetch((0, len(self)))

    def __reversed__(self) -> Iterator[Value]:
        self._check_usable()
        return self._fetch((0, len(self)), -1)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def __repr__(self) -> str:
        size = "released" if self._is_released else format_size(self._series.nbytes if self._series else 0)
        size = "live" if self._series and self._series.is_live else size
        return f"<treefold.Persisted of {self._name}: {count(len(self), 'value')}, {size}>"

    def __reduce__(self) -> NoReturn:
        raise NotSerializable(_STAYS)

    def _check_usable(self) -> None:
        if self._is_released:
            raise ValueError(f"the values of {self._name} have been released")
        self._cluster._check_open()

    def _fetch(self, span: Span, way: int = 1) -> Iterator[Value]:
        self._check_usable()
        if span[0] < span[1] and (series := self._series):
            if series.is_live:
                raise TypeError(
                    f"the values of {self._name} are live, so they stay in their workers. Pass them as the items of "
                    "a call, such as imap, whose fn returns what you need."
                )
            loop, custody, user, pid = self._cluster._loop, self._cluster._session.custody, object(), os.getpid()
            try:
                loop.call(custody.use, [series], user)
                yield from self._in_steps(series, span, way)
                if custody.is_repairing:
                    loop.run(custody.let_go(series, user))
            finally:
                _post(pid, loop, custody.release, [series], user)

    def _in_steps(self, series: Series, span: Span, way: int) -> Iterator[Value]:
        """`way` is -1 for backwards."""
        step = max(min(FETCHED_BYTES * series.count // max(series.nbytes, 1), MOST_FETCHED), 1)
        originals, named = Originals(), series.recipe.recipe.named
        originals.objects, originals.spaces, originals.pinned = named.objects, named.spaces, named.code
        originals.before_copying = functools.partial(self._refuse_if_changed, series.recipe.recipe.named_states)
        if span == (0, len(self)):  # A loop's body may change them.
            originals.had = EarlierStates(named.objects.values()).had
        pulled: dict[Parcel, memoryview] = {}
        for start in range(span[0], span[1], step)[::way]:
            self._cluster._check_open()
            part, outcome = (start, min(start + step, span[1])), Outcome[dict[Parcel, memoryview]]()
            scope = Scope()  # Ctrl-C must find this thread outside the pool of connections.
            try:
                in_background(outcome.settle, self._pull, series, part, pulled, scope)
                pulled = outcome.result()
            except KeyboardInterrupt:
                in_background(scope.cancel)
                raise
            for parcel, its_part in tiling(pulled, part)[::way]:
                yield from unpack(parcel, pulled[parcel], its_part, ValueCodec(originals))[::way]

    def _refuse_if_changed(self, at_the_call: EarlierStates, obj: Any, state: Any) -> None:
        """Jobs see its old state, so the object cannot be given. A copy would hide that change, and lose the next."""
        if at_the_call.had(obj, state):
            raise InputChanged(
                f"the values of {self._name} hold a {type(obj).__qualname__} of yours, which has changed since they "
                "were made. To change such objects, fetch them once, with `list(values)`. For copies of their old "
                "states, use `imap(lambda value: value, values)`."
            )

    def _pull(
        self, series: Series, span: Span, had: dict[Parcel, memoryview], scope: Scope
    ) -> dict[Parcel, memoryview]:
        session, failed = self._cluster._session, list[Source]()
        failed_at = defaultdict[NodeId, list[float]](list)
        while True:
            sources = self._cluster._loop.run(
                session.custody.locate([series], [span], DRIVER, failed, scope.cancelled.is_set)
            )
            had, failed = {parcel: had[parcel] for parcel, _ in sources if parcel in had}, []
            for parcel, source in (each for each in sources if each[0] not in had):
                request = PullParcel(session.links.driver, parcel)
                try:
                    stored = pull_value(session.pool, source, request, HEIRS_PATIENCE_S, scope, new_memory).value
                except OSError:
                    scope.check()
                    self._cluster._loop.post(session.doubt, source.id)
                    stored = memoryview(b"")
                if not stored:
                    failed = [(parcel, source)]
                    (times := failed_at[source.id]).append(time.monotonic())
                    if len(times) >= MOST_FAILED_PULLS and times[-1] - times[0] > NO_PROGRESS_S:
                        raise NoProgress(
                            f"node {source.address} answers, but has failed {len(times)} times to send values of "
                            f"{self._name}. Check its disk, and whether large packets pass between it and the caller."
                        )
                    break
                had[parcel] = stored
                failed_at.pop(source.id, None)
            else:
                return had


@dataclasses.dataclass(frozen=True, eq=False, repr=False)
class Zipped:
    """Columns of one length, of which at least the first is a `Persisted`."""

    _columns: list[Any]
    _is_zipped: bool = True
    _block: int = 0

    @classmethod
    def of(cls, items: object) -> "Zipped | None":
        return cls([items], False) if isinstance(items, Persisted) else items if isinstance(items, Zipped) else None

    def zip(self, *others: Iterable[Any]) -> "Zipped":
        """With further columns."""
        if any(isinstance(each, Zipped) for each in others):
            raise TypeError("zip takes a Persisted or a plain sequence for each column, as in a.zip(b, c)")
        columns = [each if isinstance(each, Persisted) else as_sequence(each, {}) for each in others]
        if any(len(each) != len(self) for each in columns):
            raise ValueError(f"zip needs equal lengths, not {', '.join(map(str, map(len, [self, *columns])))}")
        (zipped := Zipped([*self._columns, *columns])).series_on(self._columns[0]._cluster)
        return zipped

    def __len__(self) -> int:
        return len(self._columns[0])

    def __getitem__(self, at: int | slice) -> Any:
        row = [each[at] for each in self._columns]
        return [*zip(*row, strict=True)] if isinstance(at, slice) else tuple(row)

    def __iter__(self) -> Iterator[tuple[Any, ...]]:
        return zip(*self._columns, strict=True)

    def __reversed__(self) -> Iterator[tuple[Any, ...]]:
        return zip(*map(reversed, self._columns), strict=True)

    def __repr__(self) -> str:
        names = (each._name if isinstance(each, Persisted) else "a sequence" for each in self._columns)
        return f"<zip of {', '.join(names)}: {count(len(self), 'item')}>"

    def __reduce__(self) -> NoReturn:
        raise NotSerializable(_STAYS)

    def in_blocks(self, length: int) -> "Zipped":
        return dataclasses.replace(self, _block=length)

    def series_on(self, cluster: Connection) -> list[Series]:
        """Each once. It raises unless all can be used there."""
        for each in (held := [each for each in self._columns if isinstance(each, Persisted)]):
            each._check_usable()
            if each._cluster is not cluster:
                raise ValueError(f"the values of {each._name} are on another cluster, or another connection to it")
        return [*dict.fromkeys(each._series for each in held if each._series)]

    def for_workers(self) -> tuple[Columns, Sequence[Any]]:
        """With the items that the caller sends."""
        series = [each._series if isinstance(each, Persisted) else None for each in self._columns]
        plain = [each for each in self._columns if not isinstance(each, Persisted)]
        sent = [*zip(*plain, strict=True)] if len(plain) > 1 else plain[0] if plain else range(len(self))
        names = {each.id: each.name for each in series if each}
        columns = Columns([each.id if each else None for each in series], names, self._is_zipped, self._block)
        return columns, in_blocks(sent, self._block) if self._block else sent


def _post(pid: int, loop: LoopThread, *call: Any) -> None:
    if pid == os.getpid():
        loop.post(*call)
