"""The script clears a folder as it starts, and reads the logs in its subfolders. --control is not killed."""

import sys

import _restart

BODY = """
shutil.rmtree("runs", ignore_errors=True)
os.mkdir("runs")
def fn(i):
    os.makedirs(f"runs/{os.getpid()}", exist_ok=True)
    with open(f"runs/{os.getpid()}/misfit.log", "a") as file:
        print(i, file=file)
call(fn)
try:
    print(len({line for path in glob.glob("runs/*/misfit.log") for line in open(path)}))
except treefold.InputChanged:
    print("refused")
"""
found = _restart.restart(BODY)
print(f"the logs have lines of {found} items, of 96")
sys.exit(found not in ("96", "refused"))
