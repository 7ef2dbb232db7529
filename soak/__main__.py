"""Runs a soak on the test bed, and checks its record."""

import argparse
import contextlib
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from soak.check import check
from soak.faults import KINDS, Nemesis
from soak.history import AFTERMATH_S
from soak.promises import FREED_S
from soak.site import Site
from testbed import Testbed

METERED_SHARE = 0.15
COUNTERS_S = 0.1


def soak(
    folder: Path,
    minutes: float,
    seed: int,
    nodes: int,
    drivers: int,
    mbit: int,
    memory: float = 1,
    rack_size: int = 0,
    only: Sequence[str] = (),
) -> None:
    with contextlib.ExitStack() as stack:
        scratch, pool = stack.enter_context(tempfile.TemporaryDirectory()), stack.enter_context(ThreadPoolExecutor(1))
        bed = stack.enter_context(Testbed(drivers + nodes, mbit, rack_size, uplink_mbit=2 * mbit))
        site = Site(bed, drivers, folder, seed, round(memory * 10**9), scratch)
        stack.enter_context(site.recording_memory())
        nemesis = Nemesis(site, seed, only)
        site.start_clients(range(drivers), 60 * minutes * (1 - METERED_SHARE))
        nemesis.run()
        site.wait_for_clients()
        time.sleep(AFTERMATH_S)

        # One job at a time, so that the kernel's counters can be put down to it.
        site.record_counters()
        site.start_clients(range(1), 60 * minutes * METERED_SHARE, "--metered")
        running = pool.submit(lambda: (nemesis.run(), site.wait_for_clients()))
        while wait([running], timeout=COUNTERS_S).not_done:
            site.record_counters()
        running.result()

        time.sleep(FREED_S)
        site.restart_dead_nodes()
        site.record_idle_nodes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m soak", description=__doc__)
    parser.add_argument("--minutes", type=float, required=True)
    parser.add_argument("--seed", type=int, required=True, help="fixes the jobs and the faults, but not their timing")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--drivers", type=int, default=6, help="from three on, each gets a share of the nodes")
    parser.add_argument("--mbit", type=int, default=400, help="slower links put more faults into transfers")
    parser.add_argument("--memory", type=float, default=1, metavar="GB", help="of each node but the small ones")
    parser.add_argument("--rack-size", type=int, default=3, help="hosts that share an uplink; 0 for no racks")
    parser.add_argument("--only", nargs="+", default=(), choices=KINDS, metavar="FAULT", help=f"of: {', '.join(KINDS)}")
    parser.add_argument("--out", type=Path, metavar="FOLDER", help="a new folder for the records and logs")
    options = parser.parse_args()
    if options.nodes < 2 or options.drivers < 1:
        parser.error("a soak needs at least two nodes and one driver")
    if options.out and options.out.exists():
        parser.error(f"{options.out} exists")
    out = options.out or Path(tempfile.mkdtemp(prefix="soak-"))
    out.mkdir(parents=True, exist_ok=True)
    print(f"Records and logs are in {out}", flush=True)
    soak(out.resolve(), **{name: value for name, value in vars(options).items() if name != "out"})
    sys.exit(not check(sorted(out.glob("*.jsonl"))))
