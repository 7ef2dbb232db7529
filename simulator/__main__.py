"""`python -m simulator --seeds 1000` tries many seeds; `python -m simulator --seed 7 --trace` replays one."""

import argparse
import gc
import multiprocessing
import pprint
import sys
import time

from tqdm import tqdm

from .seeds import mixed, try_seed, worlds_of


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m simulator", description=__doc__)
    which = parser.add_mutually_exclusive_group(required=True)
    which.add_argument("--seed", type=int, help="replay this seed")
    which.add_argument("--seeds", type=int, help="try this many seeds")
    parser.add_argument("--first", type=int, default=0, help="the first of the seeds")
    parser.add_argument("--mixed", action="store_true", help="take the seeds from all their ranges in turn")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--trace", action="store_true", help="with --seed: print the scenario and every message")
    options = parser.parse_args()
    if options.seed is not None:
        for world in worlds_of(options.seed, tracing=options.trace):
            if options.trace:
                pprint.pp(world.scenario, width=200)
            world.play()
        print(f"seed {options.seed} keeps every promise")
        return 0
    began, failures = time.monotonic(), 0
    numbers = range(options.first, options.first + options.seeds)
    with multiprocessing.Pool(options.processes, gc.set_threshold, (100_000, 5, 5)) as pool:
        outcomes = pool.imap_unordered(try_seed, map(mixed, numbers) if options.mixed else numbers, 4)
        for failure in tqdm(outcomes, total=options.seeds, mininterval=10, delay=10, unit="seed"):
            if failure:
                failures += 1
                print(failure, flush=True)
    print(f"{failures} of {options.seeds} seeds failed, in {time.monotonic() - began:.0f} s")
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
