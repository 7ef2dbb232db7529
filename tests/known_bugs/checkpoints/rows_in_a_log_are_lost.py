"""The script writes a header, and items append results to a file that is named like a log. --control: no kill."""

import sys

import _restart

got = _restart.restart("""
pathlib.Path("picks.log").write_text("shot\\n")
def fn(i):
    with open("picks.log", "a") as f: print(i, file=f)
call(fn)
os.system("tail -n +2 picks.log | sort -u | wc -l")
""")
print("rows:", got, "of 96")
sys.exit(got != "96")
