"""Binds a busy group to cores that no other on its machine has, within one NUMA domain where they fit.

A group claims a core by binding a socket to the core's name. That holds between nodes and accounts too, and ends with
the group. A claim changes only speed: a group that cannot get enough runs on all of its node's cores.
"""

import contextlib
import itertools
import os
import socket
from collections.abc import Iterable, Sequence
from pathlib import Path


class OwnCores:
    def __init__(self, count: int, domains: Sequence[Sequence[int]], prefix: str = "treefold-core") -> None:
        self._count, self._domains, self._prefix = count, domains, prefix
        self._claims: dict[int, socket.socket] = {}
        self._last: list[int] = []
        """Its memory lies near these."""

    def claim(self) -> set[int]:
        everywhere = [*itertools.chain(*self._domains)]
        nearest_first = sorted(self._domains, key=lambda domain: set(self._last).isdisjoint(domain))
        for cores in (self._last, *nearest_first, everywhere):
            if self._claim_among(cores):
                self._last = [*self._claims]
                return {*self._claims}
        return {*everywhere}

    def release(self) -> None:
        while self._claims:
            self._claims.popitem()[1].close()

    def _claim_among(self, cores: Iterable[int]) -> bool:
        for core in cores:
            claim = socket.socket(socket.AF_UNIX)
            try:
                claim.bind(f"\0{self._prefix}-{core}")
            except OSError:
                claim.close()
                continue
            self._claims[core] = claim
            if len(self._claims) == self._count:
                return True
        self.release()
        return False


def numa_domains() -> list[list[int]]:
    """Of the cores that this process may use."""

    def domain_of(core: int) -> list[str]:
        return [each.name for each in Path(f"/sys/devices/system/cpu/cpu{core}").glob("node*")]

    domains: dict[str, list[int]] = {}
    for core in sorted(os.sched_getaffinity(0)):
        domains.setdefault(str(domain_of(core)), []).append(core)
    return [*domains.values()]


def bind_family(pid: int, cores: set[int]) -> None:
    """Every thread of it and of its descendants."""
    with contextlib.suppress(OSError):  # It has ended.
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread), cores)
                for child in Path(f"/proc/{pid}/task/{thread}/children").read_text().split():
                    bind_family(int(child), cores)
