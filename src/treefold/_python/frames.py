"""What a function can learn about those that called it."""

import contextlib
import fnmatch
import functools
import gc
import inspect
import itertools
import operator
import os
import sys
import traceback
import types
from collections.abc import Callable, Iterator
from typing import Any


def callers() -> Iterator[tuple[str, str]]:
    """The module and the name of each function that led to the one that asks, nearest first."""
    frames = traceback.walk_stack(sys._getframe(2))
    return ((str(frame.f_globals.get("__name__")), frame.f_code.co_name) for frame, _ in frames)


def calling_object() -> object:
    """The `self` of the function that called the one that asks."""
    return sys._getframe(2).f_locals.get("self")


def object_called_from_outside(is_inside: Callable[[str], bool], methods: tuple[str, ...]) -> object:
    """The `self` of the call by which this thread last came into those modules, if that is one of the `methods`."""
    frame = sys._getframe(1)
    while frame.f_back and is_inside(str(frame.f_back.f_globals.get("__name__"))):
        frame = frame.f_back
    return frame.f_locals.get("self") if frame.f_code.co_name in methods else None


def frames_of_threads() -> dict[int, types.FrameType]:
    """In Python 3.11, a collection that begins inside `_current_frames` can deadlock (gh-106883).

    The three steps are one call, so no other thread can turn the collector on between them.
    """
    steps: list[Callable[[], Any]] = [gc.isenabled, gc.disable, sys._current_frames]
    outcomes: list[Any] = []
    try:
        outcomes.extend(map(operator.call, steps))
        return dict(outcomes.pop())  # It has this frame, which must not keep it.
    finally:
        if outcomes and outcomes[0]:
            gc.enable()


def glob_under_way() -> Callable[[str], object]:
    """What the names of a folder must match, if `glob` or `Path.glob` is listing it. Otherwise all do."""
    for frame, _ in traceback.walk_stack(sys._getframe(1)):
        if frame.f_globals.get("__name__") in ("glob", "pathlib"):
            function, held = frame.f_code.co_name, frame.f_locals
            if function == "_glob1":
                return functools.partial(fnmatch.fnmatch, pat=os.fsdecode(held["pattern"]))
            if function in ("select_wildcard", "_select_from"):  # pathlib's, from and before Python 3.13
                return held.get("match") or getattr(held.get("self"), "match", bool)
            if function in ("_rlistdir", "_iterate_directories", "select_recursive_step", "walk"):
                break
    return bool


def path_being_expanded() -> str:
    """The one for which `expanduser` is running, if it is. pathlib gives that only the first part of its own."""
    for frame, _ in traceback.walk_stack(sys._getframe(1)):
        if frame.f_code is os.path.expanduser.__code__:
            if frame.f_back and frame.f_back.f_code.co_qualname == "Path.expanduser":
                return os.fsdecode(frame.f_back.f_locals["self"])
            return os.fsdecode(frame.f_locals["path"])
    return ""


def given_to_the_library(is_a_librarys: Callable[[str], bool]) -> list[Any]:
    """The arguments of the call by which the nearest other code has entered it, but for their defaults."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
    *_, entry = itertools.takewhile(lambda frame: is_a_librarys(str(frame.f_globals.get("__name__"))), frames)
    first, *rest = entry.f_code.co_qualname.split(".")
    defaults = []
    with contextlib.suppress(AttributeError, TypeError, ValueError):
        function: Any = functools.reduce(getattr, rest, entry.f_globals.get(first))
        defaults = [id(each.default) for each in inspect.signature(function).parameters.values()]
    names, more, keywords, held = inspect.getargvalues(entry)
    given: list[Any] = [
        held.get(name) for name in (*names, more, keywords) if name and id(held.get(name)) not in defaults
    ]
    for _ in range(2):
        groups = [each.values() if type(each) is dict else each for each in given if type(each) in (dict, list, tuple)]
        given += (each for group in groups for each in group)
    return given


def callers_globals() -> dict[str, Any]:
    return sys._getframe(2).f_globals


def running_globals() -> list[dict[str, Any]]:
    """Of each function that this thread is in."""
    return [frame.f_globals for frame, _ in traceback.walk_stack(sys._getframe(1))]


def running_code() -> list[tuple[object, types.CodeType]]:
    """Of each function that this thread is in, with its module's name."""
    return [(frame.f_globals.get("__name__"), frame.f_code) for frame, _ in traceback.walk_stack(sys._getframe(1))]


def add_to_recursion_limit(frames: int) -> None:
    """For a wrapper that the user's recursion passes through. It is one call, so no other thread comes between."""
    if sys.getrecursionlimit() < 1 << 30:  # A higher one stands for none, and might overflow.
        next(map(sys.setrecursionlimit, map(frames.__add__, iter(sys.getrecursionlimit, 0))))


def without_our_frames(error: BaseException) -> BaseException:
    """Those that lead to the user's code are dropped. Any after it are kept, since the fault may lie there."""
    entries, entry = [], error.__traceback__
    while entry:
        entries.append(entry)
        entry = entry.tb_next
    has_met_others = False
    for each in reversed(entries):
        is_ours = _is_ours(each.tb_frame)
        has_met_others |= not is_ours
        if not (is_ours and has_met_others):
            # The old entries stay linked, since another thread may be printing them.
            entry = types.TracebackType(entry, each.tb_frame, each.tb_lasti, each.tb_lineno or 0)
    return BaseException.with_traceback(error, entry)


def clear_our_frames(error: BaseException) -> None:
    """Those that its traceback keeps lose their variables, unless they may yet run."""
    for entry, _ in traceback.walk_tb(error.__traceback__):
        for frame, _ in traceback.walk_stack(entry):
            if _is_ours(frame) and not frame.f_code.co_flags & (inspect.CO_GENERATOR | inspect.CO_COROUTINE):
                with contextlib.suppress(RuntimeError):
                    frame.clear()


def _is_ours(frame: types.FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).startswith("treefold.")
