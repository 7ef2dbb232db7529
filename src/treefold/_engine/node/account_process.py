"""The root node's end of an account's node. This is the only program that a root node starts."""

import asyncio
import contextlib
import logging
import os
import re
import socket
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Callable
from typing import IO, Any

import msgspec

from treefold._engine.core.messages import Message
from treefold._engine.core.node.allowances import Use
from treefold._engine.core.timings import HANDSHAKE_S, START_PYTHON_S
from treefold._engine.node import becoming
from treefold._engine.node.account_protocol import AccountSays, HasRuns, Terms
from treefold._engine.node.account_rights import Rights
from treefold._engine.wire.control import Control
from treefold._engine.wire.frames import Cipher
from treefold._engine.wire.handshake import Connection
from treefold._engine.wire.pool import in_background
from treefold._engine.wire.protocol import AskOverview
from treefold._libraries.imitation import KINDS_VARIABLES
from treefold._system.machine import THREAD_VARIABLES

STOP_S, MOST_SILENT_S = 10.0, START_PYTHON_S
_PASSED_ON = re.compile(
    r"PATH|LANG|LC_\w+|TZ|TMPDIR|LD_LIBRARY_PATH|PYTHON(HOME|PATH|DONTWRITEBYTECODE)|\w+_VISIBLE_DEVICES"
    r"|TREEFOLD_(NODE_GPUS|NO_GUARD)"
)
_DECODER: msgspec.msgpack.Decoder[AccountSays] = msgspec.msgpack.Decoder(AccountSays)
_log = logging.getLogger("treefold.node")


class AccountProcess:
    def __init__(self, name: str, rights: Rights, terms: Callable[..., Terms], on_change: Callable[[], None]) -> None:
        """`terms` takes those fields that are made here."""
        self.rights = rights
        self.use: Use | None = None
        self.has_ended, self.last_words = False, ""
        self.has_runs: bool | None = None
        self.has_answered = threading.Event()
        """Or has ended."""
        self._name, self._on_change, self._loop = name, on_change, asyncio.get_running_loop()
        self._is_open, self._silent_s = False, 0.0
        self._sent: dict[type, Message] = {}
        self._questions: deque[asyncio.Future[dict[str, Any]]] = deque()
        # It is never closed by hand: another thread might then send on its number, which could be another account's.
        self._connections, its_connections = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._connections.settimeout(HANDSHAKE_S)
        control, its_control = socket.socketpair()
        secrets = os.urandom(32), os.urandom(32)
        with its_control, its_connections, contextlib.ExitStack() as undo:
            undo.enter_context(control)
            fds = its_control.fileno(), its_connections.fileno()
            self.process = _start(name, rights, fds)
            undo.pop_all()
        assert self.process.stdin
        with contextlib.suppress(BrokenPipeError), self.process.stdin as pipe:
            pipe.write(msgspec.msgpack.encode(terms(control_fd=fds[0], connections_fd=fds[1], secrets=secrets)))
        connection = Connection(control, Cipher(secrets[0]), Cipher(secrets[1]))
        self._control = Control(
            connection, _DECODER, on_open=self._opened, on_message=self._heard, on_close=self._closed
        )
        self._starting = self._loop.create_task(self._control.start())
        self._reader = in_background(self._relay_log, self.process.stderr)
        in_background(self._wait)

    def hand_over(self, plain: socket.socket) -> None:
        """From any thread."""
        socket.send_fds(self._connections, [b"."], [plain.fileno()])

    def tell(self, message: Message) -> bool:
        if can_send := self._is_open and not self._control.backed_up:
            self._control.send(message)
        return can_send

    def keep_told(self, state: Message) -> None:
        if self._sent.get(type(state)) != state and self.tell(state):
            self._sent[type(state)] = state

    def overview(self, question: AskOverview) -> asyncio.Future[dict[str, Any]]:
        answer = self._loop.create_future()
        if self.tell(question):
            self._questions.append(answer)
        return answer

    def note_time(self, seconds: float) -> None:
        """A paused node would keep its share of the machine, its runs and a drain waiting."""
        self._silent_s += seconds
        if self._silent_s > MOST_SILENT_S:
            _log.warning("ends the node of %s, which has been silent for %.0f s", self._name, self._silent_s)
            self._silent_s = 0.0
            self.process.kill()

    def stop(self) -> None:
        """It is killed if it does not end by itself."""
        if self._is_open:
            self._control.abort()
        else:
            self.process.kill()

    def _opened(self) -> None:
        self._is_open = True
        self._on_change()

    def _heard(self, message: AccountSays) -> None:
        if isinstance(message, Use):
            self.use, self._silent_s = message, 0.0
            self.has_answered.set()
            self._on_change()
        elif isinstance(message, HasRuns):
            self.has_runs = message.is_so
            self._on_change()
        elif self._questions:
            self._questions.popleft().set_result(message.facts)

    def _closed(self, _: bool) -> None:
        self._is_open = False
        self._loop.call_later(STOP_S, self.process.kill)

    def _relay_log(self, pipe: IO[bytes]) -> None:
        with pipe:
            while line := pipe.readline(1024):
                self.last_words = line.decode(errors="replace").rstrip().encode("unicode_escape").decode()
                _log.info("%s: %s", self._name, self.last_words)

    def _wait(self) -> None:
        self.process.wait()
        if not self.use:
            self._reader.join(STOP_S)
        self.has_ended = True
        self.has_answered.set()
        with contextlib.suppress(RuntimeError):  # The root node has stopped.
            self._loop.call_soon_threadsafe(self._on_change)


def _start(account: str, rights: Rights, fds: tuple[int, int]) -> subprocess.Popen[bytes]:
    """It gets none of root's terminal or log, and only the variables that say how to run."""
    variables = {name: value for name, value in os.environ.items() if _PASSED_ON.fullmatch(name)}
    variables |= {name: os.environ[name] for name in KINDS_VARIABLES & os.environ.keys()}
    variables |= dict.fromkeys(THREAD_VARIABLES, "1") | {"PYTHONNOUSERSITE": "1"}
    variables |= {"HOME": rights.home, "SHELL": rights.shell, "USER": account, "LOGNAME": account}
    ids = ",".join(map(str, (rights.uid, rights.gid, *rights.groups)))
    return subprocess.Popen(
        [sys.executable, "-I", "-S", becoming.__file__, ids, sys.executable, "-P", "-m", "treefold._node"],
        env=variables,
        cwd="/",
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        pass_fds=fds,
        start_new_session=True,
    )
