"""`accumulate` draws its items as `map_reduce` does."""

import tracemalloc

import numpy as np

import treefold
from treefold._shipping.call import iterators, spool


def test_a_generators_records_stay_in_the_file(cluster, monkeypatch):
    monkeypatch.setattr(iterators, "_MOST_HELD_BYTES", 0)
    monkeypatch.setattr(spool, "_SPOOLED_IN_MEMORY_BYTES", 1)
    records = (np.full(125_000, float(number)) for number in range(300))
    tracemalloc.start()
    try:
        total = treefold.accumulate(lambda record, image: image.__iadd__(record[0]), records, shape=1, cluster=cluster)
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert total == [sum(range(300))]
    assert peak < 200e6
