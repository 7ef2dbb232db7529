"""A finished call's outputs are purged before the script has first listed them. --control purges none."""

import _saving as runs

BODY = """
    import atexit
    os.makedirs("out", exist_ok=True)
    atexit.register(lambda: print(json.dumps(dict(found=len(os.listdir("out"))))))
    fn = lambda item: 1

    def before(cluster):
        cluster.map_reduce(lambda item: open(f"out/{item}", "w").close() or 1, op, items, checkpoint="saved")
"""
with runs.folder() as place:
    runs.program(place, BODY)
    killed = runs.run(place, "killed")
    for item in range(0 if runs.CONTROL else 32):
        (place / f"out/{item}").unlink()
    again = runs.run(place, "whole")
    again = runs.run(place, "whole") if "InputChanged" in again.log else again
assert killed.saved and again.value, (killed, again)
text = f"the script found {again.found} of 64 outputs"
runs.verdict([text] * (again.found != 64), text)
