"""How the accounts' nodes on one machine divide it. Each says what it uses, and the root node what each may have.

Accounts share equally, and in the order in which their jobs came where something cannot be divided.
"""

from collections.abc import Iterable, Mapping
from math import inf
from typing import Annotated

import msgspec

from treefold._engine.core.messages import Message

Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 50)]
"""An account may claim any, and the sums have to fit into the messages to others."""
GPU_TURN_S = 30.0  # long beside the seconds that a worker takes to import a library, start CUDA and upload a model
MOST_ASKS = 32


class Ask(Message):
    """For the room of one job. A number is never used again, so a grant that comes late admits nothing."""

    number: Count
    since: float
    nbytes: Count
    least_bytes: Count
    """With this it would try, if `nbytes` are not to be had even on an empty node."""


class Use(Message):
    """Work that cannot start, as a silent caller's, counts only for what it holds."""

    since: float = inf
    """When its oldest job came."""
    is_running: bool = False
    wanted_cores: Count = 0
    held_bytes: Count = 0
    least_bytes: Count = 0
    """What it needs to run one task of each admitted job. With none, it is what it holds."""
    wanted_bytes: Count = 0
    """And to run all that it could."""
    asks: Annotated[tuple[Ask, ...], msgspec.Meta(max_length=MOST_ASKS)] = ()
    cached_bytes: Count = 0
    """Beside `held_bytes`, what it would give up at once: the cache, and idle workers."""
    movable_bytes: Count = 0
    """Of `least_bytes`, what can go to disk. It is counted only while some job waits."""
    needs_the_node: bool = False
    """For the last try of a task that has not fitted."""
    has_vacated: bool = False
    is_unused: bool = False
    """It has no caller and no run, so to vacate it ends, and frees its node's own memory too."""
    gpus: frozenset[int] = frozenset()
    """Those that it has workers on, or knows that it may use."""
    least_gpus: Count = 0
    wanted_gpus: Count = 0


class Allowance(Message):
    """By default, the whole machine."""

    cores: float = inf
    """It may always run one task."""
    held_elsewhere: int = 0
    promised_elsewhere: int = 0
    cached_elsewhere: int = 0
    granted: frozenset[int] | None = None
    """The numbers of its asks. With None it need not ask."""
    is_crowded: bool = False
    """Whether a job of any account waits for room."""
    kept_bytes: float = inf
    """It moves what it can to disk, until its `least_bytes` are no more."""
    must_vacate: bool = False
    """Even the inputs of its jobs that have work go to disk."""
    may_try: bool = True
    """Whether it may start a task that does not seem to fit. The first in line may, while no other runs any."""
    is_alone: bool = True
    """Whether the others have given up all that they can."""
    closed_gpus: frozenset[int] = frozenset()

    @property
    def is_shared(self) -> bool:
        return self.promised_elsewhere > 0


