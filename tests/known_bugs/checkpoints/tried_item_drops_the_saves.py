"""The script tries an item whose log has the time. A restart must resume. --control tries none."""

import _saving as runs

BODY = f"""
    def fn(item):
        with open(f"{{item}}.log", "w") as file:
            return print(time.time(), file=file) or 1

    {runs.CONTROL} or fn(0)
"""
with runs.folder() as place:
    runs.program(place, BODY)
    killed, again = runs.run(place, "killed"), runs.run(place, "whole")
assert killed.saved and again.value, (killed, again)
text = f"{killed.saved} items were saved and {again.resumed} resumed"
runs.verdict([text] * (again.resumed < killed.saved), text)
