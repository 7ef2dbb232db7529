"""Checkpoints on a real S3 server: `python -m soak.object_store [--weed PATH] [--rounds N] [--seed N]`.

It starts SeaweedFS (conda-forge's `seaweedfs`) on loopback, so run it in a network namespace of its own. In each round
a least-squares loop over persisted records is killed, paused past a second start, or loses its server, at a seeded
save. Every run that ends must have the bits of one without a checkpoint, and no confirmed save may be lost.
"""

import argparse
import contextlib
import json
import operator
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import treefold
from treefold._stores.places.opening import open_store

ITERATIONS, SHOTS, CELLS = 4, 64, 1_500_000
ACCESS = {"accessKey": "soak", "secretKey": "not-a-secret"}
ENVIRONMENT = {
    "AWS_ENDPOINT_URL": "http://127.0.0.1:8333",
    "AWS_ALLOW_HTTP": "true",
    "AWS_ACCESS_KEY_ID": ACCESS["accessKey"],
    "AWS_SECRET_ACCESS_KEY": ACCESS["secretKey"],
    "AWS_REGION": "us-east-1",
    "NO_PROXY": "127.0.0.1",
}


def invert(url):
    """It prints how many items are saved in all, whenever that grows, and at last what it resumed and its bits."""
    records = treefold.persist(lambda shot: np.random.default_rng(shot).normal(size=1000), range(SHOTS))
    model, resumed, said = np.zeros(CELLS), 0, set()
    for step in range(ITERATIONS):

        def tell(progress, step=step):
            if progress.items_saved and (saved := step * SHOTS + progress.items_saved) not in said:
                said.add(saved)
                print(saved, flush=True)

        def gradient(record, model=model):
            time.sleep(0.03)
            return model - np.resize(record, CELLS)

        model = model - treefold.map_reduce(gradient, operator.add, records, checkpoint=url or None, progress=tell) / 99
        resumed += treefold.last_report().items_resumed or 0
    print(resumed, model[:1000].tobytes().hex(), flush=True)


class Server:
    def __init__(self, weed, folder):
        self._weed, self._folder, self._process = weed, folder, None
        identity = {"name": "soak", "credentials": [ACCESS], "actions": ["Admin", "Read", "Write", "List"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))

    def start(self):
        options = (
            f"-dir={self._folder} -ip=127.0.0.1 -s3 -s3.config=s3.json -master.volumeSizeLimitMB=256 -volume.max=40"
        )
        with open(self._folder / "log", "a") as log:
            command = [self._weed, "server", "-master.telemetry=false", *options.split()]
            self._process = subprocess.Popen(command, cwd=self._folder, stdout=log, stderr=log)

    def wait(self):
        while self._process.poll() is None:
            with contextlib.suppress(OSError):  # An administrator's first write makes the bucket.
                return open_store("s3://soak").put("hello", b"hello" * 1000)
        raise RuntimeError((self._folder / "log").read_text()[-2000:])

    def signal(self, number):
        self._process.send_signal(number)

    def close(self):
        self._process.kill()
        self._process.wait()


def start(stack, url):
    command = [sys.executable, "-m", "soak.object_store", "--invert", url]
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
    stack.callback(process.kill)
    return process


def finish(process):
    resumed, bits = process.communicate()[0].splitlines()[-1].split()
    return int(resumed), bits


def one_round(server, url, fault, at, expected):
    with contextlib.ExitStack() as stack:
        first = start(stack, url)
        saved = next(int(line) for line in first.stdout if int(line) >= at)
        if fault == "outage":
            server.signal(signal.SIGSTOP)
            time.sleep(40)  # It is longer than obstore waits for a reply.
            server.signal(signal.SIGCONT)
            assert finish(first)[1] == expected
            saved = ITERATIONS * SHOTS
        else:
            first.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        second = start(stack, url)
        if fault == "pause":
            next(line for line in second.stdout if int(line) > saved)
            first.send_signal(signal.SIGCONT)
            assert finish(first)[1] == expected
        resumed, bits = finish(second)
        assert bits == expected and resumed >= saved, (resumed, saved)
        print(f"{fault} with {saved} items saved: {resumed} resumed, and the same bits", flush=True)


def check_the_store():
    store, data = open_store("s3://soak/races"), os.urandom(200 << 20)
    with ThreadPoolExecutor(8) as pool:
        for name in map(str, range(3)):  # SeaweedFS lets each loser wait for seconds.
            assert sum(pool.map(lambda _, name=name: store.create(name, b""), range(8))) == 1
    began = time.monotonic()
    store.put("large", data)
    written = time.monotonic()
    assert store.get("large") == data
    up_s, down_s = written - began, time.monotonic() - written
    print(f"one of 8 won each race; 200 MiB took {up_s:.1f} s up and {down_s:.1f} s down", flush=True)
    store.clear()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weed", default="weed")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--invert", help=argparse.SUPPRESS)
    options = parser.parse_args()
    os.environ.update(ENVIRONMENT)
    if options.invert is not None:
        return invert(options.invert)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        (server := Server(options.weed, Path(folder))).start()
        stack.callback(server.close)
        _, expected = finish(start(stack, ""))
        server.wait()
        check_the_store()
        draw = random.Random(options.seed)
        for number in range(options.rounds):
            fault, at = ("kill", "pause", "outage")[number % 3], draw.randrange(1, (ITERATIONS - 1) * SHOTS)
            one_round(server, f"s3://soak/round-{number}", fault, at, expected)


if __name__ == "__main__":
    main()
