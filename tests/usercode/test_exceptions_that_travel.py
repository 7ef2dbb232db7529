"""An exception comes back with its type, message and fields, or as a `RemoteError` that has the message."""

import dataclasses
import json
import traceback

import numpy as np
import pytest

import treefold
from treefold._python.company import as_company
from treefold._python.frames import without_our_frames


class DeckError(SyntaxError):
    def __init__(self, line):
        super().__init__("unknown keyword", ("survey.deck", line, 1, "VELOCTY 1500"))


class Missing(ImportError):
    def __init__(self, name):
        super().__init__(f"{name} is missing", name=name)


@dataclasses.dataclass(slots=True)
class Slotted(Exception):
    shot: int

    def __str__(self):
        return f"shot {self.shot}"


class Forgetful(Exception):
    def __init__(self, shot=0):
        super().__init__()
        self.shot = shot

    def __str__(self):
        return f"shot {self.shot}"

    def __reduce__(self):
        return Forgetful, ()


def throw(error):
    raise error


def with_much(error):
    error.trace = np.ones(100_000)
    return error


MISTAKES = {
    "axis": (lambda: np.ones(3).sum(axis=1), "axis"),
    "syntax": (lambda: throw(DeckError(7)), "lineno"),
    "import": (lambda: throw(Missing("segyio")), "name"),
    "slots": (lambda: throw(Slotted(4)), "shot"),
    "its own pickling": (lambda: throw(Forgetful(4)), "shot"),
    "short text": (lambda: b"a\xff".decode(), "start"),
    "large, with an errno": (lambda: throw(with_much(FileNotFoundError(2, "no such file", "a.segy"))), "errno"),
    "large, with a position": (lambda: json.loads(" " * 100_000 + "}"), "pos"),
    "group": (lambda: throw(ExceptionGroup("two", [KeyError(1), DeckError(2)])), "message"),
    "attribute": (lambda: (each for each in ()).gain, "name"),
}


@pytest.mark.parametrize(("mistake", "field"), MISTAKES.values(), ids=MISTAKES)
def test_it_has_its_type_message_and_fields(cluster, mistake, field):
    with pytest.raises(Exception) as here:
        mistake()
    with pytest.raises(here.type) as there:
        cluster.map_reduce(lambda _: mistake(), max, range(1))
    assert (str(there.value), getattr(there.value, field)) == (str(here.value), getattr(here.value, field))


def test_one_whose_message_cannot_be_rebuilt_is_a_remote_error(cluster):
    with pytest.raises(treefold.RemoteError, match=r"UnicodeDecodeError: .* 0xff in position 100000"):
        cluster.map_reduce(lambda _: (b"a" * 100_000 + b"\xff").decode(), max, range(1))


def test_a_compiled_exception_that_needs_arguments_has_its_type(cluster):
    pydantic = pytest.importorskip("pydantic")
    with pytest.raises(pydantic.ValidationError) as there:
        cluster.map_reduce(lambda text: pydantic.TypeAdapter(int).validate_python(text), max, ["1", "x"])
    assert ([each["input"] for each in there.value.errors()], there.value.item_index) == (["x"], 1)


def test_a_traceback_that_another_thread_may_be_printing_keeps_its_entries():
    """Python walks them with no reference of its own, so it would crash on one that was freed."""
    with pytest.raises(ZeroDivisionError) as caught:
        as_company(lambda: 1 / 0)()
    printed = caught.value.__traceback__
    before = [*traceback.walk_tb(printed)]
    assert [*traceback.walk_tb(without_our_frames(caught.value).__traceback__)] == [before[0], before[2]]
    assert [*traceback.walk_tb(printed)] == before
