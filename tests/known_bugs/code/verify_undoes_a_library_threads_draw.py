"""A library's thread calls the script, which draws, while `verify=` maps an item. With --control it is the script's."""

import importlib
import os
import random
import sys
import time
from pathlib import Path

import treefold

(folder := Path("." if "--control" in sys.argv else "site-packages").resolve()).mkdir(exist_ok=True)
(folder / "watcher.py").write_text("""
import os, threading, time
def watch(callback):
    while not os.path.exists("asked"):
        time.sleep(0.01)
    callback()
    open("answered", "w").close()
    time.sleep(100)
def start(callback):
    threading.Thread(target=watch, args=[callback], daemon=True).start()
""")
sys.path.append(str(folder))
caller, drawn = os.getpid(), []


def fn(shot):
    if os.getpid() == caller:
        Path("asked").touch()
        while not Path("answered").exists():
            time.sleep(0.01)
    return shot


importlib.import_module("watcher").start(lambda: drawn.append(random.random()))
treefold.map_reduce(fn, max, range(2), verify=1, timeout=60)
assert drawn and random.random() != drawn[0], "the same number was drawn twice"
