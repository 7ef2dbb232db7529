"""A killed job resumes, though a library holds a class that differs by run. fn never uses it. --control: none does."""

from pathlib import Path

import _saving as runs

HELPERS = """
import time

class Meter:
    began = time.time()

def one():
    return 1
"""
BODY = f"""
    import helpers, weakref
    if {not runs.CONTROL}:
        weakref.finalize(meter := helpers.Meter(), int)
    options = {{}}

    def fn(item):
        return helpers.one()
"""
with runs.folder() as place:
    Path(place, "helpers.py").write_text(HELPERS)
    runs.program(place, BODY)
    killed, again = runs.run(place, "killed"), runs.run(place, "whole")
assert killed.saved and again.value == "64", (killed, again)
text = f"{killed.saved} items were saved and {again.resumed} resumed"
runs.verdict([text] * (again.resumed < killed.saved), text)
