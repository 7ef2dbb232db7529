"""Compiled code reads a variable whose name is put together at run time. --control: Python reads it."""

import _saving as runs

BODY = f"""
    import ctypes

    def fn(item):
        name = "solver_mode".upper().encode()
        return int(bool({"os.getenvb" if runs.CONTROL else "ctypes.CDLL(None).getenv"}(name)))
"""
with runs.folder() as place:
    runs.program(place, BODY)
    complaints = runs.is_stale("a new variable", place, lambda: None, second={"SOLVER_MODE": "1"})
runs.verdict(complaints, "the new variable was noticed")
