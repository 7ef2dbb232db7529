"""The script and treefold's thread write to the same streams, and one `print` is several writes.

What workers write while the script has a line open is put by, and goes out when that line ends. treefold's thread
never waits for it, since the script may need a lock of that thread's to get there.
"""

import contextlib
import functools
import inspect
import io
import logging
import os
import select
import sys
import threading
import time
import types
import weakref
from collections import deque
from collections.abc import Callable, Hashable
from concurrent.futures import Future
from typing import Any

from treefold._python.other_threads import make_safe_in_threads, modules_in
from treefold._report.log_handlers import is_watched

LONGEST_LINE_S = 5.0
"""Of a thread that has a job under way, once somebody may be waiting for that job."""
LONGEST_OTHER_LINE_S = 0.25
"""Of any other thread. A loop's items would not wait for it at all."""
A_PRINT_S = 0.05
STUCK_S = 3.0
"""A stream or a log handler that takes so long may want a lock that the script holds."""
MOST_PUT_BY = 64 << 20  # characters
_WAITING = {"threading", "selectors", "treefold._system.waiting", "treefold._driver.yielder"}
"""A thread that waits has its innermost frame in one of these."""
_WAITING_FOR_OUTPUT = {"treefold._driver.imap", "treefold._driver.printing"}
writing: Any = threading.RLock()
"""Held by treefold's thread while it is inside a stream, whose own lock a fork must not inherit taken."""


class _Turns:
    """Of the streams that lead to one file. The script begins no line while workers' lines are being written."""

    def __init__(self) -> None:
        self.streams: list[weakref.ref[Any]] = []
        self.reset()

    def reset(self) -> None:
        self.open_lines: dict[int, float] = {}
        """When each began, by its thread."""
        self.polling: set[int] = set()
        self.put_by: deque[Callable[[], object]] = deque()
        """Each stays until it has run, in whichever thread, and deals with its own errors."""
        self._size, self._stuck_s = 0, STUCK_S
        self._workers_turn: Any = threading.RLock()

    def is_catching_up(self) -> bool:
        """In this thread."""
        return bool(self._workers_turn._is_owned())

    def write(self, text: object, write: Callable[[], Any]) -> Any:
        if is_new := (thread := threading.get_ident()) not in self.open_lines:
            self._begin_a_line(thread)
        try:
            return write()
        finally:
            # A progress bar never ends its line.
            if (text[-1] in "\r\n" or text[0] == "\r") if isinstance(text, str) and text else is_new:
                self.open_lines.pop(thread, None)
                self.catch_up()

    def _begin_a_line(self, thread: int) -> None:
        while not (has_the_turn := self._workers_turn.acquire(timeout=self._stuck_s)) and has_a_slow_reader():
            pass
        try:
            self.polling.discard(thread)
            self.open_lines[thread] = time.monotonic()
        finally:
            if has_the_turn:
                self._workers_turn.release()
            else:  # It may print under a lock that the stream needs, and will do so again.
                self._stuck_s = A_PRINT_S

    def add(self, write: Callable[[], object], size: int = 0) -> None:
        self._size = size + (self._size if self.put_by else 0)
        streams = [each() for each in self.streams] if self.open_lines else []
        files = [each for each in streams if type(each) is io.TextIOWrapper and "close" not in vars(each)]
        for file in files:
            vars(file)["close"] = functools.partial(self._close, file)
        self.put_by.extend([write, *(functools.partial(vars(file).pop, "close", None) for file in files)])
        with writing:
            self.catch_up()

    def _close(self, stream: Any) -> None:
        """Stands in for a file's `close` while something is put by. That ends its last line."""
        try:
            if self._workers_turn.acquire(timeout=STUCK_S):
                try:
                    self.open_lines.pop(threading.get_ident(), None)
                    self.catch_up(A_PRINT_S)
                finally:
                    self._workers_turn.release()
        finally:
            type(stream).close(stream)

    def catch_up(self, print_s: float = 0.0) -> None:
        """Threads that all print may never be between lines at once, unless they are held up for `print_s`."""
        if not (self.put_by and self._workers_turn.acquire(blocking=False)):
            return
        try:
            while (lines := self.open_lines.copy()) and time.monotonic() < max(lines.values()) + print_s:
                time.sleep(0.0002)
            for _ in range(0 if lines else len(self.put_by)):
                self._flush_rivals()
                try:
                    self.put_by[0]()
                finally:
                    self.put_by.popleft()
        finally:
            self._workers_turn.release()

    def _flush_rivals(self) -> None:
        """The end of a line may be in another stream's buffer. That keeps what it cannot write, and fails again."""
        for stream in filter(None, (each() for each in self.streams)) if len(self.streams) > 1 else ():
            with contextlib.suppress(OSError, ValueError):
                stream.flush()

    def cut_overdue_lines(self, patience_s: float) -> None:
        callers = _callers.copy().values()
        for thread, began_at in self.open_lines.copy().items():
            is_spared = thread in callers and self._size <= MOST_PUT_BY
            limit_s = self._limit_s(thread, patience_s if is_spared else LONGEST_OTHER_LINE_S)
            if time.monotonic() - began_at >= limit_s and self.open_lines.get(thread) == began_at:
                self.open_lines.pop(thread, None)
        with writing:
            self.catch_up(A_PRINT_S)

    def _limit_s(self, thread: int, at_most_s: float) -> float:
        modules = modules_in(thread)
        if not modules or (modules[0] in _WAITING and not _WAITING_FOR_OUTPUT.isdisjoint(modules)):
            return 0.0
        return min(at_most_s, LONGEST_LINE_S) if modules[0] in _WAITING or thread in self.polling else at_most_s


