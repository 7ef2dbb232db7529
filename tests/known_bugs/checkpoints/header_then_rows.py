"""The script writes a CSV's header, items append rows. The CSV is the product. --control: no kill."""

import sys

import _restart

got = _restart.restart("""
pathlib.Path("picks.csv").write_text("shot\\n")
def fn(i):
    with open("picks.csv", "a") as f: print(i, file=f)
call(fn)
os.system("tail -n +2 picks.csv | sort -u | wc -l")
""")
print("rows:", got, "of 96")
sys.exit(got != "96")
