"""One caller that makes calls of the given kinds in turn on a running cluster, checks each answer, and logs it.

    python -m benchmarks.every_call HOST:PORT LOG_FOLDER SECONDS KIND...

Items sleep, and a call is sized to about ten seconds of the cluster's workers. The key is $TREEFOLD_KEY.
It waits for $NODES nodes, makes each kind's call at least once, and also ends once LOG_FOLDER/stop exists.
For a submitted run, give this file and those arguments to `treefold submit`, with the kind `inversion`.
"""

import faulthandler
import functools
import itertools
import json
import logging
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import warnings

import numpy as np

import treefold

MODEL_CELLS, IMAGE_CELLS, WIDTH = 25_000_000, 5_000_000, 20_000
TIMEOUT_S = float(os.environ.get("CALL_TIMEOUT_S", 240))
WAVES = int(os.environ.get("WAVES", 12))


def nap(i):
    time.sleep(4.0 if i % 97 == 0 else 0.5 + (i * 31 % 17) / 50)


def start_of(i):
    return i * 7919 % (IMAGE_CELLS - WIDTH)


def shot_of(model):
    def shot(i):
        patch = np.array(model[start_of(i) : start_of(i) + WIDTH])
        nap(i)
        return 1 / (i + 1), treefold.Window(patch, (start_of(i),), (IMAGE_CELLS,))

    return shot


