"""Another program clears the outputs as the script starts, and one counts them. --control clears in Python."""

import _saving as runs

BODY = f"""
    import atexit, shutil
    shutil.rmtree("out", ignore_errors=True) if {runs.CONTROL} else os.system("rm -rf out")
    os.mkdir("out")
    atexit.register(lambda: print(json.dumps(dict(found=len(os.popen("ls out").readlines())))))
    fn = lambda item: open(f"out/{{item}}", "w").close() or 1
"""
with runs.folder() as place:
    runs.program(place, BODY)
    killed, again = runs.run(place, "killed"), runs.run(place, "whole")
assert killed.saved and again.value, (killed, again)
text = f"the script found {again.found} of 64 outputs"
runs.verdict([text] * (again.found != 64), text)
