"""Workers keep a work file open in a folder that the script clears. --control does not clear it."""

import _saving as runs

BODY = f"""
    import shutil, tempfile
    if not {runs.CONTROL}:
        shutil.rmtree("tmp", ignore_errors=True)
    os.makedirs("tmp", exist_ok=True)
    own = functools.cache(lambda: tempfile.mkstemp(dir="tmp")[0])
    fn = lambda item: os.pwrite(own(), b"1", 0)
"""
with runs.folder() as place:
    runs.program(place, BODY)
    killed, again = runs.run(place, "killed"), runs.run(place, "whole")
assert killed.saved and again.value, (killed, again)
text = f"{killed.saved} items were saved and {again.resumed} resumed"
runs.verdict([text] * (again.resumed < killed.saved), text)