class _Write:
    """Stands in for a stream's `write`."""

    def __init__(self, stream: Any) -> None:
        self._stream, self._write = weakref.ref(stream), type(stream).write  # A cycle would keep a dropped file open.
        self.__name__, self.turns = "write", _all.setdefault(_file_behind(stream), _Turns())
        self.turns.streams = [self._stream, *(each for each in self.turns.streams if each() is not None)]

    def __reduce__(self) -> Any:
        return getattr, (self._stream(), "write")

    def __call__(self, /, *arguments: Any, **options: Any) -> Any:
        text = arguments[0] if arguments else next(iter(options.values()), None)
        write = functools.partial(self._write, stream := self._stream(), *arguments, **options)
        if self.turns.is_catching_up():
            return write()
        if (record := _records.get(threading.get_ident())) is None or not isinstance(text, str):
            return self.turns.write(text, write)
        record.setdefault(self.turns, []).append((stream, write, len(text)))
        return len(text)


class _Reduce:
    """Stands in for a stream's `__reduce_ex__`, so that a copy does not get the original's `write`."""

    def __init__(self, stream: Any) -> None:
        self._stream = weakref.ref(stream)

    def __reduce__(self) -> Any:
        return getattr, (self._stream(), "__reduce_ex__")

    def __call__(self, protocol: int) -> Any:
        kind: Any = type(stream := self._stream())
        recipe = kind.__reduce_ex__(stream, protocol)
        return recipe if isinstance(recipe, str) else (*recipe[:2], *map(_without_stand_ins, recipe[2:3]), *recipe[3:])


def _without_stand_ins(state: Any) -> Any:
    if type(state) is dict:
        return {name: each for name, each in state.items() if type(each) not in (_Write, _Reduce)}
    return (*map(_without_stand_ins, state),) if type(state) is tuple else state


def has_a_plain_write(stream: Any) -> bool:
    """The user has put nothing in its place."""
    return type(stream) is io.TextIOWrapper and ("write" not in vars(stream) or type(vars(stream)["write"]) is _Write)


def _file_behind(stream: Any) -> Hashable:
    """Both standard streams may have one, as under `2>&1`."""
    with contextlib.suppress(OSError, ValueError):
        if type(stream) is io.TextIOWrapper:
            return (status := os.fstat(stream.fileno())).st_dev, status.st_ino
    return object()


_all = weakref.WeakValueDictionary[Hashable, _Turns]()
_callers: dict["weakref.ref[Any]", int] = {}
"""The thread that made each unfinished job."""
_records: dict[int, dict[_Turns, list[tuple[Any, Callable[[], object], int]]]] = {}
"""By thread, the writes for the log record that it is handling, each with its stream and size."""


