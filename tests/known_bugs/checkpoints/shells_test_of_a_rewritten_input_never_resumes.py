"""A shell asks `test -f` of an input that is written anew with the same bytes. --control: it only reads it."""

import _saving as runs

BODY = """
    import subprocess
    open("model", "w").write("1")

    def fn(item):
        return int(subprocess.check_output(os.environ["COMMAND"], shell=True))
"""
with runs.folder() as place:
    runs.program(place, BODY)
    command = "cat model" if runs.CONTROL else "test -f model && cat model; true"
    killed, again = (runs.run(place, how, COMMAND=command) for how in ("killed", "whole"))
text = f"{killed.saved} items were saved and {again.resumed} resumed"
runs.verdict([text] * (again.resumed < killed.saved), text)
