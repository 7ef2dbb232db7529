"""Workers' prints and log records, brought to the caller, tagged by node, with repeats folded."""

import contextlib
import functools
import json
import logging
import numbers
import os
import sys
import threading
import time
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from typing import Any

from treefold._appending import append_with
from treefold._report import log_contexts, loguru_files
from treefold._report.progress import bars_hidden

_FOLD_WINDOW_S = 10.0
_MAX_REMEMBERED_LINES = 1000
_DISABLED_UP_TO = "logging.disable()"  # carried among the loggers' levels, under a name that no logger has
_DISABLED = "disabled logger "  # carried in the same way, before a logger's name
_WRITTEN_TO = "treefold_written_to"  # where handlers have written a record in the worker already, by their loggers
_CONTEXT = "treefold_context"  # the item's context variables, for the filters of the handlers left to the caller
_NO_EXTRAS = {*vars(logging.LogRecord("", 0, "", 0, "", None, None)), "message", "asctime", _WRITTEN_TO}

_Emit = Callable[[str, str], None]
"""Shows one message, given its origin and a suffix."""


@dataclass
class _Shown:
    emit: _Emit
    at_s: float
    repeats: int = 0
    nodes: set[str] = field(default_factory=set)


class OutputPrinter:
    """Shows a message at once the first time. Its repeats are counted, and the count is shown later."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock = clock
        self._lock = threading.RLock()
        self._shown: dict[Hashable, _Shown] = {}  # oldest first

    def write(self, node: str, stream: int, text: str) -> None:
        with self._lock:
            for line in text.removesuffix("\n").split("\n"):
                self._fold(node, (stream, line), functools.partial(_print_line, stream, line.removesuffix("\r")))

    def log(self, node: str, record: bytes) -> None:
        fields = json.loads(record)
        if fields["name"].startswith(loguru_files.SINK):
            loguru_files.write(fields["name"], fields["msg"])
        elif logging.getLogger(fields["name"]).isEnabledFor(fields["levelno"]):
            extras = frozenset(each for each in fields.items() if each[0] not in _NO_EXTRAS)
            identity = (fields["name"], fields["levelno"], fields["msg"], fields["exc_text"], extras)
            with self._lock:
                self._fold(node, identity, functools.partial(_handle_record, fields))

    def flush(self) -> None:
        with self._lock:
            while self._shown:
                self._forget_oldest()

    def _fold(self, node: str, identity: Hashable, emit: _Emit) -> None:
        now_s = self._clock()
        while self._shown and now_s - next(iter(self._shown.values())).at_s > _FOLD_WINDOW_S:
            self._forget_oldest()
        if shown := self._shown.get(identity):
            shown.repeats += 1
            shown.nodes.add(node)
            return
        if len(self._shown) == _MAX_REMEMBERED_LINES:
            self._forget_oldest()
        self._shown[identity] = _Shown(emit, now_s)
        emit(node, "")

    def _forget_oldest(self) -> None:
        shown = self._shown.pop(next(iter(self._shown)))
        if shown.repeats:
            origin = shown.nodes.pop() if len(shown.nodes) == 1 else f"{len(shown.nodes)} nodes"
            shown.emit(origin, f" [{shown.repeats:,} more times]" if shown.repeats > 1 else "")


def _print_line(stream: int, line: str, origin: str, suffix: str) -> None:
    file = sys.stdout if stream == 1 else sys.stderr
    if file is None:
        return
    encoding = getattr(file, "encoding", None) or "utf-8"
    # A closed output, as under `| head`, must not fail the job.
    with contextlib.suppress(OSError, ValueError), bars_hidden():
        file.write(f"[{origin}] {line}{suffix}\n".encode(encoding, "backslashreplace").decode(encoding))
        file.flush()


def _handle_record(fields: dict[str, Any], origin: str, suffix: str) -> None:
    record = logging.makeLogRecord({**fields, "msg": f"[{origin}] {fields['msg']}{suffix}", "node": origin})
    logger, written_to = logging.getLogger(record.name), vars(record).pop(_WRITTEN_TO, None)
    with bars_hidden(), log_contexts.in_force(vars(record).pop(_CONTEXT, "[]")):
        if not written_to:
            logger.handle(record)
        elif logger.filter(record):
            kept = [*written_to]
            for name, handler in _handlers_of(record):
                if (known_as := _name_of(name, handler)) in kept:
                    kept.remove(known_as)  # The script may have added another of its kind.
                elif _target_of(name, handler) not in written_to:
                    handler.handle(record)


def _handlers_of(record: logging.LogRecord) -> Iterator[tuple[str, logging.Handler]]:
    """Each with its logger's name."""
    logger: logging.Logger | None = logging.getLogger(record.name)
    while logger:
        yield from ((logger.name, handler) for handler in logger.handlers if record.levelno >= handler.level)
        logger = logger.parent if logger.propagate else None


