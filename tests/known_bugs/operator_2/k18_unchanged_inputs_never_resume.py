"""A killed job whose inputs have the same bytes must resume (K18).

Forms: the script writes its model again with the same bytes; the model is restored from a backup, or a backup
hard-links it, between the runs; the job holds astropy's `eV`; it holds an `np.empty` work array, listed in `scratch=`.
--control leaves out each trigger.
"""

import shutil
import subprocess

import _saving as runs

READS = "def fn(item):\n    return int(np.load('model.npy'))\n"
ONCE = "if not os.path.exists('model.npy'):\n    np.save('model.npy', 1)\n" + READS
WORK = """
    [np.random.default_rng().random(100) for _ in range(9)]  # earlier work leaves its bytes in the heap
    work = np.MAKE(100)
    options = {"scratch": [work]}

    def fn(item):
        work[:] = 1
        return int(work[0])
"""
UNIT = "from astropy import units\nunit = units.NAME\ndef fn(item):\n    return int((1 * unit).value)\n"
FORMS = {
    "written again": (ONCE if runs.CONTROL else "np.save('model.npy', 1)\n" + READS, "true"),
    "restored": (ONCE, "cp -p model.npy backup && mv backup model.npy"),
    "hard-linked": (ONCE, "ln model.npy backup"),
    "eV": (UNIT.replace("NAME", "m" if runs.CONTROL else "eV"), "true"),
    "np.empty": (WORK.replace("MAKE", "zeros" if runs.CONTROL else "empty"), "true"),
}
complaints = []
for name, (body, between) in FORMS.items():
    with runs.folder() as place:
        runs.program(place, body)
        killed = runs.run(place, "killed")
        subprocess.run([shutil.which("sh"), "-c", "true" if runs.CONTROL else between], cwd=place, check=True)
        again = runs.run(place, "whole")
        assert killed.saved and again.value == "64", (killed, again)
        print(text := f"{name}: {killed.saved} items were saved and {again.resumed} resumed")
        complaints += [text] * (again.resumed < killed.saved)
runs.verdict(complaints, "each resumed")
