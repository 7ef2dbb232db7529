"""A 3-D Devito migration with several ranks a shot, beside the same program under mpiexec with comm.Split by hand."""

import argparse
import math
import os
import re
import statistics
import subprocess
import sys
from pathlib import Path

from treefold._libraries.mpi import UNBOUND, find_mpiexec

EXAMPLE = Path(__file__).parent.parent / "examples" / "rtm_ranks.py"


def calls_of(command: list[str]) -> list[tuple[float, float]]:
    """The seconds of each, and the norm of its image."""
    said = subprocess.run(command, env=UNBOUND | os.environ, check=True, text=True, stdout=subprocess.PIPE).stdout
    return [(float(seconds), float(norm)) for seconds, norm in re.findall(r"^(\S+) s, .* norm (\S+)$", said, re.M)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to examples/rtm_ranks.py.")
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--calls", type=int, default=3, help="in each run; the first compiles, and is left out")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, help="by default, all")
    options, others = parser.parse_known_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    processes = max(len(os.sched_getaffinity(0)) // options.ranks, 1) * options.ranks
    program = [sys.executable, str(EXAMPLE), "--ranks", str(options.ranks), "--calls", str(options.calls), *others]
    for _ in range(options.repeats):
        theirs, ours = calls_of([find_mpiexec(), "-n", str(processes), *program, "--by-hand"]), calls_of(program)
        if not all(math.isclose(norm, theirs[0][1], rel_tol=1e-4) for _, norm in ours):
            sys.exit(f"the images differ: {ours} and {theirs}")
        hand_s, our_s = (statistics.median(seconds for seconds, _ in each[1:]) for each in (theirs, ours))
        print(f"by hand {hand_s:.2f} s, treefold {our_s:.2f} s, ratio {our_s / hand_s:.3f}", flush=True)


if __name__ == "__main__":
    main()