def _target_of(logger: str, handler: logging.Handler) -> str | None:
    """The same text in any process whose handler writes to the same place."""
    if _prints(handler):
        return f"{logger}:"
    with contextlib.suppress(AttributeError, OSError):
        status = os.stat(path := getattr(handler, "baseFilename", None) or handler.stream.name)  # type: ignore[attr-defined]
        return f"{logger}:{status.st_ino}:{path}"
    return None


def _name_of(logger: str, handler: logging.Handler) -> str:
    """The same text in any process that has imported the module which set it up."""
    return f"{logger}:{type(handler).__qualname__}:{handler.get_name()}"


def _prints(handler: logging.Handler) -> bool:
    return getattr(handler, "stream", handler) in (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__)


class _Forwarder(logging.Handler):
    def __init__(self, send: Callable[[bytes], None]) -> None:
        super().__init__()
        self._send = send

    def emit(self, record: logging.LogRecord) -> None:
        try:
            fields = {name: _plain(value) for name, value in vars(record).items()}
            fields.update(msg=record.getMessage(), args=None, exc_info=None)
            del fields["relativeCreated"]  # it counts from the start of this process, not the caller's
            kept = [_name_of(name, each) for name, each in _handlers_of(record) if id(each) in _kept]
            fields[_WRITTEN_TO] = [*filter(None, (_target_of(*each) for each in _handlers_of(record))), *kept]
            if _left_to_the_caller:
                fields[_CONTEXT] = log_contexts.capture()
            if record.exc_info:
                fields["exc_text"] = logging.Formatter().formatException(record.exc_info)
            self._send(json.dumps(fields).encode())
        except Exception:
            self.handleError(record)


_forwarders: list[_Forwarder] = []
"""A worker has one."""
_left_to_the_caller: set[logging.Logger] = set()
"""Those from which it has dropped a handler."""
_put_back: set[logging.Logger] = set()
"""Those that it has given the forwarder after an import."""
_kept: dict[int, logging.Handler] = {}
"""By id, the imports' handlers under those that are no file or console. They need the record as it was made."""


def _plain(value: object) -> object:
    if isinstance(value, str | int | float | None):
        return value
    if isinstance(value, numbers.Real):  # A format may have `%d` for one of numpy's.
        with contextlib.suppress(ValueError):
            return (int if isinstance(value, numbers.Rational) else float)(str(value))
    return str(value)


def forward_logging(send: Callable[[bytes], None]) -> None:
    """In a worker: hand every record to `send`, as plain data for `OutputPrinter.log`."""
    _forwarders.append(_Forwarder(send))
    logging.root.addHandler(_forwarders[-1])
    manager = logging.root.manager
    get_logger = manager.getLogger

    def get_with_the_callers_level(name: str) -> logging.Logger:
        is_new = not isinstance(manager.loggerDict.get(name), logging.Logger)
        logger = get_logger(name)
        if is_new and name in _applied_levels:
            logger.setLevel(_applied_levels[name])
        if is_new:
            _make_parents_with_levels()
        return logger

    manager.getLogger = get_with_the_callers_level  # type: ignore[method-assign]


def all_handlers() -> list[tuple[logging.Logger, logging.Handler]]:
    loggers = (logging.root, *logging.root.manager.loggerDict.copy().values())
    return [(each, handler) for each in loggers if isinstance(each, logging.Logger) for handler in each.handlers]


