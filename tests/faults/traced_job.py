"""A job that leaves a trace of what it is doing in a folder, and that can be held at a gate."""

import operator
import os
import socket
import time
import zlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import treefold

MB = 10**6
PATTERN = 1009  # a prime, so that a chunk in the wrong place changes the result


def wait_until(condition):
    while not (value := condition()):  # the test's timeout bounds this
        time.sleep(0.01)
    return value


def this_host():
    return int(socket.gethostname().removeprefix("host"))


def blend(left, right):
    """Neither commutative nor associative, and not known to be elementwise."""
    return left * np.float32(0.75) + right


@dataclass(frozen=True)
class Trace:
    folder: Path

    def note(self, event, *numbers):
        with open(self.folder / event, "a") as file:
            file.write(" ".join(map(str, numbers)) + "\n")

    def read(self, event):
        path = self.folder / event
        return [tuple(map(int, line.split())) for line in path.read_text().split("\n")[:-1]] if path.exists() else []

    def has(self, event):
        return (self.folder / event).exists()

    def note_work(self, event, item):
        self.note(event, this_host(), item, os.getpid())

    def items(self, event, host):
        return [item for where, item, _ in self.read(event) if where == host]


@dataclass(frozen=True)
class TracedJob:
    model_bytes: int = MB
    partial_bytes: int = 8000
    whole: bool = False
    gated: bool = False
    """Each node's items, but for its first few, wait until the trace has "gate"."""
    items: int = 64
    item_bytes: int = 0
    item_s: float = 0.0

    def run(self, cluster, trace, *, before_item=None, op=None, call=treefold.Cluster.map_reduce, **options):
        """In the driver. Returns a digest of the result, and the report. `op` must give the bits of the job's own."""
        model = self._model()

        def fn(record):
            item, payload = record if self.item_bytes else (record, b"")
            assert payload == self._payload(item)
            trace.note_work("started", item)
            if before_item:
                before_item(trace, item)
            if self.gated and len(trace.items("finished", this_host())) >= 4:
                trace.note_work("held", item)
                wait_until(lambda: trace.has("gate"))
            time.sleep(self.item_s)
            partial = np.resize(_pattern(zlib.crc32(model), item), self.partial_bytes // 4)
            trace.note_work("finished", item)
            return partial

        def watch(progress):
            trace.note(progress.phase)
            if progress.nodes_lost:
                trace.note("missed")

        records = [(item, self._payload(item)) for item in range(self.items)] if self.item_bytes else range(self.items)
        result = call(cluster, fn, op or self._op(), records, progress=watch, check_op=not self.whole, **options)
        return _digest(result), cluster.last_report

    def expected(self):
        """The contract's tree, with none of treefold's code."""
        checksum, op = zlib.crc32(self._model()), self._op()

        def value(items):
            if len(items) == 1:
                return _pattern(checksum, items[0])
            half = 1 << (len(items) - 1).bit_length() - 1
            return op(value(items[:half]), value(items[half:]))

        return _digest(np.resize(value(range(self.items)), self.partial_bytes // 4))

    def _op(self):
        return blend if self.whole else operator.add

    def _payload(self, item):
        return np.random.default_rng(item).bytes(self.item_bytes) if self.item_bytes else b""

    def _model(self):
        return np.random.default_rng(self.model_bytes).integers(256, size=self.model_bytes, dtype=np.uint8)


def _pattern(checksum, item):
    return np.random.default_rng([checksum, item]).standard_normal(PATTERN, np.float32)


def _digest(array):
    return array.dtype.str, array.shape, zlib.crc32(array)
