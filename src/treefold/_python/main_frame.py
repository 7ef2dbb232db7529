"""Tells a script that has run to its end from one that has called `sys.exit`, whose status Python shows to nobody."""

import dis
import sys
import threading

from treefold._python.collector import no_collections


class MainFrame:
    """The main thread's outermost, as of now."""

    def __init__(self) -> None:
        with no_collections():  # In Python 3.11, one that begins inside this call can deadlock (gh-106883).
            frame = sys._current_frames().get(threading.main_thread().ident or 0)
        while frame and frame.f_back:  # No local may be left with this very frame, or a cycle keeps its callers' too.
            frame = frame.f_back
        self._frame = frame

    def has_returned(self) -> bool:
        frame = self._frame
        return not frame or dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN")
