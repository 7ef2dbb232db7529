"""Items fill a volume in place, and another program copies a template over it before each run. --control: zeros."""

import _saving as runs

BODY = """
    import atexit
    atexit.register(lambda: print(json.dumps(dict(found=open("volume", "rb").read().count(b"1")))))

    def fn(item):
        with open("volume", "r+b") as volume:
            volume.seek(item)
            return volume.write(b"1")
"""


def batch(how):
    (place / "volume").write_bytes(bytes(64) if runs.CONTROL else b"-" * 64)
    return runs.run(place, how)


with runs.folder() as place:
    runs.program(place, BODY)
    killed, again = batch("killed"), batch("whole")
    again = batch("whole") if "InputChanged" in again.log else again
assert killed.saved and again.value, (killed, again)
text = f"the script found {again.found} of 64 slices"
runs.verdict([text] * (again.found != 64), text)
