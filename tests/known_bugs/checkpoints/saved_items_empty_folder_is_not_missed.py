"""Items leave empty folders, which are gone at the restart. --control: each has a file in it."""

import shutil

import _saving as runs

BODY = """
    def fn(item):
        os.makedirs(f"done/{item}", exist_ok=True)
        if os.environ["FILLS"] == "True":
            open(f"done/{item}/mark", "w").close()
        return 1
"""
with runs.folder() as place:
    runs.program(place, BODY)
    (place / "done").mkdir()
    assert runs.run(place, "killed", FILLS=runs.CONTROL).saved
    shutil.rmtree(place / "done")
    (place / "done").mkdir()
    again, count = runs.run(place, "whole", FILLS=runs.CONTROL), len([*place.glob("done/*")])
runs.verdict([f"no error, and {count} of 64 folders"] * (count < 64 and not again.error), "they were missed")
