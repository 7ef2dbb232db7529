"""How a node starts a zygote. This needs no numpy, so that the first zygote's imports can run beside the node's."""

import contextlib
import os
import socket
import subprocess
import sys
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from treefold._engine.supervision.tempfolder import new_parent, sweep_all
from treefold._system.machine import THREAD_VARIABLES, raise_descriptor_limit


class Started(NamedTuple):
    process: subprocess.Popen[bytes]
    socket: socket.socket
    folder: str


started_early: list[Started] = []
"""A zygote of the node's own Python, until the node takes it."""
_of_the_first: dict[bytes, bytes] = {}


def nodes_variables() -> Mapping[bytes, bytes]:
    """As its first zygote got them. Later imports set more, and a checkpoint compares them with a worker's."""
    return _of_the_first or os.environb


def command_for(executable: str, module: str) -> list[str]:
    return [executable, "-Pu", "-m", f"treefold._worker.{module}"]


def for_workers(variables: Mapping[bytes, bytes]) -> dict[bytes, bytes]:
    """Thread counts and the order of sets change results' bits, so they are the same in every worker."""
    pinned = dict.fromkeys(map(os.fsencode, THREAD_VARIABLES), b"1") | {b"PYTHONHASHSEED": b"0"}
    return {name: value for name, value in variables.items() if name != b"TREEFOLD_KEY"} | pinned


def start_zygote(command: list[str], environment: dict[bytes, bytes], *arguments: str) -> Started:
    own_socket, its_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with its_socket, contextlib.ExitStack() as undo:
        undo.enter_context(own_socket)
        undo.callback(sweep_all, folder := new_parent())
        process = subprocess.Popen(
            [*command, str(its_socket.fileno()), folder, *arguments],
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            pass_fds=[its_socket.fileno()],
            start_new_session=True,
        )
        undo.pop_all()
    return Started(process, own_socket, folder)


@contextlib.contextmanager
def with_an_early_zygote() -> Iterator[None]:
    """It is ended if the node fails before it has taken it."""
    raise_descriptor_limit()
    _of_the_first.update(os.environb)
    started_early.append(start_zygote(command_for(sys.executable, "zygote"), for_workers(_of_the_first)))
    try:
        yield
    finally:
        if started_early:
            process, own_socket, folder = started_early.pop()
            process.kill()
            process.wait()
            own_socket.close()
            sweep_all(folder)
