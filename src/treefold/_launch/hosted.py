"""Nodes on another system's cluster. A process of that system starts each as a local one, and is its launcher."""

import dataclasses
import logging
import sys
from collections.abc import Mapping
from typing import NamedTuple

from treefold._engine.wire.addresses import port_range
from treefold._errors import ClusterUnreachable
from treefold._launch.group import NodeGroup
from treefold._launch.launch import Launch
from treefold._launch.local import memory_in_bytes, positive
from treefold._launch.resources import available_memory
from treefold._launch.supervised import NodeOptions

_log = logging.getLogger("treefold")


class StartOutcome(NamedTuple):
    address: str = ""
    failure: str = ""


STILL_BUSY = StartOutcome(
    failure="its cores did not come free in time: ask for fewer workers, or a longer connect_timeout"
)


@dataclasses.dataclass(frozen=True)
class NodeRequest:
    key: str = dataclasses.field(repr=False)
    """Dask logs the arguments of a task that fails."""
    workers: int | None
    memory_bytes: int | None
    ports: str
    host: str = ""

    def on(self, host: str, cores: int, memory_bytes: int) -> "NodeRequest":
        """For a machine on which the other system has so much. A `memory_bytes` of 0 is no limit."""
        workers = min(self.workers or cores, cores)
        memory = self.memory_bytes or memory_bytes * workers // cores or None
        return dataclasses.replace(self, host=host, workers=workers, memory_bytes=memory)

    def start(self) -> tuple[NodeGroup, StartOutcome]:
        """On that machine. The node stops with the group, or when this process dies."""
        memory = self.memory_bytes and min(self.memory_bytes, available_memory())
        command = NodeOptions(sys.executable, self.workers, memory, self.ports).command(self.host)
        group = NodeGroup([Launch("its node", command)], self.key)
        return group, StartOutcome(group.address, "\n".join(group.failures))


def checked_request(key: str, workers: int | None, memory: int | str | None, ports: str | None) -> NodeRequest:
    if ports is not None:
        port_range(ports := str(ports))
    workers = None if workers is None else positive("workers", workers)
    return NodeRequest(key, workers, None if memory is None else memory_in_bytes(memory), ports or "0")


def started_addresses(system: str, outcomes: Mapping[str, StartOutcome]) -> list[str]:
    """Goes on with the nodes that have started, and names the rest."""
    addresses = [outcome.address for outcome in outcomes.values() if outcome.address]
    failures = "".join(f"\n  {name}: {outcome.failure}" for name, outcome in outcomes.items() if not outcome.address)
    if not addresses:
        raise ClusterUnreachable(f"no node started on the {system} cluster:{failures or ' it has no cores yet'}")
    if failures:
        _log.warning("treefold goes on without these machines of the %s cluster:%s", system, failures)
    return addresses
