"""An item fails to make its work folder, and looks at what is in the way. With --control it does not look."""

import _saving as runs

BODY = f"""
    def fn(item):
        try:
            item or os.mkdir("work") or os.rmdir("work")
        except FileExistsError:
            return {0 if runs.CONTROL else "os.path.isdir('work') - 1"}
        return 1
"""
with runs.folder() as place:
    (place / "work").mkdir()
    runs.program(place, BODY)
    complaints = runs.is_stale("a removed obstacle", place, (place / "work").rmdir)
runs.verdict(complaints, "its removal was noticed")
