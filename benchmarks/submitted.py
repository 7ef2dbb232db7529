"""A submitted inversion whose driver's host is killed, paused, cut off and loses power, at seeded moments.

    python -m benchmarks.submitted --seed 1 [--program migration] [--weed PATH]

It fails unless the run ends with the bits of the same script run serially. For each fault it prints the seconds until
the next attempt's script begins, and until that has its first new item mapped, which includes the replay.
"""

import argparse
import contextlib
import json
import os
import random
import re
import secrets
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from testbed import Testbed
from testbed.driver import start_logged

FAULTS = ("kill", "pause", "cut", "power")
TREEFOLD = [sys.executable, "-m", "treefold"]
PRELUDE = """
import hashlib, os, sys, time
import numpy as np
import scipy.optimize, scipy.sparse.linalg
import treefold

ITERATIONS, SHOTS, ITEM_S, SIZE = int(sys.argv[1]), 24, float(sys.argv[2]), 200
is_serial = "TREEFOLD_ATTEMPT" not in os.environ
print("begins", time.time())

def rays(shot):
    return np.random.default_rng(shot).normal(size=(12, SIZE)).astype(np.float32)

def record(shot):
    return shot, np.tanh(rays(shot) @ np.sin(np.arange(SIZE) / 9) / 20)

def over(items, fn):
    def slow(item):
        time.sleep(ITEM_S)
        return fn(item)

    def note(progress):
        if progress.items_done > progress.items_saved and not news:
            news.append(print("maps", time.time()))

    if is_serial:
        return treefold.serial_map_reduce(slow, treefold.add, items)
    news = []
    value = treefold.map_reduce(slow, treefold.add, items, progress=note)
    print("call")
    return value
"""
PROGRAMS = {
    "inversion": """
def misfit_and_gradient(model):
    def one(shot):
        predicted = np.tanh(rays(shot) @ model / 20)
        residual = predicted - record(shot)[1]
        return residual @ residual / 2, rays(shot).T @ (residual * (1 - predicted**2)) / 20

    return over(range(SHOTS), one)

options = {"maxiter": ITERATIONS, "ftol": 0, "gtol": 0}
answer = scipy.optimize.minimize(misfit_and_gradient, np.zeros(SIZE), jac=True, method="L-BFGS-B", options=options).x
""",
    "migration": """
records = [*map(record, range(SHOTS))] if is_serial else treefold.persist(record, range(SHOTS))
image = over(records, lambda it: rays(it[0]).T @ it[1])
normal = lambda model: over(records, lambda it: rays(it[0]).T @ (rays(it[0]) @ model))
hessian = scipy.sparse.linalg.LinearOperator((SIZE, SIZE), normal, dtype=float)
answer, _ = scipy.sparse.linalg.cg(hessian, image, rtol=0, maxiter=ITERATIONS)
""",
}
ENDING = """
np.save("answer.npy", answer)
print("answer", hashlib.sha256(answer.tobytes()).hexdigest())
"""


