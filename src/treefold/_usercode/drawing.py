"""Reads an iterator into a list, also one that refills and yields the same buffer, as segyio's iterators do.

Copying every item would double the memory of all other iterators. So the first items are copied on trial. If one of
them has changed by the end of the trial, all are copied. If not, none is, and samples of the rest are checked.
"""

import collections
import itertools
import mmap
from collections.abc import Hashable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3

from treefold._errors import InputChanged
from treefold._usercode.arrays import Block
from treefold._usercode.ownership import ATOMS
from treefold._usercode.pages import copy_memory
from treefold._usercode.snapshot import Frozen

_STORED: tuple[type, ...] = (
    list,
    set,
    frozenset,
    dict,
    type({}.keys()),
    type({}.values()),
    type({}.items()),
    collections.deque,
    str,
)
_FEWEST_TRIAL_ITEMS = 4
_MOST_TRIAL_ITEMS = 2048
_TRIAL_BYTES = 32 << 20
_LARGEST_COPIED_BYTES = 64 << 20
_SAMPLE_SPACING = 1 / 16
"""The gap between samples, as a share of the items read so far."""


def as_sequence(items: Iterable[Any]) -> Sequence[Any]:
    """Something whose slices give what a loop over `items` would have seen."""
    if type(items) in (range, tuple) or (type(items) in (np.ndarray, np.memmap) and np.ndim(items)):  # type: ignore[arg-type]
        return items  # type: ignore[return-value]
    return list(items) if type(items) in _STORED else _Drawing().draw(iter(items))


class _Version(NamedTuple):
    """What a block of large memory held when an item was drawn."""

    block: Block
    digest: bytes
    copy: memoryview | None


class _Record(NamedTuple):
    position: int
    item: Any
    frozen: Frozen
    versions: list[_Version]


class _Drawing:
    def __init__(self) -> None:
        self._latest: dict[Hashable, _Version] = {}
        self._settled: dict[Hashable, _Version] = {}
        """Memory that is taken not to change, such as a model in every item. It is hashed again only at the end."""
        self._bytes_read = 0

    def draw(self, iterator: Iterator[Any]) -> list[Any]:
        items: list[Any] = []
        trial: list[_Record] = []
        for item in itertools.islice(iterator, _MOST_TRIAL_ITEMS):
            trial += self._record(len(items), item, with_copy=True)
            items.append(item)
            if len(items) >= _FEWEST_TRIAL_ITEMS and self._bytes_read > _TRIAL_BYTES:
                break
        digests: dict[Hashable, bytes] = {}
        is_refilled = any(self._has_changed(record, digests) for record in trial)
        self._settle(trial, digests)
        if is_refilled:
            for record in trial:
                items[record.position] = self._thaw(record)
            trial.clear()
            for item in iterator:
                records = self._record(len(items), item, with_copy=True)
                items.append(self._thaw(records[0]) if records else item)
        else:
            trial.clear()
            self._latest.clear()
            self._draw_and_sample(iterator, items)
        if any(_digest(version.block) != version.digest for version in self._settled.values()):
            raise _changed("a large array in an item")
        return items

    def _draw_and_sample(self, iterator: Iterator[Any], items: list[Any]) -> None:
        samples: list[_Record] = []
        for item in iterator:
            samples += self._record(len(items), item, with_copy=False)
            items.append(item)
            items += itertools.islice(iterator, int(len(items) * _SAMPLE_SPACING))
        for record in samples:
            if self._has_changed(record, {}):
                raise _changed(f"item {record.position}")

    def _record(self, position: int, item: Any, with_copy: bool) -> list[_Record]:
        """One record, or none if the item cannot change, or cannot be pickled, which is reported later."""
        if type(item) in ATOMS or (type(item) is tuple and ATOMS.issuperset(map(type, item))):
            return []
        try:
            frozen = Frozen(item)
        except Exception:
            return []
        self._bytes_read += len(frozen.stream)
        if frozen.blocks and not with_copy:
            # Memory that pickling allocated is elsewhere the second time. It must not be kept for every sample.
            again = {block.key for block in Frozen(item).blocks}
            frozen.blocks = [block for block in frozen.blocks if block.key in again]
        return [_Record(position, item, frozen, [self._version(block, with_copy) for block in frozen.blocks])]

    def _version(self, block: Block, with_copy: bool) -> _Version:
        if block.key in self._settled:
            return self._settled[block.key]
        digest = _digest(block)
        if not with_copy or block.nbytes > _LARGEST_COPIED_BYTES or not digest:
            return self._settled.setdefault(block.key, _Version(block, digest, None))
        self._bytes_read += block.nbytes
        if block.key not in self._latest or self._latest[block.key].digest != digest:
            self._latest[block.key] = _Version(block, digest, copy_memory(block.read()))
        return self._latest[block.key]

    def _has_changed(self, record: _Record, digests: dict[Hashable, bytes]) -> bool:
        copied = [version for version in record.versions if version.copy is not None]
        return Frozen(record.item).stream != record.frozen.stream or any(
            _digest_once(version.block, digests) != version.digest for version in copied
        )

    def _settle(self, trial: list[_Record], digests: dict[Hashable, bytes]) -> None:
        """Stop watching memory that every item of the trial held, unchanged."""
        for version in trial[0].versions if trial else ():
            in_all = all(any(other is version for other in record.versions) for record in trial)
            if version.copy is not None and in_all and _digest_once(version.block, digests) == version.digest:
                self._settled[version.block.key] = version._replace(copy=None)

    def _thaw(self, record: _Record) -> Any:
        versions = [self._settled.get(version.block.key, version) for version in record.versions]
        return record.frozen.thaw([each.block.read() if each.copy is None else each.copy for each in versions])


def _digest(block: Block) -> bytes:
    """Empty for a file that is mapped read-only, which may be far larger than the machine's memory."""
    memory = block.read()
    owner: Any = memory.obj
    while getattr(owner, "base", None) is not None:
        owner = owner.base
    return b"" if memory.readonly and isinstance(owner, mmap.mmap) else blake3(memory).digest()


def _digest_once(block: Block, digests: dict[Hashable, bytes]) -> bytes:
    if block.key not in digests:
        digests[block.key] = _digest(block)
    return digests[block.key]


def _changed(what: str) -> InputChanged:
    return InputChanged(
        f"the iterator changed {what} after yielding it. Items are all read before fn runs, so yield a copy of "
        "whatever is reused, as in `(trace.copy() for trace in traces)`."
    )
