"""Tells a script that has run to its end from one that has called `sys.exit`, whose status Python shows to nobody."""

import dis
import threading

from treefold._python.frames import frames_of_threads


class MainFrame:
    """The main thread's outermost, as of now."""

    def __init__(self) -> None:
        frame = frames_of_threads().get(threading.main_thread().ident or 0)
        while frame and frame.f_back:  # No local may be left with this very frame, or a cycle keeps its callers' too.
            frame = frame.f_back
        self._frame = frame

    def has_returned(self) -> bool:
        frame = self._frame
        return not frame or dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN")
