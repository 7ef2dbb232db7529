"""A busy machine can keep a node silent for 1.5 s, which would turn any test into a test of faults."""

import contextlib
import functools
import re

import pytest

from treefold._engine.wire.lag import PRETENDED_LAG

FOLDERS = {"answers", "checkpoints", "memory", "report", "sharing", "storage", "usercode"}
ALWAYS_PATIENT = {*FOLDERS, "launch", "nodes", "values"}
"""A death shows without any silence. The few tests there that are about silence use the fixture `usual_patience`."""
PATIENT_FILES = {
    "test_contract.py",
    "test_costs.py",
    "test_demo.py",
    "test_docs.py",
    "test_large_jobs.py",
    "test_wire_bytes.py",
}
INJECTS_FAULTS = re.compile(r"SIGSTOP|SIGKILL|(kill|killpg|suspend|terminate)\(|\.pids\b|[Tt]estbed|LocalNodes|Altered")
LONGEST_S = 900


@contextlib.contextmanager
def long_patience():
    """The clusters, nodes and scripts that start in here excuse a silence of 15 s or more."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(PRETENDED_LAG, "0.3")
        yield


def is_free_of_faults(test_file):
    return test_file.parent.name in FOLDERS and not INJECTS_FAULTS.search(test_file.read_text())


def is_patient(test_file):
    return test_file.parent.name in ALWAYS_PATIENT or test_file.name in PATIENT_FILES


@functools.cache
def may_take_long(test_file):
    """Its time limit only ends a hang. The simulator has its own limits, on its own clock."""
    return is_free_of_faults(test_file) or test_file.parent.name == "core" or test_file.name == "test_benchmarks.py"
