"""Which of a caller's models a node takes for old ones."""

import functools

import numpy as np

from tests.memory.gauge import MB, WatchedNode, wait_until


def first_word(model, gate, item):
    wait_until(gate.exists)
    return model[item]


def test_the_latest_model_stays_although_earlier_jobs_end_later(tmp_path):
    models = [np.random.default_rng(seed).integers(1 << 62, size=MB) for seed in range(3)]
    *earlier, latest = map(functools.partial, [first_word] * 3, models, [tmp_path / "gate"] * 2 + [tmp_path])
    with WatchedNode(workers=8) as node:
        jobs = [node.cluster.submit(fn, max, [0]) for fn in earlier]
        wait_until(lambda: sum(job["running"] > 0 for job in node.status()["jobs"]) == 2)
        assert node.cluster.map_reduce(latest, max, [0]) == models[2][0]
        (tmp_path / "gate").touch()
        assert [job.result() for job in jobs] == [models[0][0], models[1][0]]
        wait_until(lambda: not node.status()["jobs"])
        assert node.cluster.map_reduce(latest, max, [0]) == models[2][0]
        assert node.cluster.last_report.nodes[0].model_bytes_received < MB
