"""A traced job whose items each read a few rows of a stream."""

import operator
import time
import zlib
from dataclasses import dataclass

import numpy as np
from stage import BULK

import treefold

ROWS, APERTURE = 64, 4


def read_rows(model, row):
    return model[row : row + APERTURE]


@dataclass(frozen=True)
class StreamedJob:
    seed: int = 0
    is_backwards: bool = False
    item_s: float = 0.05
    nbytes: int = BULK

    def run(self, cluster, trace, read=read_rows, **options):
        model = treefold.stream(self.model())

        def fn(row):
            trace.note_work("started", row)
            checksum = zlib.crc32(read(model, row))
            time.sleep(self.item_s)
            trace.note_work("finished", row)
            return [checksum]

        def watch(progress):
            if progress.nodes_lost:
                trace.note("missed")

        return cluster.map_reduce(fn, operator.add, self.rows(), progress=watch, **options), cluster.last_report

    def expected(self):
        model = self.model()
        return [zlib.crc32(read_rows(model, row)) for row in self.rows()]

    def rows(self):
        return range(ROWS)[:: -1 if self.is_backwards else 1]

    def model(self):
        return np.random.default_rng(self.seed).integers(256, size=(ROWS, self.nbytes // ROWS), dtype=np.uint8)
