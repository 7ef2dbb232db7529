"""Another program makes the volume anew for each round, and only the last is read. --control is not killed."""

import sys

import _restart

BODY = """
def fill(value, i):
    with open("volume", "r+b") as file:
        file.seek(i)
        file.write(value)
for value in (b"1", b"2"):
    os.system("rm -f volume; truncate -s 96 volume")
    call(lambda i: fill(value, i))
print(open("volume", "rb").read().count(b"2"))
"""
sys.exit(_restart.restart(BODY) != "96")
