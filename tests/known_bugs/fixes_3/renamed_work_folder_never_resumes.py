"""An unchanged job must resume if fn fills a folder, renames it, reads it and removes it. --control does not rename."""

from _twice import CONTROL, expect_a_resume, project

place = project(f"""
    import pathlib, shutil
    def fn(shot):
        folder = pathlib.Path(tempfile.mkdtemp(dir="scratch"))
        (folder / "out").write_text("3")
        folder = {"folder" if CONTROL else "folder.rename(str(folder) + '.done')"}
        value = int((folder / "out").read_text())
        shutil.rmtree(folder)
        return value
""")
(place / "scratch").mkdir()
expect_a_resume(place)
