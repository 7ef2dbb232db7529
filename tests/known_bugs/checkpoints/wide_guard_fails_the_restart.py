"""A whole step lies under a test for a marker file, and renames its output folder. --control is not killed."""

import sys

import _restart

BODY = """
if not os.path.exists("DONE"):
    os.makedirs("out", exist_ok=True)
    how, sys.argv[1] = sys.argv[1], "whole"  # Only the second call is killed.
    call(lambda i: pathlib.Path(f"out/{i}").write_text("1"))
    os.rename("out", f"out_{time.time()}")
    sys.argv[1] = how
    call(abs)
    print("finished")
"""
sys.exit(_restart.restart(BODY) != "finished")
