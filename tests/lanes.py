"""CI's lanes: which tests each has, and on which cores. It needs only the standard library.

python3 tests/lanes.py              prints each step's name, its cores, and the steps that it follows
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
    tests_per_core: float
    files: str
    """How their paths begin, under tests/."""

    def lists(self, path):
        return os.path.relpath(path, HERE).startswith(tuple(self.files.split()))


LANES = {
    # Debian 12's own Python has an older asyncio.
    "oldest": Lane(
        1,
        """
        launch/ nodes/test_connections nodes/test_forwarded_addresses nodes/test_gateway nodes/test_head
        nodes/test_late_cancels nodes/test_leaving nodes/test_membership nodes/test_node_process
        """,
    ),
    # What depends on the interpreter runs again on the newest: syntax, bytecode, pickling, imports and refcounts.
    "newest": Lane(
        1,
        """
        answers/test_captured_state answers/test_classes_by_value answers/test_copyreg answers/test_drawing
        answers/test_late_imports answers/test_modules_classes answers/test_newer_syntax answers/test_state_of_classes
        answers/test_users_modules answers/test_what_travels answers/test_writes_are_refused
        usercode/test_exceptions_that_travel usercode/test_fold usercode/test_last_use usercode/test_modules
        usercode/test_purity sharing/test_own_pythons
        """,
    ),
    # Its first fault meets cold workers, and a job has to end within it.
    "soak": Lane(0.1, "test_soak"),
    # These need processor time when they ask for it.
    "quiet": Lane(0.43, "memory/ faults/test_no_false_suspicion"),
    # These mostly wait, but a node that is silent for 1.5 s is suspected.
    "engine": Lane(0.7, "faults/ nodes/ sharing/ wire/ test_costs test_testbed"),
    "launch": Lane(1, "launch/"),
    "rest": Lane(0.75, ""),
}
_FAULTS = "soak quiet engine launch"
STEPS = {
    "wheel": (0, 32, ""),
    "libraries": (0, 32, "wheel"),
    "soak": (0, 32, "libraries"),
    "quiet": (0, 7, "soak"),
    "engine": (10, 32, "soak"),
    "oldest": (0, 10, "quiet"),
    "launch": (0, 10, "oldest"),
    "lint": (0, 32, _FAULTS),
    "newest": (0, 4, _FAULTS),
    "rest": (0, 32, _FAULTS),
}
"""Where each step's cores begin and end, in 32nds of the machine, and the steps that it follows.

Tests of faults go first, share no core, and keep under half the machine busy, since a virtual one's host may take
the rest. The others keep many tracers busy, which slows all cores through a lock of the kernel.
"""


def is_in_lane(path, name, is_full):
    if name == "newest":
        return LANES[name].lists(path) or (is_full and path.parent.name in ("answers", "usercode"))
    if name == "oldest":
        return LANES[name].lists(path)
    return name == next((each for each in _FAULTS.split() if LANES[each].lists(path)), "rest")


def plan(cores):
    """Each step, its cores, and the steps that it follows. On a small machine they take turns on all the cores."""
    for index, (name, (start, end, earlier)) in enumerate(STEPS.items()):
        if len(cores) >= FEWEST_CORES_FOR_ALL_AT_ONCE:
            yield name, cores[round(len(cores) * start / 32) : round(len(cores) * end / 32)], earlier.split()
        else:
            yield name, cores, [*STEPS][:index]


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
    for name, cores, earlier in plan(sorted(os.sched_getaffinity(0))):
        print(name, ",".join(map(str, cores)), *earlier)
