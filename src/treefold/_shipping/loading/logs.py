"""A worker sends its log records to the caller, whose levels it has.

Its loggers look as the caller's do, so code that sets up a log only where there is none acts as in a loop.
"""

import contextlib
import logging
import threading
from collections.abc import Callable, Iterator

from treefold._python.frames import callers
from treefold._report import log_contexts, loguru_files, workers_warnings
from treefold._report.log_handlers import is_the_console, loggers_from, target_of
from treefold._report.log_records import SentRecord
from treefold._report.output import CAPTURES_WARNINGS, DISABLED, DISABLED_UP_TO, HANDLED
from treefold._shipping.loading.rotating_logs import handle_in_turn
from treefold._shipping.pack.packages import is_library_module, top_of
from treefold._system.lifetimes import Lifetime, State

_STAND_IN = logging.NullHandler()
"""It is on each logger that has a handler in the caller."""
_SHORTCUTS = {("logging", name) for name in ("debug", "info", "warning", "error", "critical", "log")}
"""These give a bare root a console. The caller shows such records instead."""
_add_handler, _set_level = logging.Logger.addHandler, logging.Logger.setLevel


class _Logs(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.callers: dict[tuple[logging.Logger, int], logging.Handler] = {}
        """These handlers get no records here. They stay in place, since code that finds none may start the log anew."""
        self.importing: set[int] = set()
        """The threads that repeat an import of the caller's."""
        self.applied_levels: dict[str, int] = {}
        self.jobs_handlers: list[tuple[logging.Logger, logging.Handler]] = []
        self.levels_before_the_job: dict[logging.Logger, int] = {}
        """Of the loggers to which the job's own code has given another."""
        self.send: Callable[[SentRecord], None] = lambda record: None


_logs = _Logs()


def forward_logging(send: Callable[[SentRecord], None]) -> None:
    """Not by a handler, which a program could remove, or keep records from."""
    _logs.send, manager = send, logging.root.manager
    get_logger = manager.getLogger

    def call_the_callers_too(logger: logging.Logger, record: logging.LogRecord) -> None:
        if threading.get_ident() in _logs.importing:
            return
        loggers = [*loggers_from(logger)]
        found = [(each, handler) for each in loggers for handler in each.handlers if handler is not _STAND_IN]
        handled_by = []
        for each, handler in found:
            if record.levelno >= handler.level and (each, id(handler)) not in _logs.callers:
                handle_in_turn(handler, record)
                handled_by.append(target_of(each, handler))
        try:
            sent = SentRecord.of(record)
            sent.context, sent.last_logger, sent.handled_by = log_contexts.capture(), loggers[-1].name, handled_by
            sent.has_the_jobs_level = _source_of_the_level(logger) in _logs.levels_before_the_job
            send(sent)
        except Exception:
            _STAND_IN.handleError(record)

    def get_with_the_callers_level(name: str) -> logging.Logger:
        is_new = not isinstance(manager.loggerDict.get(name), logging.Logger)
        logger = get_logger(name)
        if is_new and name in _logs.applied_levels:
            _set_level(logger, _logs.applied_levels[name])
        if is_new and HANDLED + name in _logs.applied_levels and _is_the_jobs_call():
            logger.handlers.append(_STAND_IN)
        if is_new:
            _make_parents_with_levels()
        return logger

    workers_warnings.forward(_send_unless_importing)
    logging.Logger.addHandler = _add_and_note_a_handler  # type: ignore[method-assign]
    logging.Logger.setLevel = _set_and_note_a_level  # type: ignore[method-assign]
    logging.Logger.callHandlers = call_the_callers_too  # type: ignore[method-assign,assignment]
    manager.getLogger = get_with_the_callers_level  # type: ignore[method-assign]


def _add_and_note_a_handler(self: logging.Logger, hdlr: logging.Handler) -> None:
    if self is logging.root and not _SHORTCUTS.isdisjoint(callers()):
        hdlr = _STAND_IN
    elif _is_the_jobs_call():
        _logs.jobs_handlers.append((self, hdlr))
    _add_handler(self, hdlr)


def _set_and_note_a_level(self: logging.Logger, level: int | str) -> None:
    before = self.level
    _set_level(self, level)
    if (
        self.level != before
        and _is_the_jobs_call()
        and _logs.levels_before_the_job.setdefault(self, before) == self.level
    ):
        del _logs.levels_before_the_job[self]


def _is_the_jobs_call() -> bool:
    """Not a library's, nor that of an import which the caller has made too."""
    module = next((name for name, _ in callers() if name != __name__ and top_of(name) != "logging"), "logging")
    return threading.get_ident() not in _logs.importing and not is_library_module(module)


def _source_of_the_level(logger: logging.Logger) -> logging.Logger:
    while logger.parent and not logger.level:
        logger = logger.parent
    return logger


def is_set_up_by_the_job() -> bool:
    """Whether its code has left a handler or a level, which would take or double the records of another job."""
    _logs.jobs_handlers[:] = [(logger, each) for logger, each in _logs.jobs_handlers if each in logger.handlers]
    return bool(_logs.jobs_handlers or _logs.levels_before_the_job)


def forward_loguru() -> None:
    loguru_files.leave_to_the_caller(_logs.applied_levels, _send_unless_importing)


def _send_unless_importing(record: logging.LogRecord) -> None:
    if threading.get_ident() not in _logs.importing:
        _logs.send(SentRecord.of(record))


@contextlib.contextmanager
def leaving_logs_to_the_caller() -> Iterator[None]:
    """For an import that the caller has made too. That has had its records, and has its handlers and filters."""
    _add_handler(logging.root, _STAND_IN)  # `basicConfig` then does nothing.
    before = {each: (each.handlers[:], each.filters[:], each.propagate) for each in _loggers()}
    thread = {threading.get_ident()} - _logs.importing
    _logs.importing.update(thread)
    try:
        with loguru_files.noting_an_imports_sinks():
            yield
    finally:
        _logs.importing.difference_update(thread)
        for each in _loggers():
            handlers, each.filters, each.propagate = before.get(each, ([], [], True))
            _logs.callers.update({(each, id(new)): new for new in each.handlers if new not in handlers})
            for old in handlers:  # `force=True` removes those of `setup` too.
                if not is_the_console(getattr(old, "stream", None)):
                    _add_handler(each, old)
            each.disabled &= DISABLED + each.name in _logs.applied_levels  # `dictConfig` disables those that exist.
        apply_logging_levels(dict(_logs.applied_levels))


def _loggers() -> list[logging.Logger]:
    known = logging.root.manager.loggerDict.copy().values()
    return [logging.root, *(each for each in known if isinstance(each, logging.Logger))]


def apply_logging_levels(levels: dict[str, int]) -> None:
    """Take on the caller's `logging_levels()`, and undo any that the caller has since unset.

    It makes no logger that is not in use, because a library may want its own to be of another class.
    """
    for name, level in (dict.fromkeys(_logs.applied_levels, logging.NOTSET) | levels).items():
        if name == DISABLED_UP_TO:
            if logging.root.manager.disable != level:
                logging.disable(level)
        elif name == CAPTURES_WARNINGS:
            logging.captureWarnings(name in levels)
        else:
            logger = logging.root.manager.loggerDict.get(name) if name else logging.root
            if (
                isinstance(logger, logging.Logger)
                and logger.level != level
                and logger not in _logs.levels_before_the_job
            ):
                _set_level(logger, level)  # Each change clears every logger's cache.
    for each in _loggers():
        if HANDLED + each.name not in levels:
            each.handlers[:] = [handler for handler in each.handlers if handler is not _STAND_IN]
        elif not each.handlers:
            each.handlers.append(_STAND_IN)
    _logs.applied_levels.clear()
    _logs.applied_levels.update(levels)
    _make_parents_with_levels()
    forward_loguru()


def _make_parents_with_levels() -> None:
    """A logger's level holds for its children, but only once it is more than a placeholder."""
    for name in _logs.applied_levels:
        if isinstance(logging.root.manager.loggerDict.get(name), logging.PlaceHolder):
            logging.getLogger(name)
