"""The longest wait for a turn of the caller's event loop."""

import contextlib
import threading
import time
from collections.abc import Iterator

import treefold

EVERY_S = 0.05


@contextlib.contextmanager
def stalls(cluster: treefold.Cluster) -> Iterator[list[float]]:
    waits_s, ended = [0.0], threading.Event()

    def watch() -> None:
        while not ended.wait(EVERY_S):
            asked = time.monotonic()
            waits_s.append(cluster._loop.call(time.monotonic) - asked)

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield waits_s
    finally:
        ended.set()
        thread.join()
