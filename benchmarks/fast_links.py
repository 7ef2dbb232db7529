"""The main job on six kinds of link and cluster, beside MPI's variants, a bare relay, Dask or Ray. Systems take turns.

Case F is a whole inversion: a new cluster, no warm-up, and a model whose every cell is new in each call. The limit is
the ideal math time, and one link's time for the result and for the model, compressed as far as its kind allows.
Other options are those of `benchmarks.main_job`, and override the case's.
"""

import argparse
import statistics
from collections import defaultdict

from benchmarks import main_job
from benchmarks.figures import floor_seconds, positive, spread
from benchmarks.job import MB
from benchmarks.measure import Row
from benchmarks.models import SHRINKS
from benchmarks.systems import on_mpi, require_installed

CASES = {
    "A": "--layout 8x2 --mbit 10000 --model-mb 20 --result-mb 20 --items 16 --seconds 0.05",
    "B": "--layout 8x2 --mbit 10000 --model-mb 200 --result-mb 200 --items 16 --seconds 0.3",
    "C": "--layout 3x4 --mbit 25000 --model-mb 2000 --result-mb 400 --items 12 --seconds 1",
    "D": "--layout 32x1",
    "E": "--user-op",
    "F": "--layout 4x2 --mbit 10000 --model-mb 2000 --result-mb 400 --items 16 --seconds 1 --runs 4 --cold",
}
SYSTEMS = ["treefold", "bare", *(f"mpi:{variant}" for variant in on_mpi.VARIANTS if variant.startswith("leaders"))]


def totals(rows: list[Row], job: argparse.Namespace) -> dict[str, float]:
    """Of one cluster's calls. Making the models and checking the answers are left out."""
    calls, overhead = (sum(row[key] for row in rows) for key in ("wall_s", "overhead_s"))
    wire = floor_seconds(job.model_mb * MB // SHRINKS[job.kind], job.result_mb * MB, job.mbit)
    start_up, limit = rows[0]["start_up_s"], calls - overhead + len(rows) * wire
    return {"start-up": start_up, "calls": calls, "both": start_up + calls, "limit": limit}


def main() -> None:
    cases = "; ".join(f"{name}: {options}" for name, options in CASES.items())
    parser = argparse.ArgumentParser(prog="python -m benchmarks.fast_links", description=__doc__, epilog=cases)
    parser.add_argument("case", choices=CASES)
    parser.add_argument(
        "--systems", nargs="+", choices=["treefold", *main_job.PEER_NAMES], metavar="SYSTEM", default=SYSTEMS
    )
    parser.add_argument("--turns", type=positive, default=3, help="new clusters for each system (3)")
    args, others = parser.parse_known_args()
    require_installed(args.systems)
    job = main_job.parse_arguments([*CASES[args.case].split(), *others])
    overheads, turns = defaultdict(list), defaultdict(list)
    for system in args.systems * args.turns:
        rows = main_job.run_treefold(job) if system == "treefold" else main_job.run_peer(system, job)[1]
        overheads[system] += [row["overhead_s"] for row in rows]
        turns[system].append(totals(rows, job))
    best = min(map(statistics.median, overheads.values()))
    for system, seconds in overheads.items():
        print(f"{system}: overhead {spread(seconds, 3)} s, {statistics.median(seconds) / best:.2f} times the least")
        print("    seconds:", "; ".join(f"{key} {spread(t[key] for t in turns[system])}" for key in turns[system][0]))


if __name__ == "__main__":
    main()
