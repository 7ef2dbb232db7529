"""Each item has a log, which nobody reads, and the script clears them as it starts. --control: one for each worker."""

import _saving as runs

BODY = f"""
    import shutil
    shutil.rmtree("logs", ignore_errors=True)
    os.mkdir("logs")

    def fn(item):
        with open(f"logs/{{os.getpid() if {runs.CONTROL} else item}}.log", "a") as log:
            print(item, file=log)
        return 1
"""
with runs.folder() as place:
    runs.program(place, BODY)
    killed, again = runs.run(place, "killed"), runs.run(place, "whole")
assert killed.saved and again.value, (killed, again)
runs.verdict(["the restart started afresh"] * ("afresh" in again.log), "the restart resumed")