class Allowances:
    def __init__(self, cores: int, usable: int, gpus: int, node_bytes: int) -> None:
        """Each account's node takes `node_bytes` for itself, and `usable` allows for one."""
        self._cores, self._usable, self._node_bytes = cores, usable, node_bytes
        self._grants: dict[str, dict[int, int]] = {}
        """Each counts as taken until its ask is gone. The same report has that job in `least_bytes`, if anywhere."""
        self._all_gpus = frozenset(range(gpus))
        self._gpus: dict[str, set[int]] = {}
        self._gpu_line: dict[str, float] = {}
        """In order, each with when its turn began."""

    def divide(self, uses: Mapping[str, Use], now: float = 0.0) -> dict[str, Allowance]:
        line = dict(sorted(uses.items(), key=lambda each: (not each[1].needs_the_node, each[1].since, each[0])))
        active = {account: use for account, use in line.items() if use.since < inf}
        for_nodes = self._node_bytes * (len(uses) - 1)
        held, running = sum(use.held_bytes for use in uses.values()), sum(use.is_running for use in uses.values())
        cached = sum(use.cached_bytes for use in uses.values())
        first = min(active, key=lambda it: not (uses[it].wanted_cores or uses[it].needs_the_node), default=None)
        # Those that have to wait for the first anyway keep their claims only against it, and against each other.
        left = self._usable - for_nodes - (uses[first].least_bytes if first else 0)
        stalled = {
            name for name, use in active.items() if name != first and not use.is_running and use.least_bytes > left
        }
        passers = uses.keys() - stalled - {first}
        unclaimed = sum(max(uses[name].least_bytes - uses[name].held_bytes, 0) for name in stalled)
        kept = self._grant(line, self._usable - for_nodes, dict.fromkeys(passers, unclaimed))
        granted = {account: sum(grants.values()) for account, grants in self._grants.items()}
        wanted = {account: use.wanted_bytes + granted[account] for account, use in uses.items()}
        idle = sum(use.held_bytes for account, use in uses.items() if account not in active)
        share = _equal_share(self._usable - for_nodes - idle, map(wanted.__getitem__, active))
        promised = {
            account: max(use.held_bytes, use.least_bytes + granted[account], min(wanted[account], share))
            for account, use in uses.items()
        }
        all_promised, unpromised = sum(promised.values()), sum(promised[it] - uses[it].held_bytes for it in stalled)
        is_wanted_whole = first is not None and uses[first].needs_the_node
        present = {name for name, use in uses.items() if use.held_bytes + use.cached_bytes and not use.has_vacated}
        present |= {name for name, use in uses.items() if use.is_unused}
        is_too_large = any(ask.nbytes > self._usable - for_nodes for use in uses.values() for ask in use.asks)
        is_crowded = any(len(use.asks) > len(self._grants[account]) for account, use in uses.items())
        self._take_turns_at_gpus(line, now)
        return {
            account: Allowance(
                _equal_share(self._cores, [self._cores, *(it.wanted_cores for it in active.values() if it is not use)]),
                held_elsewhere=for_nodes + held - use.held_bytes,
                promised_elsewhere=for_nodes + all_promised - promised[account] - unpromised * (account in passers),
                cached_elsewhere=cached - use.cached_bytes,
                granted=frozenset(self._grants[account]) if len(uses) > 1 else None,
                is_crowded=is_crowded or is_wanted_whole,
                kept_bytes=kept.get(account, inf),
                must_vacate=(is_wanted_whole and account != first) or (is_too_large and use.is_unused),
                may_try=running == use.is_running and first in (None, account),
                is_alone=present <= {account} and first in (None, account),
                closed_gpus=self._all_gpus - self._gpus[account],
            )
            for account, use in uses.items()
        }

    def _grant(self, uses: dict[str, Use], usable: int, unclaimed: dict[str, int]) -> dict[str, int]:
        """In the order in which the jobs came. The first that waits keeps the room that is left until it is enough.

        Gives the `kept_bytes` of the accounts that can make up the rest at once.
        """
        self._grants = {
            account: {ask.number: old[ask.number] for ask in use.asks if ask.number in old}
            for account, use in uses.items()
            for old in [self._grants.get(account, {})]
        }
        room = usable - sum(use.least_bytes + sum(self._grants[account].values()) for account, use in uses.items())
        asks = ((ask, name) for name, use in uses.items() for ask in use.asks if ask.number not in self._grants[name])
        for ask, account in sorted(asks, key=lambda each: each[0].since):
            others = {name: use for name, use in uses.items() if name != account}
            at_most = usable - sum(it.least_bytes - it.movable_bytes for it in others.values() if not it.wanted_bytes)
            if (nbytes := ask.nbytes if ask.nbytes <= usable else ask.least_bytes) > at_most:
                continue
            if (short := nbytes - room - unclaimed.get(account, 0) - uses[account].movable_bytes) > 0:
                return _shed(short, others)
            self._grants[account][ask.number], room = nbytes, room - nbytes
        return {}

    def _take_turns_at_gpus(self, line: dict[str, Use], now: float) -> None:
        """An account goes last once it has had a device for a turn."""
        wanting = [account for account, use in line.items() if use.least_gpus]
        turns = {account: self._gpu_line.get(account, inf) for account in (*self._gpu_line, *wanting)}
        for account in [account for account, began in turns.items() if began + GPU_TURN_S <= now]:
            del turns[account]
            turns[account] = inf
        self._move_gpus({account: line[account] for account in (*turns, *line) if account in line})
        self._gpu_line = {it: min(turns[it], now) if self._gpus[it] else inf for it in turns if it in wanting}

    def _move_gpus(self, line: dict[str, Use]) -> None:
        """A device passes to another account only once the last has said that it has let go of it."""
        self._gpus = {account: self._gpus.get(account, set()) for account in line}
        due, left = dict.fromkeys(line, 0), len(self._all_gpus)
        for account, use in line.items():
            due[account] = use.least_gpus * (use.least_gpus <= left)
            left -= due[account]
        while left and (short := [account for account, use in line.items() if 0 < due[account] < use.wanted_gpus]):
            due[min(short, key=due.__getitem__)] += 1
            left -= 1
        free = {*self._all_gpus}.difference(*self._gpus.values(), *(use.gpus for use in line.values()))
        for account, own in self._gpus.items():
            while free and len(own) < due[account]:
                own.add(free.pop())
        if any(len(own) < due[account] for account, own in self._gpus.items()):
            for account, own in self._gpus.items():
                own.difference_update(sorted(own & line[account].gpus)[: max(len(own) - due[account], 0)])


def _shed(nbytes: int, uses: dict[str, Use]) -> dict[str, int]:
    """Nothing unless that is enough. The last in line go first."""
    kept = {}
    for account, use in reversed(uses.items()):
        if nbytes > 0 and use.movable_bytes:
            kept[account], nbytes = use.least_bytes - min(nbytes, use.movable_bytes), nbytes - use.movable_bytes
    return kept if nbytes <= 0 else {}


def _equal_share(total: int, wants: Iterable[int]) -> int:
    """The most that any gets, when what one does not want goes to the others."""
    rest = sorted(wants, reverse=True)
    while len(rest) > 1 and rest[-1] * len(rest) <= total:
        total -= rest.pop()
    return -(-total // max(len(rest), 1))
