"""Submitted runs under the soak's faults of nodes, which strike their drivers too.

    python -m soak.submitted --minutes 10 --seed 1

Every run must end with the reference's bits, free its saves, and never write after a later attempt has. The only other
end that is allowed is the stop after three attempts that saved nothing. Some right answer must follow a restart.
"""

import argparse
import hashlib
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from soak.faults import Nemesis
from soak.site import Site
from testbed import Testbed
from testbed.driver import start_logged

FAULTS = (
    *("killed", "many killed", "powered off", "restarted", "terminated", "terminated with its workers", "reset"),
    *("drained", "paused", "isolated", "only drivers reachable", "one-way loss", "worker killed", "flapping"),
    "temporary files removed",
)
AT_ONCE, MOST_CALM_S = 3, 300
FRUITLESS = "saved nothing new"
SCRIPT = """
import hashlib, logging, os, sys, time
import treefold

seed, calls, count = map(int, sys.argv[1:])
state = str(seed)

def leaf(item):
    time.sleep(0.1)
    return f"{state}:{item}"

for call in range(calls):
    state = treefold.map_reduce(leaf, lambda a, b: a + b, range(count))
    state = hashlib.sha256(state.encode()).hexdigest()
    with logging.FileHandler(f"turns-{seed}").stream as file:  # A restart takes these rows back.
        print(os.environ["TREEFOLD_ATTEMPT"].rpartition("/")[2], file=file)
print("answer", state)
"""


def expected(seed: int, calls: int, count: int) -> str:
    state = str(seed)
    for _ in range(calls):
        state = hashlib.sha256("".join(f"{state}:{item}" for item in range(count)).encode()).hexdigest()
    return state


def treefold(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, "-m", "treefold", *map(str, words)], capture_output=True, text=True)


def one_run(draws: random.Random) -> dict:
    spec = draws.getrandbits(48), draws.randint(3, 12), draws.randint(1, 40)
    while (submitted := treefold("submit", "script.py", *spec)).returncode:  # It has promised nothing yet.
        time.sleep(1)
    status = treefold("wait", run := submitted.stdout.strip()).returncode
    row, log = json.loads(treefold("status", "--run", run, "--json").stdout), treefold("logs", run).stdout
    turns = [*map(int, path.read_text().split())] if (path := Path(f"turns-{spec[0]}")).exists() else []
    wrong = {
        "its end": FRUITLESS not in row["reason"] and (status or f"answer {expected(*spec)}\n" not in log),
        "another answer": any(it != f"answer {expected(*spec)}" for it in log.splitlines() if it[:7] == "answer "),
        "saves are left": not status and row["saved_bytes"],
        "two drivers": turns != sorted(turns) or (not status and turns[-spec[1] :] != [row["attempt"]] * spec[1]),
    }
    return row | {"wrong": [name for name, is_so in wrong.items() if is_so]}


def be_a_client(seed: int, seconds: float) -> None:
    def keep_submitting(lane: int) -> None:
        draws = random.Random(f"{seed} {lane}")
        while time.monotonic() < stop_at:
            os.write(1, json.dumps(one_run(draws)).encode() + b"\n")

    stop_at = time.monotonic() + seconds
    with ThreadPoolExecutor(AT_ONCE) as pool:
        list(pool.map(keep_submitting, range(AT_ONCE)))


class SubmittingSite(Site):
    def start_client(self, host: int) -> None:
        call = f"import os, soak.submitted as it; os.chdir({str(self.folder)!r}); it.be_a_client"
        variables = self.nodes.env | {"TREEFOLD_CLUSTER": ",".join(map(self.nodes.address, self.nodes.hosts))}
        argv = [sys.executable, "-c", f"{call}({next(self._seeds)}, {self.seconds_left()})"]
        self.clients[host] = start_logged(self.bed, host, argv, self.folder / "runs.log", variables)


def soak(folder: Path, minutes: float, seed: int, nodes: int) -> bool:
    os.environ["XDG_STATE_HOME"] = str(folder / "state")
    (folder / "script.py").write_text(SCRIPT)
    with tempfile.TemporaryDirectory() as scratch, Testbed(1 + nodes, 1000) as bed:
        site = SubmittingSite(bed, 1, folder, seed, 10**9, scratch)
        site.start_clients(range(1), 60 * minutes)
        Nemesis(site, seed, FAULTS).run()
        site.restart_dead_nodes()
        if site.clients[0].wait(MOST_CALM_S):
            sys.exit((folder / "runs.log").read_text())
    rows = [*map(json.loads, (folder / "runs.log").read_text().splitlines())]
    restarted = [row for row in rows if row["state"] == "finished" and row["attempt"] > 1]
    print(f"{len(rows)} runs: {dict(Counter(row['state'] for row in rows))}. {len(restarted)} finished after a restart")
    for row in (broken := [row for row in rows if row["wrong"]]):
        print("BROKEN", row)
    return bool(restarted) and not broken


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--minutes", type=float, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--nodes", type=int, default=4)
    options = parser.parse_args()
    print(f"Records and logs are in {(out := Path(tempfile.mkdtemp(prefix='soak-')))}", flush=True)
    print("PASSED" if (has_passed := soak(out, **vars(options))) else "FAILED")
    sys.exit(not has_passed)