def tree_sum(level):
    while len(level) > 1:
        level = np.append(level[:-1:2] + level[1::2], level[len(level) // 2 * 2 :])
    return level[0]


def is_right(result, model, count, bad=()):
    shots, steps = np.setdiff1d(np.arange(count), bad), np.zeros(IMAGE_CELLS + 1, np.int64)
    np.add.at(steps, start_of(shots), 1)
    np.add.at(steps, start_of(shots) + WIDTH, -1)
    misfits = 1 / np.arange(1, count + 1)
    misfits[list(bad)] = 0
    return result[0] == tree_sum(misfits) and np.array_equal(result[1], model[:IMAGE_CELLS] * steps.cumsum()[:-1])


def plain(c, model, n, o):
    return is_right(c.map_reduce(shot_of(model), treefold.add, range(n), **o), model, n)


def stream(c, model, n, o):
    return is_right(c.map_reduce(shot_of(treefold.stream(model)), treefold.add, range(n), **o), model, n)


def inversion(c, _, n, o):
    """Three plain calls, each with a model that the last image has changed. A restart makes the same calls."""
    model = np.random.default_rng(n).integers(0, 8, MODEL_CELLS, np.int8).astype(np.float32)
    for _ in range(3):
        result = c.map_reduce(shot_of(model), treefold.add, range(n), **o)
        if not is_right(result, model, n):
            return False
        model = (model + np.resize(result[1], MODEL_CELLS) + 1) % 8
    return True


def checkpoint(c, model, n, o):
    folder = tempfile.mkdtemp()
    result = c.map_reduce(shot_of(model), treefold.add, range(4 * n), checkpoint=folder, **o)
    shutil.rmtree(folder)
    return is_right(result, model, 4 * n)


def out(c, model, n, o):
    image = np.zeros(IMAGE_CELLS, np.float32)
    return is_right(c.map_reduce(shot_of(model), treefold.add, range(n), out=(None, image), **o), model, n)


def bad_items(c, model, n, o):
    shot, bad = shot_of(model), list(range(5, n, 997))

    def fn(i):
        if i % 997 == 5:
            raise ValueError("corrupt record")
        return shot(i)

    result = c.map_reduce(fn, treefold.add, range(n), on_error=lambda i, error: (0.0, None), **o)
    return is_right(result, model, n, bad) and sorted(c.last_report.bad_items) == bad


def with_a_step(c, model, n, o, step):
    shot = shot_of(model)

    def fn(i):
        step(i)
        return shot(i)

    return is_right(c.map_reduce(fn, treefold.add, range(n), **o), model, n)


def writes(c, model, n, o):
    def step(i):
        with open(f"/tmp/every-call-{i}", "w") as file:
            file.write("x" * 100)

    return with_a_step(c, model, n, o, step)


def prints(c, model, n, o):
    return with_a_step(c, model, n, o, lambda i: print(f"shot {i} begins"))


def logs(c, model, n, o):
    return with_a_step(c, model, n, o, lambda i: logging.getLogger("survey").warning("shot %d begins", i))


def program(c, model, n, o):
    return with_a_step(c, model, n, o, lambda i: subprocess.run(["true"], check=True))


def reads(c, model, n, o):
    here = os.path.relpath(__file__)
    return with_a_step(c, model, n, o, lambda i: pathlib.Path(here).read_bytes())


@functools.cache
def wavelet(kind):
    return np.sin(np.arange(1000) / (kind + 1))


def cached(c, model, n, o):
    return with_a_step(c, model, n, o, lambda i: wavelet(i % 50))


def whole(c, model, n, o):
    def fn(i):
        nap(i)
        return {i % 5000: int(model[i])}

    def op(a, b):
        return {key: a.get(key, 0) + b.get(key, 0) for key in sorted(a.keys() | b.keys())}

    right = np.bincount(np.arange(n) % 5000, model[:n])
    return c.map_reduce(fn, op, range(n), **o) == dict(enumerate(right.astype(int).tolist()))


def imap(c, model, n, o):
    def fn(i):
        nap(i)
        return np.array(model[i : i + 250])

    return sum(np.array_equal(value, model[i : i + 250]) for i, value in enumerate(c.imap(fn, range(n), **o))) == n


def persist(c, model, n, o, **options):
    n //= 3

    def load(i):
        nap(i)
        return np.array(model[i : i + 5000])

    def step(record):
        time.sleep(0.3)
        return record + 1

    def total(record):
        time.sleep(0.3)
        return int(record[0])

    records, links = c.persist(load, range(n), **options, **o), 0 if options else 2
    for _ in range(links):
        with records as earlier:
            records = c.persist(step, earlier, **o)
    with records:
        sums = [c.map_reduce(total, treefold.add, records, **o) for _ in range(2)]
    return sums == [int(model[:n].sum(dtype=np.int64)) + links * n] * 2


def live(c, model, n, o):
    return persist(c, model, n, o, live=True)


def small(c, model, n, o):
    base = int(model[0])
    return c.map_reduce(lambda i: i + base, treefold.add, range(8), **o) == 28 + 8 * base


def main(seeds, folder, seconds, *kinds):
    name = f"{socket.gethostname()}-{os.getpid()}"
    faulthandler.register(signal.SIGUSR1)

    def note(**row):
        with open(f"{folder}/calls-{name}.jsonl", "a") as log:
            log.write(json.dumps({"at": round(time.time(), 2), "caller": name, **row}, default=str) + "\n")

    warnings.showwarning = lambda message, *_: note(warning=str(message)[:400])
    rng, began = np.random.default_rng(), time.monotonic()
    stop = began + float(seconds)
    with treefold.Cluster(seeds, min_nodes=int(os.environ.get("NODES", 1)), connect_timeout=200) as cluster:
        workers = sum(node.get("workers", 0) for node in cluster.status())
        note(connected_s=time.monotonic() - began, workers=workers)
        for turn in itertools.count():
            for kind in kinds:
                if (turn and time.monotonic() > stop) or os.path.exists(f"{folder}/stop"):
                    return
                model = rng.integers(0, 8, 1 if kind == "small" else MODEL_CELLS, np.int8).astype(np.float32)
                began, used, shown = time.monotonic(), time.process_time(), [time.monotonic()]

                def progress(p, shown=shown, kind=kind):
                    if time.monotonic() - shown[0] > 5:
                        shown[0] = time.monotonic()
                        note(
                            during=kind, progress=[p.phase, p.items_done, p.items, p.nodes, p.nodes_lost, p.waiting_for]
                        )

                try:
                    options = {"timeout": TIMEOUT_S, "progress": progress}
                    outcome = "right" if globals()[kind](cluster, model, WAVES * workers, options) else "WRONG"
                except Exception as error:
                    outcome = repr(error)[:900]
                wall_s, report = time.monotonic() - began, cluster.last_report
                cores = (time.process_time() - used) / wall_s
                text = "" if kind == "small" and wall_s < 2 else str(report)[:1200]
                note(kind=kind, wall_s=round(wall_s, 3), cores=round(cores, 2), outcome=outcome, report=text)
                time.sleep(0.3)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 4 else print(__doc__)
