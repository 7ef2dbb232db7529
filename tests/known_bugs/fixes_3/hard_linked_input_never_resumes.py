"""An unchanged job must resume if fn hard-links its model into a temporary folder. --control copies it."""

from _twice import CONTROL, expect_a_resume, project

place = project(f"""
    import shutil
    def fn(shot):
        with tempfile.TemporaryDirectory(dir="scratch") as folder:
            {"shutil.copy" if CONTROL else "os.link"}("model", folder + "/model")
            return shot * int(open(folder + "/model").read())
""")
(place / "scratch").mkdir()
(place / "model").write_text("3")
expect_a_resume(place)
