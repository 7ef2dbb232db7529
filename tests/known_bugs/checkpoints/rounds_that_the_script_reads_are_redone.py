"""The script reads a round's files, and the next round reuses the names. A restart must resume. --control does not."""

import _saving as runs

BODY = f"""
    import pathlib
    name = lambda k, item: pathlib.Path(f"{{k * {runs.CONTROL}}}-{{item}}")
    write = lambda k, item: name(k, item).write_text(str(k))
    fn = functools.partial(write, 2)

    def before(cluster):
        cluster.map_reduce(functools.partial(write, 1), op, items, checkpoint="saved")
        name(1, 0).read_text()
"""
with runs.folder() as place:
    runs.program(place, BODY)
    killed, again = runs.run(place, "killed"), runs.run(place, "whole")
assert killed.saved and again.value, (killed, again)
text = f"{killed.saved} items were saved and {again.resumed} resumed"
runs.verdict([text] * (again.resumed < killed.saved), text)
