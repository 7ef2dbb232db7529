"""Logs each call of a few of treefold's functions, in every process that has this folder on its path."""

import functools
import importlib.machinery
import os
import sys
import time

MARKS = {
    "treefold._driver.run": {"Run.__init__": "announce"},
    "treefold._driver.cluster": {"Cluster.map_reduce": "call"},
    "treefold._driver.chunking": {"send_frame": "send"},
    "treefold._driver.collector": {"Collector.collect": "plan", "Collector._read": "stripe"},
    "treefold._engine.node.broadcast": {"Broadcast._arrived": "chunk"},
    "treefold._engine.node.runtime": {"Runtime.inputs_ready": "ready"},
    "treefold._engine.node.tasks": {"Tasks._task_ended": "ended"},
    "treefold._engine.node.values": {"Values._add": "add"},
    "treefold._engine.node.striped_round": {"StripedRound.__init__": "join"},
    "treefold._ops.fold": {"Folder.fold_until_stopped": "fn"},
}


def _logged(function, mark):
    @functools.wraps(function)
    def logged(*args, **options):
        began = time.monotonic()
        try:
            return function(*args, **options)
        finally:
            os.write(log, f"{mark} {host} {os.getpid()} {began} {time.monotonic()}\n".encode())

    log, host = os.open(os.environ["TIMELINE"], os.O_WRONLY | os.O_APPEND | os.O_CREAT), os.uname().nodename
    return logged


class _Finder:
    @staticmethod
    def find_spec(name, path, target=None):
        if name not in MARKS:
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        execute = spec.loader.exec_module

        def exec_module(module):
            execute(module)
            for place, mark in MARKS[name].items():
                *owners, attribute = place.split(".")
                owner = functools.reduce(getattr, owners, module)
                setattr(owner, attribute, _logged(getattr(owner, attribute), mark))

        spec.loader.exec_module = exec_module
        return spec


sys.meta_path.insert(0, _Finder)
