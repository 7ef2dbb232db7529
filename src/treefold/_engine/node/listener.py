"""Accepts a node's connections, and watches the idle ones. A connection has a thread only while it is in use."""

import contextlib
import logging
import select
import socket
import threading
import time
from collections.abc import Callable

from treefold._engine.core.timings import HANDSHAKE_S
from treefold._engine.wire.addresses import own_host
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.handshake import Connection, Credentials, answer
from treefold._engine.wire.pool import in_background
from treefold._engine.wire.protocol import Hello, Request, Welcome

MOST_STRANGERS = 1024
"""Of connections that have sent nothing, and of those that have yet to prove the key. Then the oldest is dropped."""
ACCEPT_AGAIN_S = 0.1
LINGER_MS = 200
"""How long a thread waits for its connection's next request. Requests in a row then cost no new thread."""
_log = logging.getLogger("treefold.node")


class Listener:
    """It has a thread of its own, since starting others waits for the GIL and would hold up the heartbeats."""

    def __init__(
        self,
        listening: socket.socket,
        keys: Credentials,
        *,
        welcome: Callable[[str, Hello, bytes], Welcome],
        on_driver: Callable[[Connection, Hello], None],
        on_request: Callable[[Channel, Request], None],
        on_shortage: Callable[[], None],
        screen: Callable[[socket.socket], socket.socket | None] = lambda plain: plain,
    ) -> None:
        """`welcome` is also told at which host the node was reached. All are called on other threads.

        `screen` has each connection before the handshake, and gives None if it has taken it over.
        """
        self._screen = screen
        self._listening, self._keys, self._welcome = listening, keys, welcome
        self._on_driver, self._on_request, self._on_shortage = on_driver, on_request, on_shortage
        self._mute: dict[int, tuple[socket.socket, float]] = {}
        """Those that have sent nothing yet, each with when it was accepted."""
        self._strangers: dict[socket.socket, None] = {}
        self._strangers_lock = threading.Lock()
        self._idle: dict[int, Channel] = {}
        self._epoll = select.epoll()

    def start(self) -> None:
        self._listening.setblocking(False)
        self._epoll.register(self._listening, select.EPOLLIN)
        in_background(self._listen)

    def drop_idle(self) -> None:
        """From any thread. Each is then closed as if its other end had been."""
        for channel in list(self._idle.values()):
            channel.interrupt()

    def _listen(self) -> None:
        while self._listening.fileno() >= 0:
            for fd, _ in self._epoll.poll(HANDSHAKE_S / 10 if self._mute else None):
                try:
                    if fd in self._idle:
                        self._wake(fd)
                    elif fd in self._mute:
                        self._begin_greeting(fd)
                    else:
                        self._accept_all()
                except (OSError, RuntimeError):  # no descriptor or thread is left for now
                    self._on_shortage()
                    time.sleep(ACCEPT_AGAIN_S)
            self._drop_the_mute()

    def _accept_all(self) -> None:
        with contextlib.suppress(BlockingIOError, ConnectionAbortedError):
            for _ in range(MOST_STRANGERS):
                plain = self._listening.accept()[0]
                self._mute[plain.fileno()] = plain, time.monotonic()
                self._epoll.register(plain, select.EPOLLIN)

    def _drop_the_mute(self) -> None:
        oldest = time.monotonic() - HANDSHAKE_S
        while self._mute and (len(self._mute) > MOST_STRANGERS or next(iter(self._mute.values()))[1] < oldest):
            self._take_mute(next(iter(self._mute))).close()

    def _take_mute(self, fd: int) -> socket.socket:
        self._epoll.unregister(fd)
        return self._mute.pop(fd)[0]

    def _begin_greeting(self, fd: int) -> None:
        with contextlib.ExitStack() as undo:
            plain = undo.enter_context(self._take_mute(fd))
            handle = plain.dup()  # TLS takes the original over
            undo.callback(self._dismiss, handle)
            with self._strangers_lock:
                self._strangers[handle] = None
                if len(self._strangers) > MOST_STRANGERS:
                    del self._strangers[oldest := next(iter(self._strangers))]
                    with contextlib.suppress(OSError):
                        oldest.shutdown(socket.SHUT_RDWR)
            in_background(_logging_bugs, self._greet, plain, handle)
            undo.pop_all()

    def _dismiss(self, handle: socket.socket) -> None:
        with self._strangers_lock:
            self._strangers.pop(handle, None)
        handle.close()

    def _greet(self, plain: socket.socket, handle: socket.socket) -> None:
        try:
            host = own_host(plain)
            if not (kept := self._screen(plain)):
                return
            connection, hello = answer(kept, self._keys, lambda hello, secret: self._welcome(host, hello, secret))
        except OSError as error:
            _log.info("refused a connection: %s", error)
            return
        finally:
            self._dismiss(handle)
        if hello.role == "pull":
            self._serve(connection.socket.fileno(), Channel(connection))
        else:
            self._on_driver(connection, hello)

    def _wake(self, fd: int) -> None:
        channel = self._idle.pop(fd)
        self._epoll.unregister(fd)
        try:
            in_background(_logging_bugs, self._serve, fd, channel)
        except RuntimeError:
            self._watch(fd, channel)
            raise

    def _watch(self, fd: int, channel: Channel) -> None:
        self._idle[fd] = channel
        self._epoll.register(fd, select.EPOLLIN)

    def _serve(self, fd: int, channel: Channel) -> None:
        """Until it is idle or ends. It is the other end that notices and mends a failure."""
        requests = select.poll()
        requests.register(fd, select.POLLIN)
        with contextlib.suppress(OSError), contextlib.ExitStack() as ending:
            ending.callback(channel.close)
            while requests.poll(LINGER_MS):
                if not isinstance(request := channel.receive(), Request):
                    return
                self._on_request(channel, request)
            ending.pop_all()
            channel.drop_buffers()
            self._watch(fd, channel)


def _logging_bugs(work: Callable[..., None], *args: object) -> None:
    try:
        work(*args)
    except Exception:
        _log.exception("dropped a connection")
