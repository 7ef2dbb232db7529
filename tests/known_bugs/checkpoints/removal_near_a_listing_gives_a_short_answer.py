"""Outputs are purged between runs. h5py reads the rest, and the next line removes another file. --control does not."""

import shutil

import _saving as runs

BODY = f"""
    import glob, h5py, pathlib
    os.makedirs("out", exist_ok=True)
    fn = lambda item: 1

    def before(cluster):
        write = lambda item: h5py.File(f"out/{{item}}.h5", "w").close() or slowly(item)
        cluster.map_reduce(write, op, items, checkpoint="saved", progress=watch)
        found = sum(h5py.File(path).mode == "r" for path in glob.glob("out/*.h5"))
        {"" if runs.CONTROL else 'pathlib.Path("RUNNING").unlink(missing_ok=True)'}
        print(json.dumps(dict(found=found)))
"""
with runs.folder() as place:
    runs.program(place, BODY)
    killed = runs.run(place, "killed")
    shutil.rmtree(place / "out")
    again = runs.run(place, "whole")
    if "InputChanged" in again.log:
        again = runs.run(place, "whole")
assert killed.saved and again.value, (killed, again)
text = f"the script read {again.found} of 64 outputs"
runs.verdict([text] * (again.found != 64), text)
