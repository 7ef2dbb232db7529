"""Workers write into the run's output folder, which the caller's cache already holds."""

import operator
import os
import sys

from _module import CONTROL, module

import treefold

NAME = "'run-1'" if CONTROL else "uuid.uuid4().hex"
shots = module(
    "shots",
    f"""
import functools, pathlib, uuid
@functools.cache
def run_folder():
    (folder := pathlib.Path("out").resolve() / {NAME}).mkdir(parents=True)
    return folder
def save(i):
    return (run_folder() / str(i)).write_text("x")
""",
)
folder = shots.run_folder()
with treefold.Cluster.local(workers=2) as cluster:
    cluster.map_reduce(shots.save, operator.add, range(8))
print("got", len(os.listdir(folder)), "files, expected 8")
sys.exit(len(os.listdir(folder)) != 8)
