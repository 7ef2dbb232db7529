"""A checkpoint is not resumed after the user's link to an input has moved, also if fn reads it through two links."""

from _twice import CONTROL, finish, project, run

place = project(f"""
    def fn(item):
        with tempfile.TemporaryDirectory() as folder:
            os.symlink(os.path.abspath("current"), folder + "/a")
            os.symlink("a", folder + "/b")
            return int(open(folder + "/{"a" if CONTROL else "b"}/gain").read())
""")
for version in "12":
    (place / version).mkdir()
    (place / version / "gain").write_text(version)
(place / "current").symlink_to("1")
run(place, "killed")
(place / "current").unlink()
(place / "current").symlink_to("2")
again = run(place, "whole")
finish(again["value"] == 192, again, 192)
