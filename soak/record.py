"""The record: one JSON object a line, each with an `event` and the wall-clock time `at`."""

import hashlib
import json
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np

Event = dict[str, Any]


class Recorder:
    """Each line is written at once, so the record outlives a killed process."""

    def __init__(self, path: Path, **in_every_line: Any) -> None:
        self._path, self._common, self._lock = path, in_every_line, threading.Lock()

    def __call__(self, event: str, **fields: Any) -> None:
        line = json.dumps({"event": event, "at": time.time(), **self._common, **fields})
        with self._lock, self._path.open("a") as file:
            file.write(line + "\n")


def read(path: Path) -> list[Event]:
    """What follows the last newline was cut short by a kill, and is dropped."""
    lines = path.read_text().split("\n")[:-1]
    # Workers share a file, so the next one's event can follow on the line of a write that a kill has cut short.
    return [json.loads(line[max(line.rfind('{"event": '), 0) :]) for line in lines]


def fingerprint(value: Any) -> str:
    """Differs if any type, dtype, shape, order or bit does."""
    match value:
        case np.ndarray():
            content = f"{value.dtype.str}{value.shape}".encode() + value.tobytes()
        case dict():
            content = fingerprint(list(value.items())).encode()
        case list() | tuple():
            content = "".join(map(fingerprint, value)).encode()
        case _:
            content = repr(value).encode()
    return hashlib.sha256(type(value).__name__.encode() + b":" + content).hexdigest()[:32]