def leave_files_to_the_caller(before: list[tuple[logging.Logger, logging.Handler]]) -> None:
    """In a worker: drop an import's handlers that only one process can have, as they keep a position or rename files.

    The caller has the same ones, and gets the records. Those in `before` are not the import's, and stay.
    """
    added = [each for each in all_handlers() if each not in before]
    for logger, handler in added:
        if _is_for_one_process(handler):
            logger.removeHandler(handler)
            _left_to_the_caller.add(logger)
    for forwarder in _forwarders:
        loguru_files.leave_to_the_caller(_applied_levels, forwarder.emit)
        # `dictConfig` removes the forwarder with the other handlers.
        _put_back.update(top for top in map(_top_of, _left_to_the_caller.copy()) if forwarder not in top.handlers)
        for logger, handler in added:
            if _top_of(logger) in _put_back and _would_run_twice(logger, handler):
                if type(handler) is getattr(sys.modules.get("logging.handlers"), "MemoryHandler", None):
                    logger.removeHandler(handler)  # What it holds would be lost with the worker.
                else:
                    _kept[id(handler)] = handler
        was_removed = forwarder not in logging.root.handlers and (not before or (logging.root, forwarder) in before)
        others = (each for each in all_handlers() if _top_of(each[0]) is logging.root)
        if was_removed and not any(_would_run_twice(*each) for each in others):
            _put_back.add(logging.root)
        for top in _put_back.copy():
            top.addHandler(forwarder)
    if not before:
        _enable_the_callers_loggers()


def _top_of(logger: logging.Logger) -> logging.Logger:
    """The last one that its records reach."""
    while logger.propagate and logger.parent:
        logger = logger.parent
    return logger


def _would_run_twice(logger: logging.Logger, handler: logging.Handler) -> bool:
    """Whether the caller cannot tell that it has had a record already."""
    return not isinstance(handler, logging.NullHandler | _Forwarder) and _target_of(logger.name, handler) is None


def _enable_the_callers_loggers() -> None:
    """`dictConfig` disables the loggers that exist, and a worker may import in another order than the caller did."""
    for name, logger in logging.root.manager.loggerDict.copy().items():
        if isinstance(logger, logging.Logger) and _DISABLED + name not in _applied_levels:
            logger.disabled = False


def _is_for_one_process(handler: logging.Handler) -> bool:
    if isinstance(handler, getattr(sys.modules.get("logging.handlers"), "QueueHandler", ())):
        return True  # The caller's listener gets the records, and a worker's would write them again.
    is_a_file = isinstance(handler, logging.StreamHandler) and not _prints(handler)
    mode = getattr(handler, "mode", None) or getattr(getattr(handler, "stream", None), "mode", "")
    return is_a_file and (hasattr(handler, "doRollover") or "w" in str(mode))


def _make_room_for_workers_lines() -> None:
    """In the caller. Workers append to a file that a module has given to structlog, so this process must too."""
    with contextlib.suppress(AttributeError, KeyError, OSError, ValueError):
        file = sys.modules["structlog"].get_config()["logger_factory"]._file
        if file.fileno() > 2:
            append_with(file.fileno())


def logging_levels() -> dict[str, int]:
    """The levels that this process has set, by logger name. The root's name is "". Each job asks as it starts."""
    _make_room_for_workers_lines()
    levels = {"": logging.root.level, _DISABLED_UP_TO: logging.root.manager.disable} | loguru_files.levels()
    for name, logger in logging.root.manager.loggerDict.copy().items():
        if isinstance(logger, logging.Logger) and logger.level != logging.NOTSET:
            levels[name] = logger.level
        if isinstance(logger, logging.Logger) and logger.disabled:
            levels[_DISABLED + name] = logging.NOTSET
    return levels


_applied_levels: dict[str, int] = {}


def apply_logging_levels(levels: dict[str, int]) -> None:
    """In a worker: take on the caller's `logging_levels()`, and undo any that the caller has since unset.

    It makes no logger that is not in use, because a library may want its own to be of another class.
    """
    for name, level in (dict.fromkeys(_applied_levels, logging.NOTSET) | levels).items():
        if name == _DISABLED_UP_TO:
            if logging.root.manager.disable != level:
                logging.disable(level)
        else:
            logger = logging.root.manager.loggerDict.get(name) if name else logging.root
            if isinstance(logger, logging.Logger) and logger.level != level:  # each change clears every logger's cache
                logger.setLevel(level)
    _applied_levels.clear()
    _applied_levels.update(levels)
    _make_parents_with_levels()


def _make_parents_with_levels() -> None:
    """A logger's level holds for its children, but only once it is more than a placeholder."""
    for name in _applied_levels:
        if isinstance(logging.root.manager.loggerDict.get(name), logging.PlaceHolder):
            logging.getLogger(name)
