"""`treefold node`: its key decides which kind of node it is."""

import contextlib
import socket
from collections.abc import Callable

from treefold._engine.node.daemon import Node
from treefold._engine.node.inspector import Inspector
from treefold._engine.node.on_demand import OnDemand
from treefold._engine.node.presence import Presence, serve
from treefold._engine.node.root_node import RootNode
from treefold._engine.wire.addresses import DEFAULT_PORT, is_loopback, is_own, join_address, listen_at, split_address
from treefold._engine.wire.keys import ACCOUNTS_KEY, NODES_KEY


def run_node(
    *,
    key: str,
    listen: str,
    join: list[str],
    workers: int,
    memory: int,
    advertise: str | None,
    rack: str,
    on_ready: Callable[[str], None],
    stop_fd: int | None,
    inspector: Inspector,
    most_nodes: int = 0,
    on_demand: OnDemand | None = None,
) -> None:
    """Serve until SIGINT, or until `stop_fd` reaches its end. After SIGTERM it first hands over its finished work."""
    seeds = [join_address(*split_address(seed)) for seed in join]
    if key.startswith(ACCOUNTS_KEY):
        raise ValueError(
            "an account's key calls a group's cluster, and starts no node. For nodes of your own, set $TREEFOLD_KEY "
            "to a key from `openssl rand -hex 32`"
        )
    if key.startswith(NODES_KEY) and (on_demand or most_nodes):
        raise ValueError("nodes on demand run under one account, so they cannot have the nodes' key of a group")

    def make(stop: Callable[[], None]) -> Presence:
        if key.startswith(NODES_KEY):
            return RootNode(listener, key, workers, memory, rack, stop)
        return Node(listener, key, workers, memory, rack, stop, most_nodes, on_demand, inspector)

    with listen_at(listen) as listener:
        if not advertise and is_loopback(listener.getsockname()[0]) and (far := [*filter(_is_elsewhere, seeds)]):
            raise ValueError(f"it listens only on this machine, but joins {far[0]}: add --listen :{DEFAULT_PORT}")
        serve(make, seeds, advertise, on_ready, stop_fd)


def _is_elsewhere(address: str) -> bool:
    with contextlib.suppress(OSError, UnicodeError):
        found = socket.getaddrinfo(split_address(address)[0], None)
        return not any(is_own(str(each[4][0])) for each in found)
    return False
