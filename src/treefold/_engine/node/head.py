"""What a node with no workers keeps: the sizes of the nodes that have joined it, and the calls that want nodes."""

from typing import Any

import msgspec

from treefold._engine.core.messages import DriverId, JobId
from treefold._engine.node.client import Client
from treefold._engine.wire.protocol import CallsNeed, NodeSize, Supply, WasCancelled

MOST_SIZES = 64


class Head:
    def __init__(self, clients: dict[DriverId, Client], most_nodes: int) -> None:
        self._clients, self._most_nodes = clients, most_nodes
        self._sizes: dict[NodeSize, None] = {}
        self._calls: dict[DriverId, list[CallsNeed]] = {}

    def note_node(self, size: NodeSize, nodes: int) -> None:
        """From any thread. The cluster has so many `nodes` now."""
        self._sizes[size], self._most_nodes = None, max(self._most_nodes, nodes)

    def supply(self, address: str) -> Supply:
        return Supply([*self._sizes][-MOST_SIZES:], self._most_nodes, address)

    def note_calls(self, driver: DriverId, calls: list[CallsNeed]) -> None:
        self._calls = {each: its for each, its in self._calls.items() if each in self._clients} | {driver: calls}

    def calls(self) -> list[dict[str, Any]]:
        """For `Cluster.status`."""
        return [
            msgspec.structs.asdict(call) | {"owner": client.owner, "caller_silent": client.is_silent()}
            for client, call in self._with_callers()
        ]

    def cancel(self, job: JobId, by: str) -> None:
        for client, call in self._with_callers():
            if call.id == job:
                client.send(WasCancelled(job, by))

    def _with_callers(self) -> list[tuple[Client, CallsNeed]]:
        return [(client, call) for client in self._clients.values() for call in self._calls.get(client.id, ())]
