"""A node of a group's cluster. It is root, so it takes part in no job.

It has each connection prove its account, and hands it to that account's own node, which it starts. So the kernel keeps
accounts apart, and root reads nothing from a caller but a certificate. It also lists the members, divides the machine,
and answers whoever holds the nodes' key.
"""

import asyncio
import contextlib
import functools
import os
import secrets
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import CancelledError
from typing import Any

import msgspec

from treefold._engine.core.messages import Admit, Peer
from treefold._engine.core.node.allowances import Allowances
from treefold._engine.core.node.ledger import DAEMON_BYTES, usable_bytes
from treefold._engine.core.timings import ANSWER_S, HANDSHAKE_S, START_PYTHON_S
from treefold._engine.node.account_process import STOP_S, AccountProcess
from treefold._engine.node.account_protocol import CancelFor, Roll, Terms
from treefold._engine.node.account_rights import Rights, rights_of
from treefold._engine.node.gateway import forward
from treefold._engine.node.head import Head
from treefold._engine.node.listener import Listener
from treefold._engine.node.presence import Presence
from treefold._engine.node.tickets import AccountsWithRuns
from treefold._engine.wire.account_keys import Authority
from treefold._engine.wire.addresses import own_host
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.control import Control
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.handshake import Connection, credentials
from treefold._engine.wire.pool import dial_node, in_background
from treefold._engine.wire.protocol import (
    AskMembers,
    AskOverview,
    AskVersions,
    Cancel,
    Drain,
    DriverSays,
    Hello,
    NodeSize,
    Overview,
    Register,
    Request,
    Stopping,
    Undeliverable,
    Versions,
    Welcome,
    WorkersPython,
)
from treefold._engine.wire.run_messages import AskRun, RunSaid
from treefold._libraries.arithmetic import processor
from treefold._system.gpus import visible_gpus
from treefold._system.threads import Threads, unawaited

ROLL_S, DIVIDE_S, REVIEW_S = 0.5, 0.005, 2.0
NO_JOBS = "the nodes' key runs no jobs, since none may run as root. Call with an account's, from `treefold key NAME`"
_DECODER: msgspec.msgpack.Decoder[DriverSays] = msgspec.msgpack.Decoder(DriverSays)


class _AccountsFacts(msgspec.Struct):
    """What counts of an account's overview."""

    memory_used_bytes: int = 0
    cache_bytes: int = 0
    gpus_in_use: int = 0
    jobs: list[dict[str, Any]] = []
    persisted: list[dict[str, Any]] = []
    progress: list[dict[str, Any]] = []
    ended: list[dict[str, Any]] = []
    calls: list[dict[str, Any]] = []
    runs: list[dict[str, Any]] = []


