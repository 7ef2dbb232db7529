"""A job must finish, and keep its checkpoint, when a backup hard-links its model or somebody does `chmod` on it.

The model is a read-only memory map. Its bytes, size and time of writing never change.
--control makes the backup with a plain `cp`.
"""

import _saving as runs
import numpy as np

BODY = """
    model = np.load("models/m.npy", mmap_mode="r")

    def fn(item):
        return int(model[item])
"""
BACK_UP = """
def watch(progress, once=[]):
    print(json.dumps({"saved": progress.items_saved}), flush=True)
    if progress.items_saved >= 16 and not once:
        once.append(os.system(os.environ["TREEFOLD_TEST_COMMAND"]))

def slowly"""
complaints = []
for command in ("cp -al models backup", "chmod -R g+w models"):
    with runs.folder() as place:
        (place / "models").mkdir()
        np.save(place / "models/m.npy", np.ones(3 << 20))
        runs.program(place, BODY)
        (place / "job.py").write_text((place / "job.py").read_text().replace("\ndef slowly", BACK_UP))
        ran = runs.run(place, "whole", TREEFOLD_TEST_COMMAND="cp -r models backup" if runs.CONTROL else command)
        entries = len([*place.glob("saved/job-*")])
        print(text := f"{command}: {ran.value or ran.error}; {ran.saved} were saved; entries left: {entries}")
        complaints += [text] * (ran.value != "64")
runs.verdict(complaints, "each finished")
