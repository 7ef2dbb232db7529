"""Tells a script that has run to its end from one that has called `sys.exit`, whose status Python shows to nobody."""

import dis
import sys
import threading
import traceback


class MainFrame:
    """The main thread's outermost, as of now."""

    def __init__(self) -> None:
        innermost = sys._current_frames().get(threading.main_thread().ident or 0)
        self._frame = [frame for frame, _ in traceback.walk_stack(innermost)][-1] if innermost else None

    def has_returned(self) -> bool:
        frame = self._frame
        return not frame or dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN")
