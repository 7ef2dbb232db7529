"""Another program empties a table after a run that ended between two rounds. --control leaves it alone."""

import _saving as runs

BODY = """
    import atexit
    atexit.register(lambda: print(json.dumps(dict(found=len(set(open("rows.csv")))))))

    def fn(item):
        with open("rows.csv", "a") as table:
            return table.write(f"{item}\\n")

    def before(cluster):
        cluster.map_reduce(fn, op, range(64, 96), checkpoint="saved")
        if sys.argv[1] == "killed":
            os.kill(os.getpid(), signal.SIGKILL)
"""
with runs.folder() as place:
    runs.program(place, BODY)
    runs.run(place, "killed")
    if not runs.CONTROL:
        (place / "rows.csv").write_text("")
    again = runs.run(place, "whole")
    again = runs.run(place, "whole") if "InputChanged" in again.log else again
assert again.value, again
text = f"the script found {again.found} of 96 rows"
runs.verdict([text] * (again.found != 96), text)
