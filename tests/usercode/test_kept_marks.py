"""A library's many small objects are compared by identity, which must let no write through."""

import operator
import sys
import uuid
from argparse import Action, Namespace

import numpy as np
import pytest

from treefold import ImpureFunction
from treefold._guards.checks.kept_marks import KeptMarks

WRITES = [
    "last.gain = 2.0",
    "last.other = vars(last).pop('poles')",
    "last.poles.insert(0, last.zeros.pop())",
    "last.data[-1] = 1",
    "last.data.shape = 2, 2",
    "last.__class__ = Action",
    "survey.stations.reverse()",
]


def new_survey(**more):
    stations = [Namespace(gain=n / 2, data=np.zeros(4), zeros=[1j], poles=[2j]) for n in range(400)]
    return Namespace(stations=stations, **more)


@pytest.mark.parametrize("write", WRITES)
def test_a_write_after_many_looks_is_refused(one_worker, write):
    survey, kinds = new_survey(), {"Action": Action}

    def fn(item):
        if item == 60:
            exec(write, kinds | {"survey": survey, "last": survey.stations[-1]})
        return survey.stations[item].gain

    assert one_worker.map_reduce(fn, operator.add, range(60)) == 885
    with pytest.raises(ImpureFunction, match="changes `survey`"):
        one_worker.map_reduce(fn, operator.add, range(64))


@pytest.mark.parametrize(("more", "taken"), [(None, 2), (bytearray(1), 4), (uuid.UUID(int=1), 4)])
def test_a_mark_is_kept_only_while_all_is_in_sight_and_unchanged(more, taken):
    survey, kept, marks = new_survey(more=more), KeptMarks(len), []
    for look in range(4):
        survey.is_late = look > 1
        kept.recall((), not look, survey, lambda: marks.append(None))
    assert len(marks) == taken


def test_a_write_to_a_coefficient_of_a_response_is_refused(one_worker):
    stream = pytest.importorskip("obspy").read()
    kept, marks = KeptMarks(len), []
    for look in range(2):
        kept.recall((), not look, stream, lambda: marks.append(None))
    assert len(marks) == 1
    time = stream[0].stats.starttime
    object.__setattr__(time, "__class__", type("Later", (type(time),), {"__slots__": ()}))
    kept.recall((), False, stream, lambda: marks.append(None))
    assert len(marks) == 2
    stream = sys.modules["obspy"].read()

    def fn(item):
        stream[2].stats.response.response_stages[-1].coefficients[0].upper_uncertainty = item
        return item

    with pytest.raises(ImpureFunction, match="changes `stream`"):
        one_worker.map_reduce(fn, operator.add, range(4))
