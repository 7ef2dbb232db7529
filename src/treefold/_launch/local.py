"""Nodes on this machine's loopback interface."""

import operator
import os
import sys

from treefold._errors import ClusterUnreachable
from treefold._launch.group import NodeGroup
from treefold._launch.launch import Launch
from treefold._launch.resources import available_cores, available_memory
from treefold._launch.supervised import LOOPBACK, NodeOptions, under_env
from treefold._sizes import parse_size
from treefold._system.environment import LOCAL_NODE, LONE_NODE, private_to
from treefold._system.gpus import NODES_GPUS, visible_gpus


class LocalNodes(NodeGroup):
    """All of `nodes` nodes, or an error. `workers` and `memory` are for each node; None shares out the machine."""

    def __init__(
        self, nodes: int, workers: int | None, memory: int | str | None, key: str, *, is_private: bool = False
    ) -> None:
        """`is_private` promises that no other process gets the key. The nodes may then read this one's memory."""
        super().__init__(
            local_launches(nodes, workers, memory, mark=private_to(os.getpid()) if is_private else "1"), key
        )
        if self.failures:
            self.close()
            raise ClusterUnreachable(self.failures[0])


def local_launches(
    nodes: int, workers: int | None, memory: int | str | None, ports: str = "0", mark: str = "1"
) -> list[Launch]:
    nodes = positive("nodes", nodes)
    workers = max(1, available_cores() // nodes) if workers is None else positive("workers", workers)
    memory_bytes = available_memory() // nodes if memory is None else memory_in_bytes(memory)
    command = NodeOptions(sys.executable, workers, memory_bytes, ports).command(LOOPBACK)
    gpus = visible_gpus() if nodes > 1 else []
    shares = ([f"{NODES_GPUS}={','.join(gpus[index::nodes])}"] for index in range(nodes))
    marks = [f"{LOCAL_NODE}={mark}", *[f"{LONE_NODE}=1"] * (nodes == 1)]
    commands = (under_env([*marks, *(share if gpus else ())], command) for share in shares)
    return [Launch(f"local node {index}", each) for index, each in enumerate(commands)]


def memory_in_bytes(memory: int | str) -> int:
    return parse_size(memory) if isinstance(memory, str) else positive("memory", memory)


def positive(name: str, value: int) -> int:
    try:
        count = operator.index(value)
    except TypeError:
        raise TypeError(f"{name} must be a whole number, not {value!r}") from None
    if count < 1:
        raise ValueError(f"{name} must be at least 1, not {count}")
    return count
