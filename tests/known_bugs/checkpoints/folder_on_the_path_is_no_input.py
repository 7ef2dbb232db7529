"""fn asks whether a folder on `sys.path` exists, and it comes before the restart. --control: it is not on the path."""

import _saving as runs

BODY = """
    def fn(item):
        return int(os.path.isdir("extra"))
"""
with runs.folder() as place:
    runs.program(place, BODY)
    on_the_path = {} if runs.CONTROL else {"PYTHONPATH": place / "extra"}
    complaints = runs.is_stale("a new folder", place, (place / "extra").mkdir, **on_the_path)
runs.verdict(complaints, "the new folder was noticed")
