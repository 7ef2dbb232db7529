"""The main job on five kinds of link and cluster, beside MPI's variants and a bare relay. The systems take turns.

Other options are those of `benchmarks.main_job`, and override the case's.
"""

import argparse
import statistics
from collections import defaultdict

from benchmarks import main_job
from benchmarks.figures import positive, spread
from benchmarks.systems import on_mpi, require_installed

CASES = {
    "A": "--layout 8x2 --mbit 10000 --model-mb 20 --result-mb 20 --items 16 --seconds 0.05",
    "B": "--layout 8x2 --mbit 10000 --model-mb 200 --result-mb 200 --items 16 --seconds 0.3",
    "C": "--layout 3x4 --mbit 25000 --model-mb 2000 --result-mb 400 --items 12 --seconds 1",
    "D": "--layout 32x1",
    "E": "--user-op",
}
SYSTEMS = ["treefold", "bare", *(f"mpi:{variant}" for variant in on_mpi.VARIANTS if variant.startswith("leaders"))]


def main() -> None:
    cases = "; ".join(f"{name}: {options}" for name, options in CASES.items())
    parser = argparse.ArgumentParser(prog="python -m benchmarks.fast_links", description=__doc__, epilog=cases)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--turns", type=positive, default=3, help="new clusters for each system (3)")
    args, others = parser.parse_known_args()
    require_installed(args.systems)
    job = main_job.parse_arguments([*CASES[args.case].split(), *others])
    overheads = defaultdict(list)
    for system in args.systems * args.turns:
        rows = main_job.run_treefold(job) if system == "treefold" else main_job.run_peer(system, job)[1]
        overheads[system] += [row["overhead_s"] for row in rows]
    best = min(map(statistics.median, overheads.values()))
    for system, seconds in overheads.items():
        print(f"{system}: overhead {spread(seconds, 3)} s, {statistics.median(seconds) / best:.2f} times the least")


if __name__ == "__main__":
    main()
