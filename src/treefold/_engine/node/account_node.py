"""An account's node: an ordinary one that runs as that account, and gets its connections from the root node."""

import asyncio
import errno
import logging
import socket
import sys
from collections.abc import Callable
from typing import Any

import msgspec

from treefold._engine.core.node.allowances import Allowance, Use
from treefold._engine.core.timings import HANDSHAKE_S
from treefold._engine.node.account_protocol import CancelFor, HasRuns, Roll, RootSays, Terms
from treefold._engine.node.daemon import Node
from treefold._engine.node.inspector import Inspector
from treefold._engine.node.presence import serve
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.control import Control
from treefold._engine.wire.frames import BadFrame, Cipher
from treefold._engine.wire.handshake import Connection
from treefold._engine.wire.protocol import AskOverview, Overview, Register, Request

IDLE_S = 300.0  # with no caller; until then the account's next script finds its cache
REPORT_S = 0.01
_DECODER: msgspec.msgpack.Decoder[RootSays] = msgspec.msgpack.Decoder(RootSays)


class _Handed(socket.socket):
    """It stands for the root node's listening socket."""

    def __init__(self, terms: Terms) -> None:
        super().__init__(fileno=terms.connections_fd)
        self._listens_at = terms.listens_at

    def getsockname(self) -> tuple[str, int]:
        return self._listens_at

    def accept(self) -> tuple[socket.socket, Any]:
        if not (fds := socket.recv_fds(self, 1, 1)[1]):
            raise OSError(errno.EMFILE, "no descriptor came")
        (plain := socket.socket(fileno=fds[0])).set_inheritable(False)
        return plain, None


class _AccountsNode(Node):
    def __init__(self, terms: Terms, listener: _Handed, stop: Callable[[], None], inspector: Inspector) -> None:
        super().__init__(listener, terms.key, terms.workers, terms.memory, terms.rack, stop, 0, None, inspector)
        self._stop, self._used_at, self._is_open = stop, self._loop.time(), False
        self._told: Use | None = None
        self._had_runs: bool | None = None
        self._report: asyncio.TimerHandle | None = None
        gpus = frozenset(range(len(self._runtime.gpus)))
        self._runtime.allow(Allowance(0, granted=frozenset(), may_try=False, is_alone=False, closed_gpus=gpus))
        connection = Connection(
            socket.socket(fileno=terms.control_fd), Cipher(terms.secrets[1]), Cipher(terms.secrets[0])
        )
        self._root = Control(
            connection, _DECODER, on_open=self._opened, on_message=self._heard, on_close=lambda _: stop()
        )
        self._starting = self._loop.create_task(self._root.start())

    def _opened(self) -> None:
        self._is_open, self._runtime.on_decided = True, self._report_soon

    def _heard(self, message: RootSays) -> None:
        if isinstance(message, Roll):
            self._membership.mirror(message.address, message.members)
            for size in message.sizes if self._head else ():
                assert self._head
                self._head.note_node(size, message.most_nodes)
            self._report_soon()
        elif isinstance(message, Allowance):
            self._runtime.allow(message)
        elif isinstance(message, AskOverview):
            self._root.send(Overview(self._overview(message)))
        elif isinstance(message, CancelFor):
            self._cancel(message.call, message.by)
        else:
            self._runtime.leave(is_terminated=False)

    def _report_soon(self) -> None:
        self._report = self._report or self._loop.call_later(REPORT_S, self._report_use)

    def _report_use(self) -> None:
        self._report = None
        use = self._runtime.scheduler.tenancy.use(len(self._runtime.gpus))
        use.is_unused = self._is_unused
        if use != self._told:
            self._root.send(use)
            self._told = use
        if (has_runs := self._runs.are_unfinished) not in (None, self._had_runs):
            self._root.send(HasRuns(bool(has_runs)))
            self._had_runs = has_runs

    @property
    def _is_unused(self) -> bool:
        return not (self._runtime.clients or self._runs.are_unfinished)

    def _sweep(self) -> None:
        super()._sweep()
        self._told = None  # So the next report is sent even if it is the same, as a sign of life.
        if self._is_open:
            self._report_soon()
        is_in_the_way = self._runtime.scheduler.budget.allowance.must_vacate
        if not self._is_unused:
            self._used_at = self._loop.time()
        elif self._loop.time() > self._used_at + (HANDSHAKE_S if is_in_the_way else IDLE_S):  # A caller may be coming.
            self._stop()

    def _answer(self, channel: Channel, request: Request) -> None:
        if isinstance(request, Register):
            raise BadFrame("an account's key makes no member")
        super()._answer(channel, request)


def run_accounts_node(inspector: Inspector) -> None:
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    terms = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Terms)
    with _Handed(terms) as listener:
        serve(lambda stop: _AccountsNode(terms, listener, stop, inspector), [], None, lambda address: None, None)
