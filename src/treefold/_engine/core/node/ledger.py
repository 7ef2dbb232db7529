"""What a node keeps in shared memory: cached blocks, partials and pages of items."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import count

from treefold._engine.core.blocks import BlockKey
from treefold._engine.core.messages import Admit, JobId
from treefold._engine.core.node.commands import Command, Discard, Join, Spill, ValueId
from treefold._engine.core.timings import NO_NODES_S

DAEMON_BYTES = 96 << 20  # the node's own process, the one that forks workers, and buffers for transfers
FREE_BUFFER_BYTES = 8 << 20  # so much of a broadcast's buffers is part of that
BUFFERED_CHUNKS = 30  # 8 kept for children, 8 on spare cores, 2 for each tree's lane, and 5 for each child
BUFFERED_COPIES = 4  # of any one byte: as it came, opened, encoded again, and sealed
BUFFERS_SHARE = 1 / 8  # of what a job leaves of its smallest node
WORKER_BYTES = 16 << 20  # what a forked worker no longer shares once it has run a small task
HEADROOM = 0.04  # for what workers allocate between two measurements
CACHE_SHARE = 0.25  # old models would otherwise fill the machine
MOST_TINY_BLOCKS = 4096  # each job leaves one in the cache
LEAST_MEAN_BLOCK_BYTES = 128 << 10  # of any other input


def usable_bytes(memory: int) -> int:
    return max(int(memory * (1 - HEADROOM)) - DAEMON_BYTES, 0)


def least_bytes(admit: Admit) -> int:
    """What a job needs before anything is known of its partials. A page of items is held twice: shared and loaded."""
    return sum(admit.buffer_sizes) + admit.private_bytes + admit.item_bytes + 2 * admit.page_bytes + WORKER_BYTES


def buffer_bytes(admit: Admit) -> int:
    """The most that a job's chunks take beside its blocks, while the node fetches or sends them."""
    nbytes = min(BUFFERED_CHUNKS * admit.chunk_bytes, BUFFERED_COPIES * sum(admit.buffer_sizes))
    return max(nbytes - FREE_BUFFER_BYTES, 0)


def fit_chunks(admit: Admit, memories: Iterable[int]) -> None:
    """Makes its chunks smaller until their buffers keep no node from running it."""
    least = least_bytes(admit)
    spare = min((spare for memory in memories if (spare := usable_bytes(memory) - least) >= 0), default=0)
    while buffer_bytes(admit) > BUFFERS_SHARE * spare:
        admit.chunk_bytes //= 2


@dataclass
class _BlockEntry:
    pins: set[JobId] = field(default_factory=set)
    on_disk: bool = False


@dataclass
class _Value:
    job: JobId
    nbytes: int
    on_disk: bool = False
    joins: tuple[ValueId, ...] = ()
    is_there_by_choice: bool = False
    """It is on disk although memory was not short."""


