"""A node that passes a model on keeps to its memory, although chunks are large on a fast link."""

import contextlib
import operator
import secrets

import numpy as np
import pytest

import treefold
from benchmarks.models import make_model
from tests.memory.gauge import MB, Gauge
from treefold._engine.core.node.ledger import DAEMON_BYTES, HEADROOM
from treefold._launch.local import LocalNodes

MODEL_BYTES = 600 * MB


@pytest.mark.parametrize("spare_bytes", [30 * MB, 500 * MB], ids=["the model just fits", "the last model fills it"])
def test_relays_keep_to_their_memory(monkeypatch, spare_bytes):
    monkeypatch.setattr("treefold._driver.chunking.chunk_size", lambda *_: 8 << 20)
    model = make_model("inverted", MODEL_BYTES, 0).ravel().view(np.uint32)
    memory, key = int((model.nbytes + spare_bytes + DAEMON_BYTES) / (1 - HEADROOM)), secrets.token_hex(32)

    def fn(item):
        return int(model[item::997].sum())

    with contextlib.ExitStack() as stack:
        nodes = stack.enter_context(contextlib.closing(LocalNodes(3, 1, memory, key)))
        cluster = stack.enter_context(treefold.Cluster(nodes.address, key=key, min_nodes=3))
        gauges = [Gauge(pid) for pid in nodes.pids]
        for gauge in gauges:
            stack.enter_context(gauge.watching())
        for _ in range(2):
            model[:: 1 << 15] += 1
            assert cluster.map_reduce(fn, operator.add, range(3), rebalance=False) == sum(map(fn, range(3)))
        assert model.nbytes < max(gauge.peak_bytes for gauge in gauges) <= memory
