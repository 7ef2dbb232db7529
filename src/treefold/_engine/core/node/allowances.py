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


class Use(Message):
    since: float = inf
    """When its oldest job came."""
    is_running: bool = False
    wanted_cores: Count = 0
    held_bytes: Count = 0
    """Without what it would give up at once: the cache, and idle workers."""
    least_bytes: Count = 0
    """What it needs to run one task of each admitted job. With none, it is what it holds."""
    wanted_bytes: Count = 0
    """And to run all that it could."""
    asked_bytes: Count = 0
    """What a queued job would add to `least_bytes`."""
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
    admitted_bytes: float = inf
    """How far admissions may raise its `least_bytes`."""
    may_try: bool = True
    """Whether it may start a task that does not seem to fit. The first in line may, while no other runs any."""
    closed_gpus: frozenset[int] = frozenset()

    @property
    def is_shared(self) -> bool:
        return self.promised_elsewhere > 0


class Allowances:
    def __init__(self, cores: int, usable: int, gpus: int, node_bytes: int) -> None:
        """Each account's node takes `node_bytes` for itself, and `usable` allows for one."""
        self._cores, self._usable, self._node_bytes = cores, usable, node_bytes
        self._all_gpus = frozenset(range(gpus))
        self._gpus: dict[str, set[int]] = {}

    def divide(self, uses: Mapping[str, Use]) -> dict[str, Allowance]:
        line = dict(sorted(uses.items(), key=lambda each: (each[1].since, each[0])))
        active = {account: use for account, use in line.items() if use.since < inf}
        for_nodes = self._node_bytes * (len(uses) - 1)
        held, running = sum(use.held_bytes for use in uses.values()), sum(use.is_running for use in uses.values())
        ceilings = self._ceilings(line, self._usable - for_nodes)
        idle = sum(use.held_bytes for account, use in uses.items() if account not in active)
        share = _equal_share(self._usable - for_nodes - idle, (use.wanted_bytes for use in active.values()))
        promised = {
            account: max(use.held_bytes, use.least_bytes, min(use.wanted_bytes, share)) for account, use in uses.items()
        }
        all_promised = sum(promised.values())
        first = min(active, key=lambda account: not active[account].wanted_cores, default=None)
        self._move_gpus(line)
        return {
            account: Allowance(
                _equal_share(self._cores, [self._cores, *(it.wanted_cores for it in active.values() if it is not use)]),
                for_nodes + held - use.held_bytes,
                for_nodes + all_promised - promised[account],
                ceilings[account] if len(uses) > 1 else inf,
                running == use.is_running and first in (None, account),
                self._all_gpus - self._gpus[account],
            )
            for account, use in uses.items()
        }

    def _ceilings(self, line: dict[str, Use], usable: int) -> dict[str, int]:
        """The first in line keeps the room that others' jobs leave until it is enough, unless it never would be."""
        ceilings = {account: use.least_bytes for account, use in line.items()}
        room = max(usable - sum(ceilings.values()), 0)
        at_most = usable - sum(use.least_bytes for use in line.values() if not use.wanted_bytes)
        for account, use in sorted(line.items(), key=lambda each: each[1].asked_bytes > at_most):
            ceilings[account] += (given := min(use.asked_bytes, room))
            room -= given
        return ceilings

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


def _equal_share(total: int, wants: Iterable[int]) -> int:
    """The most that any gets, when what one does not want goes to the others."""
    rest = sorted(wants, reverse=True)
    while len(rest) > 1 and rest[-1] * len(rest) <= total:
        total -= rest.pop()
    return -(-total // max(len(rest), 1))
