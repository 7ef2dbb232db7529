"""Switches for trials, which a benchmark sets between calls."""

import _thread
import functools
import json
import mmap
import os

_text = b"{}"
if path := os.environ.get("TF_X"):
    with open(path, "rb") as file:
        _text = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
_parse = functools.cache(json.loads)


def X(name, default=0):
    return _parse(_text[:]).get(name, default)


def set_switches(text):
    with open(path, "r+") as file:
        file.write(json.dumps(eval(f"dict({text})")).ljust(400))


class Bare:
    def __init__(self, function, *args):
        def run():
            try:
                function(*args)
            finally:
                lock.release()

        lock = self._lock = _thread.allocate_lock()
        lock.acquire()
        _thread.start_new_thread(run, ())

    def join(self):
        with self._lock:
            pass
