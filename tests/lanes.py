"""CI's lanes: which tests each has, and on which cores. It needs only the standard library.

python3 tests/lanes.py              prints each lane's name and cores
python3 tests/lanes.py RECORDS...   fails if a test was skipped in every environment
"""

import itertools
import os
import re
import sys
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).parent
FEWEST_CORES_FOR_ALL_AT_ONCE = 24


class Lane(NamedTuple):
    share_of_cores: int
    tests_per_core: float
    files: str
    """How their paths begin, under tests/."""

    def lists(self, path):
        return os.path.relpath(path, HERE).startswith(tuple(self.files.split()))


LANES = {
    # What depends on the interpreter runs again on the newest: syntax, bytecode, pickling, imports and refcounts.
    "newest": Lane(
        3,
        1,
        """
        answers/test_captured_state answers/test_classes_by_value answers/test_copyreg answers/test_drawing
        answers/test_late_imports answers/test_modules_classes answers/test_newer_syntax answers/test_state_of_classes
        answers/test_users_modules answers/test_what_travels answers/test_writes_are_refused
        usercode/test_exceptions_that_travel usercode/test_fold usercode/test_last_use usercode/test_modules
        usercode/test_purity sharing/test_own_pythons
        """,
    ),
    # Debian 12's own Python has an older asyncio. This lane follows "newest", on its cores.
    "oldest": Lane(
        0,
        1.34,
        """
        launch/ nodes/test_connections nodes/test_forwarded_addresses nodes/test_gateway nodes/test_head
        nodes/test_late_cancels nodes/test_leaving nodes/test_membership nodes/test_node_process
        """,
    ),
    # These need processor time when they ask for it.
    "quiet": Lane(6, 0.34, "memory/ faults/test_no_false_suspicion test_soak"),
    # These mostly wait, but a node that is silent for 1.5 s is suspected.
    "engine": Lane(9, 1.34, "faults/ launch/ nodes/ sharing/ wire/ test_costs test_testbed"),
    "rest": Lane(14, 1.15, ""),
}


def is_in_lane(path, name, is_full):
    if name == "newest":
        return LANES[name].lists(path) or (is_full and path.parent.name in ("answers", "usercode"))
    if name == "oldest":
        return LANES[name].lists(path)
    return name == next((each for each in ("quiet", "engine") if LANES[each].lists(path)), "rest")


def divide(cores):
    """Each lane's cores. On a small machine each gets all, and they take turns."""
    lanes = {name: lane for name, lane in LANES.items() if lane.share_of_cores}
    if len(cores) < FEWEST_CORES_FOR_ALL_AT_ONCE:
        return dict.fromkeys(lanes, cores)
    shares = [0, *itertools.accumulate(lane.share_of_cores for lane in lanes.values())]
    bounds = itertools.pairwise(round(len(cores) * share / shares[-1]) for share in shares)
    return {name: cores[start:end] for name, (start, end) in zip(lanes, bounds, strict=True)}


def longest_first(tests, seconds, processes):
    """xdist gives each process an equal run of consecutive tests, so each run begins with some of the long ones."""
    long = sorted((test for test in tests if test.nodeid in seconds), key=lambda test: -seconds[test.nodeid])
    others, ordered = (test for test in tests if test.nodeid not in seconds), []
    for process in range(processes):
        size, first = (len(tests) - len(ordered)) // (processes - process), long[process::processes]
        ordered += [*first, *itertools.islice(others, max(size - len(first), 0))]
    return ordered


class Result(NamedTuple):
    """A line of a record, with tabs between the fields."""

    seconds: str
    test: str
    why_skipped: str = ""


def read(*records):
    return [Result(*line.split("\t")) for record in records for line in Path(record).read_text().splitlines()]


def never_run(results):
    ran = {result.test for result in results if not result.why_skipped}
    ran |= {result.test.partition("::")[0] for result in results if "::" in result.test}  # A whole file can be skipped.
    return {result.test: result.why_skipped for result in results if result.test not in ran}


def unexcused(skipped):
    excuses = [line for line in (HERE / "may_skip.txt").read_text().splitlines() if re.match("[^#]", line)]
    return {test: why for test, why in skipped.items() if not any(excuse in why for excuse in excuses)}


if __name__ == "__main__":
    if records := sys.argv[1:]:
        skipped = never_run(read(*records))
        for why, same in itertools.groupby(sorted(skipped.values())):
            print(f"{len([*same])} ran nowhere: {why}")
        sys.exit("\n".join(f"FAILED {test} must run somewhere: {why}" for test, why in unexcused(skipped).items()) or 0)
    for name, cores in divide(sorted(os.sched_getaffinity(0))).items():
        print(name, ",".join(map(str, cores)))
