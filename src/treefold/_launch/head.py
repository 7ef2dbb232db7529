"""The head and the nodes of `treefold up --adapt`, as commands."""

import dataclasses
import os
import socket
import sys

from treefold._engine.wire.addresses import split_address
from treefold._launch.launch import Launch
from treefold._launch.slurm import sums_resident_sizes
from treefold._launch.supervised import NodeOptions


class _Head(Launch):
    def restart(self, address: str, output: str) -> Launch:
        return dataclasses.replace(self, command=[*self.command[:-1], f"--listen=:{split_address(address)[1]}"])


def head_launch(ports: str, most_nodes: int) -> Launch:
    command = NodeOptions(sys.executable).command(socket.gethostname())
    return _Head("the head", [*command, "--workers=0", f"--most-nodes={most_nodes}", f"--listen=:{ports}"])


def batch_node_command(node: NodeOptions, head: str, idle_s: float) -> list[str]:
    """It has no launcher, so it finds the key as `treefold node` does."""
    python = os.path.abspath(node.python) if "/" in node.python else node.python
    command = [word for word in node._replace(python=python).command(None) if word != "--supervised"]
    return [*command, f"--join={head}", f"--on-demand={idle_s}", *["--sums-resident-sizes"] * sums_resident_sizes()]
