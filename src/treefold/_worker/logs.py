"""A worker sends its log records to the caller, whose levels it has."""

import contextlib
import logging
import threading
from collections.abc import Callable, Iterator

from treefold._report import log_contexts, loguru_files
from treefold._report.log_handlers import is_the_console, loggers_from, target_of
from treefold._report.log_records import SentRecord
from treefold._report.output import DISABLED, DISABLED_UP_TO

_ROOTS = logging.NullHandler()
"""With a handler on the root, `logging.warning` sets up no console."""
_callers: dict[tuple[logging.Logger, int], logging.Handler] = {(logging.root, id(_ROOTS)): _ROOTS}
"""These handlers get no records here. They stay in place, since code that finds none may start the log anew."""
_importing: set[int] = set()
"""The threads that repeat an import of the caller's."""
_applied_levels: dict[str, int] = {}
_send: Callable[[SentRecord], None]


def forward_logging(send: Callable[[SentRecord], None]) -> None:
    """Not by a handler, which a program could remove, or keep records from."""
    global _send
    _send, manager = send, logging.root.manager
    get_logger = manager.getLogger

    def call_the_callers_too(logger: logging.Logger, record: logging.LogRecord) -> None:
        if threading.get_ident() in _importing:
            return
        loggers = [*loggers_from(logger)]
        own = [(each, handler) for each in loggers for handler in each.handlers if (each, id(handler)) not in _callers]
        handled_by = []
        for each, handler in own:
            if record.levelno >= handler.level:
                handler.handle(record)
                handled_by.append(target_of(each, handler))
        try:
            sent = SentRecord.of(record)
            sent.context, sent.last_logger, sent.handled_by = log_contexts.capture(), loggers[-1].name, handled_by
            send(sent)
        except Exception:
            _ROOTS.handleError(record)

    def get_with_the_callers_level(name: str) -> logging.Logger:
        is_new = not isinstance(manager.loggerDict.get(name), logging.Logger)
        logger = get_logger(name)
        if is_new and name in _applied_levels:
            logger.setLevel(_applied_levels[name])
        if is_new:
            _make_parents_with_levels()
        return logger

    logging.root.addHandler(_ROOTS)
    logging.Logger.callHandlers = call_the_callers_too  # type: ignore[method-assign,assignment]
    manager.getLogger = get_with_the_callers_level  # type: ignore[method-assign]


@contextlib.contextmanager
def leaving_logs_to_the_caller() -> Iterator[None]:
    """For an import that the caller has made too. That has had its records, and has its handlers and filters."""
    before = {each: (each.handlers[:], each.filters[:], each.propagate) for each in _loggers()}
    thread = {threading.get_ident()} - _importing
    _importing.update(thread)
    try:
        yield
    finally:
        _importing.difference_update(thread)
        for each in _loggers():
            handlers, each.filters, each.propagate = before.get(each, ([], [], True))
            _callers.update({(each, id(new)): new for new in each.handlers if new not in handlers})
            for old in handlers:  # `force=True` removes those of `setup` too.
                if not is_the_console(getattr(old, "stream", None)):
                    each.addHandler(old)
            each.disabled &= DISABLED + each.name in _applied_levels  # `dictConfig` disables those that exist.
        apply_logging_levels(dict(_applied_levels))
        loguru_files.leave_to_the_caller(_applied_levels, lambda record: _send(SentRecord.of(record)))


def _loggers() -> list[logging.Logger]:
    known = logging.root.manager.loggerDict.copy().values()
    return [logging.root, *(each for each in known if isinstance(each, logging.Logger))]


def apply_logging_levels(levels: dict[str, int]) -> None:
    """Take on the caller's `logging_levels()`, and undo any that the caller has since unset.

    It makes no logger that is not in use, because a library may want its own to be of another class.
    """
    for name, level in (dict.fromkeys(_applied_levels, logging.NOTSET) | levels).items():
        if name == DISABLED_UP_TO:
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