def take_turns() -> None:
    """As a job starts. A loop's rows would follow a line that the script has left open, too."""
    handlers = [each() for each in vars(logging)["_handlerList"].copy()]
    logs = [getattr(each, "stream", None) for each in handlers if type(each) is logging.StreamHandler]
    streams = (sys.stdout, sys.stderr, *(each for each in logs if type(each) is io.TextIOWrapper))
    for stream in {id(each): each for each in streams}.values():  # torch alone has dozens of handlers.
        make_safe_in_threads(stream)
        write = inspect.getattr_static(stream, "write", None)
        if type(write) in (types.FunctionType, types.MethodDescriptorType) and not is_watched(stream):
            with contextlib.suppress(AttributeError, TypeError):  # It takes no attributes.
                vars(stream).setdefault("write", _Write(stream))
                if type(stream) is not io.TextIOWrapper and not hasattr(type(stream), "__copy__"):
                    vars(stream).setdefault("__reduce_ex__", _Reduce(stream))
    note_a_wait()


def _in_use() -> list[_Turns]:
    return [turns for each in _all.valuerefs() if (turns := each())]


def note_a_job(job: Future[Any]) -> None:
    """Until it has ended, this thread's lines may take long."""
    _callers[weakref.ref(job, lambda gone: _callers.pop(gone, None))] = threading.get_ident()
    job.add_done_callback(lambda done: _callers.pop(weakref.ref(done), None))


def note_a_wait() -> None:
    """This thread will not end its line before a job has ended."""
    for turns in _in_use():
        turns.open_lines.pop(threading.get_ident(), None)


def note_a_poll() -> None:
    """This thread has asked whether a job is done."""
    for turns in _in_use():
        turns.polling |= turns.open_lines.keys() & {threading.get_ident()}


def between_lines(stream: Any, write: Callable[[], object], size: int = 0) -> None:
    """`write` runs now, or later in any thread. It must not raise."""
    if isinstance(stand_in := getattr(stream, "write", None), _Write):
        stand_in.turns.add(write, size)
    else:
        with writing:
            write()


def log_between_lines(handle: Callable[[], None], on_error: Callable[[BaseException], object]) -> None:
    """What it writes to the script's streams goes out after it, when no handler's lock is held."""

    def write_all(writes: list[tuple[Any, Callable[[], object], int]]) -> None:
        try:
            for stream, write, _ in writes:
                write()
                getattr(stream, "flush", bool)()
        except BaseException as error:
            on_error(error)
            if not isinstance(error, Exception):  # Ctrl-C in the script's thread
                raise

    _records[thread := threading.get_ident()] = {}
    try:
        handle()
    finally:
        for turns, writes in _records.pop(thread).items():
            turns.add(functools.partial(write_all, writes), sum(size for _, _, size in writes))


def is_any_put_by() -> bool:
    return any(each.put_by for each in _in_use())


def cut_overdue_lines(patience_s: float) -> None:
    for turns in _in_use():
        if turns.put_by:
            turns.cut_overdue_lines(patience_s)


def mark_what_is_put_by() -> Callable[[], bool]:
    """Gives what tells whether all of that has been written."""
    behind = {each for each in _in_use() if each.put_by}
    for turns in [*behind]:
        turns.put_by.append(functools.partial(behind.discard, turns))
    return lambda: not behind


def has_a_slow_reader() -> bool:
    return any(map(_is_full, (1, 2, sys.stdout, sys.stderr)))


def _is_full(stream: Any) -> bool:
    try:
        return not select.select([], [stream], [], 0)[1]
    except (AttributeError, OSError, TypeError, ValueError):  # It has no descriptor.
        return False


def _before_a_fork() -> None:
    while not writing.acquire(timeout=STUCK_S) and has_a_slow_reader():
        pass


def _after_a_fork() -> None:
    with contextlib.suppress(RuntimeError):  # It has gone ahead without.
        writing.release()


def _in_the_fork() -> None:
    _after_a_fork()
    if not writing._is_owned():
        writing._at_fork_reinit()
    for turns in _in_use():
        turns.reset()


os.register_at_fork(before=_before_a_fork, after_in_parent=_after_a_fork, after_in_child=_in_the_fork)
