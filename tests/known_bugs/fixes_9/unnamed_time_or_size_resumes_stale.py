"""fn takes a file's mtime as `stat()[8]`, or the size of one opened with "r+" from `seek`. A change is not noticed."""

import sys

from _helper import resumes_stale, shell

TIME = """
    import os, pathlib
    def fn(shot):
        return int(pathlib.Path("model").read_text()) + (os.stat("model")[8] > 1e9)
"""
SIZE = """
    def fn(shot):
        with open("model", "r+b") as file:
            return file.seek(0, 2)
"""
prepare = shell("echo 1 > model; touch -d 1990-01-01 model")
forms = [(TIME, "touch model"), (SIZE, "echo 100 > model")]
sys.exit(max(resumes_stale(code, prepare, shell(change)) for code, change in forms))
