"""Rows stay whole although an item appends over 64 MiB between two flushes, while another process appends too.

--control appends less.
"""

import pathlib
import subprocess
import sys

import treefold

ROW = "0.125," * 100


def append(count):
    with open("rows", "a") as file:
        for _ in range(count):
            print(*[ROW] * 31, sep="", file=file)
        subprocess.run("echo other >>rows", shell=True, check=True)


treefold.map_reduce(append, max, [100 if "--control" in sys.argv else 4000])
got = len({*pathlib.Path("rows").read_text().split()} - {31 * ROW, "other"})
print(f"got {got} torn rows; expected 0")
sys.exit(got != 0)
