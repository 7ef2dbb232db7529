"""Whether the program has run in another thread, so that a change may not be this one's."""

import contextlib
import queue
import re
import sys
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

from treefold._python.frames import frames_of_threads
from treefold._python.users_code import is_installed, is_users_source

_IDLE_POOL = ("concurrent.futures.thread", "_worker")
_callbacks: set[object] = set()
_last_callback = object()


def as_company(callback: Callable[..., Any]) -> Callable[..., Any]:
    """For a function that one of our threads is to call, and that may be the user's."""

    def call(*arguments: Any) -> Any:
        global _last_callback
        _callbacks.add(mark := object())
        try:
            return callback(*arguments)
        finally:
            _last_callback = mark
            _callbacks.discard(mark)

    return callback if str(getattr(callback, "__module__", "")).startswith("treefold.") else call


class Company:
    """A thread that begins and ends meanwhile works for this one, or for another that counts."""

    def __init__(self) -> None:
        self._last_callback = _last_callback
        self._times = {each: _time_of(each) for each in _programs_threads()}

    def has_run(self) -> bool:
        return (
            bool(_callbacks)
            or _last_callback is not self._last_callback
            or bool(_programs_threads() - self._times.keys())
            or any(before is None or _time_of(each) != before for each, before in self._times.items())
        )


def _programs_threads() -> set[threading.Thread | None]:
    """The others, but for those that only serve a library. None stands for any that `threading` does not know."""
    threads = {each.ident: each for each in threading.enumerate()}
    frames = frames_of_threads()
    del frames[threading.get_ident()]
    return {threads.get(ident) for ident, frame in frames.items() if not _only_serves(threads.get(ident), frame)}


def _only_serves(thread: threading.Thread | None, frame: Any) -> bool:
    if (frame.f_globals.get("__name__"), frame.f_code.co_name) == _IDLE_POOL:
        return all(each.empty() for each in getattr(thread, "_args", ()) if isinstance(each, queue.SimpleQueue))
    stack = (each for each, _ in traceback.walk_stack(frame))
    files = [
        each.f_code.co_filename for each in stack if not str(each.f_globals.get("__name__")).startswith("treefold.")
    ]
    if thread is threading.main_thread() or any(map(is_users_source, files)):
        return False
    # A library's event loop shows only the standard library's code, but bears its owner's name.
    owner = re.split("[^a-z]", thread.name)[0] if thread else ""
    files.append(str(getattr(sys.modules.get(owner), "__file__", "")))
    return owner == "treefold" or any(map(is_installed, files))


def _time_of(thread: threading.Thread | None) -> int | None:
    """On a processor. `pthread_getcpuclockid` gives the same clock, but may crash if the thread has ended."""
    if sys.platform == "linux" and thread and thread.native_id:
        with contextlib.suppress(OSError):
            return time.clock_gettime_ns(~thread.native_id << 3 | 6)
    return None
