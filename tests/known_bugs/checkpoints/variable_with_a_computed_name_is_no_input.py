"""An installed library reads a variable of whose name it holds no part. --control: Python reads it."""

import subprocess

import _saving as runs

BODY = f"""
    import ctypes

    def fn(item):
        return int(bool({"os.getenvb" if runs.CONTROL else "ctypes.CDLL('site-packages/a.so').has"}(b"SOLVER_MODE")))
"""
SOURCE = b"#include <stdlib.h>\nint has(char *name) { return !!getenv(name); }"
with runs.folder() as place:
    (library := place / "site-packages/a.so").parent.mkdir()
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SOURCE, check=True)
    runs.program(place, BODY)
    complaints = runs.is_stale("a new variable", place, lambda: None, second={"SOLVER_MODE": "1"})
runs.verdict(complaints, "the new variable was noticed")
