"""A mask is made only if it is missing, and its saved items rightly wrote zeros. --control is not killed."""

import sys

import _restart

BODY = """
if not os.path.exists("mask"):
    pathlib.Path("mask").write_bytes(bytes(96))
def fill(i):
    with open("mask", "r+b") as file:
        file.seek(i)
        file.write(bytes([i >= 92]))
def watch(p, kill=watch):
    if sys.argv[1] == "kill" and p.items_saved >= 32:
        fill(40)  # As an item does that runs on after the last save.
    kill(p)
call(fill)
print(open("mask", "rb").read().count(1))
"""
sys.exit(_restart.restart(BODY) != "4")