class Ledger:
    def __init__(self, usable: int, commands: list[Command], mapped: Callable[[], set[BlockKey]] = set) -> None:
        """Blocks that are `mapped` stay where they are."""
        self._usable, self._mapped = usable, mapped
        self._commands = commands
        self._blocks: dict[BlockKey, _BlockEntry] = {}
        self._cached: dict[BlockKey, None] = {}  # unpinned, least recently used first
        self._cached_values: dict[bytes, tuple[ValueId, int]] = {}
        """Each is also among the cached blocks, with its name in the place of a digest."""
        self._oversized: set[BlockKey] = set()  # of the last job whose inputs exceeded the cache's share
        self._awaited: list[tuple[float, set[BlockKey]]] = []  # when each caller was lost, and its inputs
        self._values: dict[ValueId, _Value] = {}
        self._ids = count(1)
        self.spilled = Counter[JobId]()
        """The bytes that have gone to disk for want of memory, until the job counts them."""
        self.pinned_bytes = self.cached_bytes = self.value_bytes = 0
        self.most_bytes = 1 << 62
        """What the system's limits let the node keep. The cache leaves half of that to the jobs."""

    @property
    def used_bytes(self) -> int:
        return self.pinned_bytes + self.cached_bytes + self.value_bytes

    # Blocks

    def new_bytes(self, keys: Iterable[BlockKey]) -> int:
        return sum(key[1] for key in set(keys) if key not in self._blocks)

    def unpinned_bytes(self, keys: Iterable[BlockKey]) -> int:
        return sum(key[1] for key in set(keys) if key not in self._blocks or key in self._cached)

    def has_on_disk(self, keys: Iterable[BlockKey]) -> bool:
        return any(self._blocks[key].on_disk for key in keys)

    def pin(self, job: JobId, keys: Iterable[BlockKey]) -> None:
        for key in keys:
            block = self._blocks.setdefault(key, _BlockEntry())
            if key in self._cached:
                del self._cached[key]
                self.cached_bytes -= key[1]
            if not block.pins:
                self.pinned_bytes += key[1]
            block.pins.add(job)
        self.evict(self.used_bytes - self.most_bytes // 2)

    def evict(self, nbytes: int, keep: Collection[BlockKey] = (), most_blocks: int | None = None) -> None:
        """Drop the least recently used unpinned blocks: `nbytes` of them, and any beyond `most_blocks`."""
        surplus = 0 if most_blocks is None else len(self._cached) - most_blocks
        evicted: list[BlockKey] = []
        mapped = self._mapped() if self._cached and (nbytes > 0 or surplus > 0) else ()
        for key in self._cached:
            if nbytes <= 0 and len(evicted) >= surplus:
                break
            if key not in keep and key not in mapped:
                evicted.append(key)
                nbytes -= key[1]
        self._drop(evicted)

    def drop_if_cached(self, keys: set[BlockKey]) -> None:
        if cached := keys & self._cached.keys():
            self._drop(sorted(cached - self._mapped()))

    def _drop(self, keys: list[BlockKey]) -> None:
        for key in keys:
            del self._cached[key], self._blocks[key]
            self.cached_bytes -= key[1]
        blocks = [key for key in keys if key[0] not in self._cached_values]
        values = [self._cached_values.pop(name)[0] for name, _ in keys if name in self._cached_values]
        if keys:
            self._commands.append(Discard(values, blocks))

    # Cached pages

    def cache(self, value: ValueId, name: bytes) -> None:
        """Keep a value if the cache has room. Pages come in the same order each time, so evicting would hit none."""
        key = name, self.in_memory(value)
        most_bytes = min(CACHE_SHARE * self._usable, self.most_bytes // 4)
        if not key[1] or name in self._cached_values or self.cached_bytes + key[1] > most_bytes:
            return self.discard(value)
        del self._values[value]
        self._blocks[key], self._cached[key], self._cached_values[name] = _BlockEntry(), None, (value, key[1])
        self.value_bytes, self.cached_bytes = self.value_bytes - key[1], self.cached_bytes + key[1]
        return None

    def take_cached(self, job: JobId, name: bytes) -> ValueId | None:
        if name not in self._cached_values:
            return None
        value, nbytes = self._cached_values.pop(name)
        del self._cached[name, nbytes], self._blocks[name, nbytes]
        self._values[value] = _Value(job, nbytes)
        self.value_bytes, self.cached_bytes = self.value_bytes + nbytes, self.cached_bytes - nbytes
        return value

    def forget_cached(self, prefix: bytes) -> None:
        self._drop([(name, nbytes) for name, (_, nbytes) in self._cached_values.items() if name.startswith(prefix)])

    # Values

    def new_id(self) -> int:
        return next(self._ids)

    def reserve(self, job: JobId, nbytes: int) -> ValueId:
        value = self.new_id()
        self._values[value] = _Value(job, nbytes)
        self.value_bytes += nbytes
        return value

    def resize(self, value: ValueId, nbytes: int, on_disk: bool, *, is_optional: bool = False) -> None:
        if on_disk and not is_optional:
            self.spilled[self._values[value].job] += nbytes
        self.value_bytes -= self.in_memory(value)
        self._values[value].nbytes, self._values[value].on_disk = nbytes, on_disk
        self._values[value].is_there_by_choice = on_disk and is_optional
        self.value_bytes += self.in_memory(value)

    def in_memory(self, value: ValueId) -> int:
        return 0 if self._values[value].on_disk else self._values[value].nbytes

    def move(self, source: ValueId, target: ValueId) -> None:
        """`target` takes over the place where `source` is stored."""
        entry = self._values[source]
        self.resize(target, entry.nbytes, entry.on_disk, is_optional=entry.is_there_by_choice)

    def join(self, left: ValueId, right: ValueId, left_bytes: int) -> ValueId:
        job, value = self._values[left].job, self.new_id()
        self._values[value] = _Value(job, 0, joins=(left, right))
        self._commands.append(Join(job, value, (left, right), left_bytes))
        return value

    def with_parts(self, values: Iterable[ValueId]) -> Iterator[ValueId]:
        for value in values:
            yield value
            yield from self.with_parts(self._values[value].joins)

    def discard(self, *values: ValueId) -> None:
        values = tuple(dict.fromkeys(self.with_parts(values)))
        for value in values:
            self.value_bytes -= self.in_memory(value)
            del self._values[value]
        if values:
            self._commands.append(Discard(list(values), []))

    # Jobs

    def release(self, job: JobId, keys: list[BlockKey]) -> None:
        """Drop a job's values. Its blocks stay cached, beside the cache's share if they alone exceed it."""
        self.discard(*(value for value, entry in self._values.items() if entry.job == job))
        del self.spilled[job]
        for key in dict.fromkeys(keys):
            block = self._blocks[key]
            block.pins.remove(job)
            if not block.pins and block.on_disk:
                del self._blocks[key]
                self._commands.append(Discard([], [key]))
            elif not block.pins:
                self._cached[key] = None
                self.pinned_bytes -= key[1]
                self.cached_bytes += key[1]
        self._trim(set(keys))

    def await_return(self, keys: Iterable[BlockKey], used_since: float, now: float) -> None:
        """Their jobs may go on. For a minute they count as one job's inputs, and stay unless their memory is needed.

        So do those of callers that were lost while these were in use, as by the same reset.
        """
        self._awaited = [*(each for each in self._awaited if each[0] > used_since), (now, set(keys))]

    def stop_awaiting(self, now: float) -> None:
        while self._awaited and self._awaited[0][0] + NO_NODES_S <= now:
            del self._awaited[0]
            self._trim(set())

    def _trim(self, keep: set[BlockKey]) -> None:
        share, awaited = int(CACHE_SHARE * self._usable), {key for _, keys in self._awaited for key in keys}
        if sum(key[1] for key in awaited) > share:
            self._oversized &= awaited
        if sum(key[1] for key in keep) > share:
            self._oversized = keep
            if not keep <= awaited:  # only the last large inputs stay beyond the share
                self._awaited, awaited = [], set()
        else:
            self._oversized &= self._blocks.keys()
            share += sum(key[1] for key in self._oversized if key in self._cached)
        most_blocks = MOST_TINY_BLOCKS + self.cached_bytes // LEAST_MEAN_BLOCK_BYTES
        self.evict(self.cached_bytes - share, keep | self._oversized | awaited, most_blocks)

    def spill(
        self,
        nbytes: int,
        values: Iterable[ValueId],
        blocks_of: set[JobId],
        needy: JobId,
        is_last_resort: bool = False,
        is_optional: bool = False,
    ) -> Spill | None:
        """Move `nbytes` to disk: of `values`, then of the blocks that only `blocks_of` pin."""
        spill, target = Spill([], [], needy, is_last_resort, is_optional), self.used_bytes - nbytes
        for value in values:
            for part in filter(self.in_memory, self.with_parts([value])) if self.used_bytes > target else ():
                self.resize(part, self._values[part].nbytes, on_disk=True, is_optional=is_optional)
                spill.values.append((self._values[part].job, part))
        mapped = self._mapped() if blocks_of else ()
        for key, block in self._blocks.items():
            is_resting = block.pins and block.pins <= blocks_of and key not in mapped
            if self.used_bytes > target and is_resting and not block.on_disk:
                block.on_disk = True
                self.pinned_bytes -= key[1]
                spill.blocks.append(key)
        if not (spill.values or spill.blocks):
            return None
        self._commands.append(spill)
        return spill

    def spilled_by_choice(self, job: JobId) -> set[ValueId]:
        return {value for value, entry in self._values.items() if entry.is_there_by_choice and entry.job == job}

    def leave_on_disk(self, values: Iterable[ValueId]) -> None:
        for value in filter(self._values.__contains__, values):
            self.value_bytes -= self.in_memory(value)
            self._values[value].on_disk, self._values[value].is_there_by_choice = True, False

    def bring_back(self, values: Iterable[ValueId], job: JobId, free_bytes: int) -> Spill | None:
        """From disk, as many as fit."""
        spill, most_bytes = Spill([], [], job, is_reversed=True), self.used_bytes + free_bytes
        for value in values:
            if self.used_bytes + (nbytes := self._values[value].nbytes) <= most_bytes:
                self.resize(value, nbytes, on_disk=False)
                spill.values.append((job, value))
        self._commands += [spill] * bool(spill.values)
        return spill if spill.values else None

    def unspill(self, values: Iterable[ValueId], blocks: Iterable[BlockKey]) -> None:
        """These did not fit on the disk, and are still in memory."""
        for value in filter(self._values.__contains__, values):
            self.resize(value, self._values[value].nbytes, on_disk=False)
        for key in blocks:
            if (block := self._blocks.get(key)) and block.on_disk:
                block.on_disk = False
                self.pinned_bytes += key[1]
