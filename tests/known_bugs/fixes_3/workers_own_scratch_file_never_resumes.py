"""An unchanged job must resume if `setup` writes a work file for its worker, fn reads it, and scratch is then wiped.

--control leaves the dead workers' files there.
"""

from _twice import CONTROL, expect_a_resume, project

place = project("""
    def setup():
        with open(f"scratch/table-{os.getpid()}", "w") as file:
            file.write("3")
    options["setup"] = setup
    def fn(shot):
        return shot * int(open(f"scratch/table-{os.getpid()}").read())
""")
(place / "scratch").mkdir()
expect_a_resume(place, lambda: CONTROL or [each.unlink() for each in (place / "scratch").iterdir()])
