"""Work files are purged between runs, and a helper removes those that the script lists. --control needs no helper."""

import shutil

import _saving as runs

BODY = f"""
    import glob, pathlib
    os.makedirs("tmp", exist_ok=True)
    fn = lambda item: 1

    def discard(path):
        os.remove(path)

    def before(cluster):
        write = lambda item: pathlib.Path(f"tmp/{{item}}").write_text(str(slowly(item)))
        cluster.map_reduce(write, op, items, checkpoint="saved", progress=watch)
        for path in glob.glob("tmp/*"):
            {"os.remove" if runs.CONTROL else "discard"}(path)
"""
with runs.folder() as place:
    runs.program(place, BODY)
    killed = runs.run(place, "killed")
    shutil.rmtree(place / "tmp")
    again = runs.run(place, "whole")
assert killed.saved and (again.value or "InputChanged" in again.log), (killed, again)
runs.verdict(["the restart raised InputChanged"] * (not again.value), "the restart finished")
