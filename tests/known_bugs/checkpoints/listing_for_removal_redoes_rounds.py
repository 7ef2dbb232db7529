"""The script asks for work files before it removes them. A restart must resume. --control does not ask."""

import _saving as runs

BODY = f"""
    import glob, pathlib
    os.makedirs("tmp", exist_ok=True)
    fn = lambda item: 1

    def before(cluster):
        cluster.map_reduce(lambda item: pathlib.Path(f"tmp/{{item}}").write_text("1"), op, items, checkpoint="saved")
        print(json.dumps(dict(first=cluster.last_report.items_resumed)), flush=True)
        if {runs.CONTROL} or glob.glob("tmp/*"):
            for path in glob.glob("tmp/*"):
                os.remove(path)
"""
with runs.folder() as place:
    runs.program(place, BODY)
    killed, again = runs.run(place, "killed"), runs.run(place, "whole")
assert killed.saved and again.value, (killed, again)
text = f"{again.first} of the finished round's 64 items resumed"
runs.verdict([text] * (again.first != 64), text)
