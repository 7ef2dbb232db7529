"""Four submitted jobs with new models of noise: what each takes beyond its math, in floors.

    python -m benchmarks.across_calls

A floor is the time that a model, and then an image, take on one link. The limit for four jobs is a quarter of that.
"""

import functools
import math
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import treefold
from benchmarks.apertures.survey import THINNING, Survey
from benchmarks.figures import spread
from benchmarks.models import make_model
from testbed import Testbed
from testbed.cluster import BedCluster, connection
from treefold._engine.core.job import uplink

JOBS, NODES, WORKERS, MBIT, MODEL_BYTES = 4, 8, 4, 250, 50 * 10**6
SURVEY = Survey(256, 0.2, 0.25, "box", "along", is_busy=False, is_dense=False)
MATH_S = SURVEY.shots * SURVEY.seconds / (NODES * WORKERS)
FLOOR_S = (1 + 1 / THINNING) * MODEL_BYTES * 8 / (MBIT * 1e6)
WAYS = {"all models at once": math.inf, "one at a time": uplink.LEAST_TRANSFER_S}


def run(least_transfer_s: float, seeds: range) -> float:
    uplink.LEAST_TRANSFER_S = least_transfer_s
    shots = [functools.partial(SURVEY.migrate, make_model("noise", MODEL_BYTES, seed)) for seed in seeds]
    began = time.monotonic()
    for job in [connection().submit(each, treefold.add, range(SURVEY.shots)) for each in shots]:
        job.result()
    return time.monotonic() - began


def main() -> None:
    rows = defaultdict(list)
    with Testbed(NODES + 1, MBIT) as bed, tempfile.TemporaryDirectory() as logs:
        nodes = BedCluster(bed, Path(logs), workers=WORKERS, memory="3GB")
        nodes.driver.run(run, math.inf, range(1000, 1001))
        for number, way in enumerate([*WAYS] * 3):
            wall_s = nodes.driver.run(run, WAYS[way], range(number * JOBS, (number + 1) * JOBS))
            rows[way].append((wall_s / JOBS - MATH_S) / FLOOR_S)
    for way, floors in rows.items():
        print(f"{way:20} {spread(floors)} floors a job")


if __name__ == "__main__":
    main()