class RootNode(Presence):
    def __init__(
        self, listener: socket.socket, key: str, workers: int, memory: int, rack: str, on_left: Callable[[], None]
    ) -> None:
        if os.geteuid():
            raise ValueError("a node with the nodes' key runs workers as their callers, so it must be started as root")
        self._workers, self._memory, self._rack, self._on_left = workers, memory, rack, on_left
        self._authority, self._keys, self._gpus = Authority(key), credentials(key), len(visible_gpus())
        super().__init__(listener, self._dial, NodeSize(workers, memory, self._gpus) if workers else None)
        self._id, self._processor = secrets.token_hex(8), processor()
        self._allowances = Allowances(workers, usable_bytes(memory), self._gpus, DAEMON_BYTES)
        self._accounts: dict[str, AccountProcess] = {}
        self._administrators: set[Control] = set()
        self._head = Head({}, 0)
        self._with_runs, self._noted_runs = AccountsWithRuns(key), dict[str, bool]()
        self._chores = Threads(1, "treefold-tickets")
        self._is_leaving = False
        self._update: asyncio.TimerHandle | None = None
        self._connections = Listener(
            listener,
            self._keys,
            welcome=self._welcome,
            on_driver=self._administrator_dialled,
            on_request=self._answer,
            on_shortage=lambda: None,
            screen=self._screen,
        )

    def start(self) -> None:
        self._connections.start()
        in_background(self._keep_reviewing)
        self._keep_rolls_fresh()

    def warn_drivers(self) -> None:
        self._signal(signal.SIGUSR1)

    def leave(self) -> None:
        self._is_leaving = True
        self._signal(signal.SIGTERM)
        self._update_soon()

    def close(self) -> None:
        self._is_leaving = True
        self._listener.close()
        self._membership.close()
        self._signal(signal.SIGINT)
        for account in self._accounts.values():
            with contextlib.suppress(subprocess.TimeoutExpired):
                account.process.wait(STOP_S)
            account.process.kill()
            account.stop()
        for control in self._administrators:
            control.send(Stopping())
            control.abort()

    def _signal(self, number: int) -> None:
        for account in self._accounts.values():
            account.process.send_signal(number)

    def _dial(self, peer: Peer, timeout_s: float) -> Channel:
        return dial_node(peer, self._keys, timeout_s)

    # Accounts

    def _screen(self, plain: socket.socket) -> socket.socket | None:
        """On the connection's thread. It gives back only that of a node or an administrator."""
        host, found = own_host(plain), list[AccountProcess]()

        def prepare(name: str) -> str:
            self._reached_at(host)
            if isinstance(account := self._review(name, may_start=True), str):
                return account
            found.append(account)
            if not account.has_answered.wait(START_PYTHON_S):
                raise TimeoutError(f"the node of {name} has yet to start")
            return "" if account.use else f"it cannot run as {name}: {account.last_words}"

        plain.settimeout(HANDSHAKE_S)
        plain, name = self._authority.screen(plain, prepare)
        if name is None:
            return plain
        with plain:
            found[0].hand_over(plain)
        return None

    def _keep_reviewing(self) -> None:
        """An account that has runs keeps a node, however its last one has ended."""
        for name in self._with_runs.all():
            self._noted_runs.setdefault(name, True)
        while not self._loop.is_closed():
            with_runs = {name for name, has_runs in self._noted_runs.copy().items() if has_runs}
            for name in {*self._accounts.copy(), *with_runs}:
                with contextlib.suppress(OSError, RuntimeError, CancelledError):  # The latter two as the node stops.
                    self._review(name, may_start=name in with_runs)
            time.sleep(REVIEW_S)

    def _review(self, name: str, *, may_start: bool) -> AccountProcess | str:
        """Its node, which has its present rights, or why it has none. It is not for the loop's thread."""
        known = self._accounts.get(name)
        try:
            rights = rights_of(name, known.rights if known else None)
        except OSError:  # A failed look-up is no removal.
            if not known or known.has_ended:
                raise
            return known
        return asyncio.run_coroutine_threadsafe(self._node_of(name, rights, may_start), self._loop).result()

    async def _node_of(self, name: str, rights: Rights | str, may_start: bool) -> AccountProcess | str:
        if name in self._accounts and self._accounts[name].rights != rights:
            self._accounts.pop(name).stop()  # To its callers it is a node that restarts.
        if isinstance(rights, str):
            return rights
        if name not in self._accounts or self._accounts[name].has_ended:
            if self._is_leaving or not may_start:
                raise ConnectionAbortedError("this node is leaving")
            size: dict[str, Any] = {"workers": self._workers, "memory": self._memory, "rack": self._rack}
            place = self._listener.getsockname()[:2]
            terms = functools.partial(Terms, key=self._authority.key_for(name), listens_at=place, **size)
            self._accounts[name] = AccountProcess(name, rights, terms, self._update_soon)
        return self._accounts[name]

    def _keep_rolls_fresh(self) -> None:
        self._loop.call_later(ROLL_S, self._keep_rolls_fresh)
        for account in self._accounts.values():
            account.note_time(ROLL_S)  # Not by the clock, since the whole machine may have been paused.
        self._update_soon()

    def _update_soon(self) -> None:
        self._update = self._update or self._loop.call_later(DIVIDE_S, self._update_accounts)

    def _update_accounts(self) -> None:
        self._update = None
        self._accounts = {name: account for name, account in self._accounts.items() if not account.has_ended}
        if self._is_leaving and not self._accounts:
            self._on_left()
        supply = self._head.supply(self._membership.address)
        roll = Roll(supply.address, self._membership.everyone(0), supply.sizes, supply.most_nodes)
        for account in self._accounts.values():
            account.keep_told(roll)
            if self._is_leaving:
                account.keep_told(Drain())
        for name, account in self._accounts.items():
            if account.has_runs is not None and account.has_runs != self._noted_runs.get(name):
                self._noted_runs[name] = account.has_runs
                unawaited(self._chores.submit(self._with_runs.note, name, account.has_runs))
        uses = {name: account.use for name, account in self._accounts.items() if account.use}
        for name, allowance in self._allowances.divide(uses, self._loop.time()).items():
            self._accounts[name].keep_told(allowance)

    # Holders of the nodes' key

    def _welcome(self, host: str, hello: Hello, secret: bytes) -> Welcome:
        facts = self._reached_at(host), self._workers, self._memory, self._processor
        return Welcome(secret, self._id, *facts, rack=self._rack, gpus=self._gpus)

    def _answer(self, channel: Channel, request: Request) -> None:
        if not isinstance(request, Register):
            raise BadFrame(f"{type(request).__name__} is a request for an account's node")
        members = self._membership.register(request)
        if request.size:
            self._head.note_node(request.size, len(self._membership.addresses()) - 1)
        channel.send(members)
        with contextlib.suppress(RuntimeError):  # The node has stopped.
            self._loop.call_soon_threadsafe(self._update_soon)

    def _administrator_dialled(self, connection: Connection, hello: Hello) -> None:
        if hello.role == "control":
            unawaited(asyncio.run_coroutine_threadsafe(self._take_control(connection, hello.owner), self._loop))
        elif hello.role == "forward" and not self._workers:
            forward(connection, hello.target, {*self._membership.addresses()} - {self._membership.address}, self._loop)
        else:
            connection.socket.close()

    async def _take_control(self, connection: Connection, owner: str) -> None:
        async def send_overview(question: AskOverview) -> None:
            control.send(Overview(await self._overview(question)))

        def heard(message: DriverSays) -> None:
            if isinstance(message, AskMembers):
                control.send(self._membership.everyone(message.known))
            elif isinstance(message, AskOverview):
                unawaited(asyncio.run_coroutine_threadsafe(send_overview(message), self._loop))
            elif isinstance(message, Cancel):
                for account in self._accounts.values():
                    account.tell(CancelFor(message.call, owner))
            elif isinstance(message, Drain):
                self._is_leaving = True
                self._update_soon()
            elif isinstance(message, AskVersions):
                control.send(Versions({}, WorkersPython(b"", unfit=NO_JOBS), self._processor, message.asked_at))
            elif isinstance(message, AskRun):
                control.send(RunSaid(message.serial, error="a run answers only to its account's key"))
            elif isinstance(message, Admit):
                control.send(Undeliverable(message.job, NO_JOBS))

        control = Control(
            connection,
            _DECODER,
            on_open=lambda: self._administrators.add(control),
            on_message=heard,
            on_close=lambda _: self._administrators.discard(control),
        )
        await control.start()

    async def _overview(self, question: AskOverview) -> dict[str, Any]:
        """Those of all accounts as one. Each job's owner is the account that was proved."""
        answers = {name: account.overview(question) for name, account in self._accounts.items()}
        if answers:
            await asyncio.wait(answers.values(), timeout=ANSWER_S)
        total = msgspec.structs.asdict(_AccountsFacts())
        for name in (name for name, answer in answers.items() if answer.done()):
            with contextlib.suppress(msgspec.ValidationError):
                facts = msgspec.convert(answers[name].result(), _AccountsFacts)
                for row in (*facts.jobs, *facts.persisted, *facts.ended, *facts.calls, *facts.runs):
                    row["owner"] = f"{name}@{str(row.get('owner')).rpartition('@')[2]}"
                total = {key: value + getattr(facts, key) for key, value in total.items()}
        if self._workers:
            del total["calls"]
        size = {"workers": self._workers, "memory_bytes": self._memory, "gpus": self._gpus}
        return total | size | {"processor": self._processor, "leaving": self._is_leaving}
