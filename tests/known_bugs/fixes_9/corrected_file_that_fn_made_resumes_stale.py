"""fn makes a shot's picks only if they are missing. I corrected one by hand, and the next run ignored that.

Likewise a file that I put into a folder which fn makes if it is missing, and lists.
"""

import sys

from _helper import resumes_stale, shell

FILE = """
    import pathlib
    def fn(shot):
        if not (path := pathlib.Path(f"picks/{shot}")).exists():
            path.write_text("1")
        return int(path.read_text())
"""
FOLDER = """
    import os
    def fn(shot):
        os.makedirs(f"picks/{shot}", exist_ok=True)
        return 1 + len(os.listdir(f"picks/{shot}"))
"""
forms = [(FILE, "echo 100 > picks/3"), (FOLDER, "touch picks/3/mine")]
sys.exit(max(resumes_stale(code, shell("mkdir picks"), shell(change)) for code, change in forms))
