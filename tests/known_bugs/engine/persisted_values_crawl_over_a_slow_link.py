"""One of three nodes that hold persisted values has 1 Mbit/s. A loop over them waits for that link, for minutes.

Computing them again would take under a second. With --imap it is an `imap` of tiny results. --control: no link is slow.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from testbed import Testbed
from testbed.cluster import BedCluster
from testbed.driver import kept

SHOTS, SAMPLES, IS_IMAP = 18, 300_000, "--imap" in sys.argv


def record(shot):
    time.sleep(0.1)
    return np.random.default_rng(shot).random(SAMPLES)


def lengths(cluster):
    return [*(cluster.imap(len, kept()["records"]) if IS_IMAP else map(len, kept()["records"]))]


with Testbed(4, 1000) as bed, tempfile.TemporaryDirectory() as logs:
    nodes = BedCluster(bed, Path(logs))
    nodes.run(lambda cluster: kept().update(records=cluster.persist(record, range(SHOTS))))
    if "--control" not in sys.argv:
        bed.set_rate(2, 1)
    assert nodes.submit(lengths).result(30) == [SAMPLES] * SHOTS
