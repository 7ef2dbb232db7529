"""Nodes that join a head, shake hands and send heartbeats as real ones do, and run no job. Hundreds fit a process."""

import asyncio
import contextlib
import secrets
import signal
import socket
import sys

import msgspec

from treefold._engine.core.messages import Beat
from treefold._engine.core.timings import beat_s
from treefold._engine.node.listener import Listener
from treefold._engine.node.presence import Presence
from treefold._engine.wire.control import Control
from treefold._engine.wire.handshake import Connection, credentials
from treefold._engine.wire.pool import dial_node
from treefold._engine.wire.protocol import AskMembers, DriverSays, Hello, NodeSize, Welcome
from treefold._launch.key import find_key
from treefold._libraries.arithmetic import processor, this_machine
from treefold._system.interpreter import installation
from treefold._system.machine import raise_descriptor_limit

SIZE = NodeSize(8, 8 << 30, 0)
_DECODER = msgspec.msgpack.Decoder(DriverSays)


class LightNode(Presence):
    def __init__(self, key: str, facts: Welcome) -> None:
        self._keys, self._facts = credentials(key), msgspec.structs.replace(facts, node=secrets.token_hex(8))
        self.controls: set[Control] = set()
        listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        super().__init__(listener, lambda peer, timeout_s: dial_node(peer, self._keys, timeout_s), SIZE)

    def start(self) -> None:
        Listener(
            self._listener,
            self._keys,
            welcome=self._welcome,
            on_driver=self._dialled,
            on_request=print,
            on_shortage=int,
        ).start()

    def _welcome(self, host: str, _: Hello, secret: bytes) -> Welcome:
        return msgspec.structs.replace(self._facts, secret=secret, address=self._reached_at(host))

    def _dialled(self, connection: Connection, _: Hello) -> None:
        control = Control(
            connection,
            _DECODER,
            on_open=lambda: self.controls.add(control),
            on_message=lambda message: self.heard(control, message),
            on_close=lambda _: self.controls.discard(control),
        )
        asyncio.run_coroutine_threadsafe(control.start(), self._loop)

    def heard(self, control: Control, message: DriverSays) -> None:
        if isinstance(message, AskMembers):
            control.send(self._membership.everyone(message.known))

    def warn_drivers(self) -> None: ...
    def leave(self) -> None: ...
    def close(self) -> None: ...


def these_facts() -> Welcome:
    return Welcome(
        b"", "", "", SIZE.workers, SIZE.memory, processor(), installation=installation(), machine=this_machine()
    )


async def serve(head: str, here: int, in_all: int) -> None:
    """From SIGUSR1 on, each node reports to each caller as on one admitted job."""
    loop, key, has_jobs = asyncio.get_running_loop(), find_key(), asyncio.Event()
    loop.add_signal_handler(signal.SIGUSR1, has_jobs.set)
    facts = these_facts()
    nodes = [LightNode(key, facts) for _ in range(here)]
    for node in nodes:
        node.announce([head], None)
        await node.wait_until_joined(has_jobs)
    print("joined", flush=True)
    await has_jobs.wait()
    beat, due = Beat(secrets.token_hex(8), 0.0), loop.time()
    while True:
        for node in nodes:
            for control in node.controls:
                control.send(beat)
            due += beat_s(in_all) / here
            await asyncio.sleep(due - loop.time())


if __name__ == "__main__":
    raise_descriptor_limit()
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(serve(sys.argv[1], *map(int, sys.argv[2:])))