class SubmittingBed:
    """A node on each host but 0, from which the commands are given."""

    def __init__(self, bed: Testbed, folder: Path) -> None:
        self.bed, self.folder, self.hosts = bed, folder, range(1, bed.hosts)
        self._seeds = ",".join(f"{bed.address(host)}:7420" for host in self.hosts)
        self._variables = {"TREEFOLD_KEY": secrets.token_hex(32), "TREEFOLD_CLUSTER": self._seeds}
        self._of_the_store: dict[str, str] = {}
        for host in self.hosts:
            self.start_node(host)
        wait_for_all = f"import treefold; treefold.Cluster({self._seeds!r}, min_nodes={len(self.hosts)}).close()"
        self._run([sys.executable, "-c", wait_for_all]).check_returncode()

    def _variables_on(self, host: int) -> dict[str, str]:
        return self._variables | {"XDG_STATE_HOME": str(self.folder / f"state{host}")}

    def start_node(self, host: int) -> None:
        command = [*TREEFOLD, "node", "--listen", f"{self.bed.address(host)}:7420", "--join", self._seeds]
        log = self.folder / f"node{host}.log"
        start_logged(self.bed, host, [*command, "--workers", "2", "--memory", "2GB"], log, self._variables_on(host))

    def start_s3(self, weed: str) -> str:
        host, data = self.bed.address(0), self.folder / "s3"
        data.mkdir()
        self._of_the_store = {"AWS_ENDPOINT_URL": f"http://{host}:8333", "AWS_ALLOW_HTTP": "true", "NO_PROXY": host}
        self._of_the_store |= {"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "not-a-secret"}
        server = [weed, "server", "-s3", f"-ip={host}", f"-dir={data}", "-volume.max=64", "-master.telemetry=false"]
        start_logged(self.bed, 0, [*server, "-master.volumeSizeLimitMB=64"], self.folder / "s3.log", self._of_the_store)
        while not self._run(["ss", "-Hltn", "sport = :8333"]).stdout:
            time.sleep(0.2)
        create = 'echo s3.bucket.create -name bucket | "$0" shell "$1"'
        self._run(["sh", "-c", create, weed, f"-master={host}:9333"]).check_returncode()
        return "s3://bucket/runs"

    def _run(self, argv: list[str]) -> subprocess.CompletedProcess[str]:
        variables = os.environ | self._variables_on(0) | self._of_the_store
        return subprocess.run(self.bed.command(0, argv), env=variables, cwd=self.folder, capture_output=True, text=True)

    def treefold(self, *words: str) -> str:
        if (done := self._run([*TREEFOLD, *words])).returncode:
            raise RuntimeError(f"treefold {words[0]}: {done.stderr}")
        return done.stdout

    def row(self, run: str) -> dict:
        return json.loads(self.treefold("status", "--run", run, "--json"))

    def log_once(self, run: str, has_come) -> str:
        while True:
            has_ended = self.row(run)["exit_status"] is not None
            if has_come(log := self.treefold("logs", run)):
                return log
            if has_ended:
                raise RuntimeError(f"the run has ended: {self.row(run)}\n{log}")

    @contextlib.contextmanager
    def without(self, host: int, fault: str):
        if fault in ("cut", "power"):
            self.bed.isolate(host)
        if fault in ("kill", "power"):
            self.bed.kill(host)
        if fault == "pause":
            self.bed.pause(host)
        yield
        self.bed.heal()
        self.bed.resume(host)
        if fault in ("kill", "power"):
            self.start_node(host)


def of_the_last_attempt(log: str) -> str:
    return re.split(r"treefold: attempt \d+ begins", log)[-1]


def survive(site: SubmittingBed, args: argparse.Namespace) -> None:
    draws = random.Random(args.seed)
    (site.folder / "script.py").write_text(PRELUDE + PROGRAMS[args.program] + ENDING)
    serial = [sys.executable, "script.py", str(args.iterations), "0"]
    expected = subprocess.check_output(serial, cwd=site.folder, text=True).splitlines()[-1]
    store = ["--store", site.start_s3(args.weed)] if args.weed else []
    run = site.treefold("submit", *store, "script.py", str(args.iterations), str(args.item_s)).strip()
    share = args.iterations // (len(args.faults) + 1)
    for turn, fault in enumerate(draws.sample(args.faults, len(args.faults))):
        calls = turn * share + draws.randint(1, max(share - 1, 1))
        site.log_once(run, lambda log: of_the_last_attempt(log).count("call\n") >= calls)  # noqa: B023
        time.sleep(draws.uniform(0, 4 * args.item_s))
        row = site.row(run)
        attempt, lost_at = row["attempt"] + 1, time.time()
        with site.without(int(row["host"].removeprefix("host")), fault):
            news = site.log_once(run, lambda log: "maps " in log.partition(f"attempt {attempt} begins")[2])  # noqa: B023
        news = news.partition(f"attempt {attempt} begins")[2]
        began_s, maps_s = (float(re.search(rf"{word} (\d\S+)", news)[1]) - lost_at for word in ("begins", "maps"))
        replayed = news.partition("maps ")[0].count("call\n")
        print(f"{fault:6} {row['host']}: begins after {began_s:.1f} s, maps after {maps_s:.1f} s, {replayed} replayed")
    site.treefold("wait", run)
    if (found := site.treefold("logs", run).splitlines()[-1]) != expected:
        sys.exit(f"WRONG: {found}, and serially {expected}")
    print(f"the serial bits, in attempt {site.row(run)['attempt']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--program", choices=PROGRAMS, default="inversion")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS)
    parser.add_argument("--iterations", type=int, default=20)
    parser.add_argument("--item-s", type=float, default=0.5)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--weed", metavar="PATH", help="SeaweedFS's program, to have S3 on host 0 as the store")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Testbed(args.nodes + 1) as bed:
        survive(SubmittingBed(bed, Path(folder)), args)


if __name__ == "__main__":
    main()
