import asyncio
import dataclasses
import operator
import subprocess
import sys
import threading
import traceback

import pytest

from treefold import RemoteError, serial_map_reduce
from treefold._shipping.pack.exceptions import capture, rebuild
from treefold._shipping.pack.identity import Originals


class TwoArguments(Exception):
    def __init__(self, shot, reason):
        super().__init__(f"shot {shot}: {reason}")
        self.shot = shot


class HoldsALock(Exception):
    def __init__(self):
        super().__init__("locked")
        self.lock, self.code = threading.Lock(), 7


class Unprintable(Exception):
    def __str__(self):
        raise RuntimeError

    def __reduce__(self):
        raise SystemExit


class FailsToLoad(Exception):
    def __reduce__(self):
        return int, ("not a number",)


@dataclasses.dataclass(frozen=True)
class Frozen(Exception):
    shot: int


def explode(error):
    raise error


def round_trip(error):
    try:
        explode(error)
    except BaseException as caught:
        data = capture(caught, Originals())
    assert len(data) < 256_000
    return rebuild(data, "host:1", Originals())


def printed(error):
    return "".join(traceback.format_exception(error))


@pytest.mark.parametrize(
    "error",
    [
        KeyError("shot"),
        FileNotFoundError(2, "No such file", "a.sgy"),
        UnicodeDecodeError("utf-8", b"\xff", 0, 1, "bad"),
        subprocess.CalledProcessError(3, ["ls"]),
        ExceptionGroup("several", [ValueError(1)]),
        ValueError("\udcff"),
        TwoArguments(3, "dead trace"),
        HoldsALock(),
        FailsToLoad("text"),
        Frozen(3),
    ],
    ids=lambda error: type(error).__name__,
)
def test_an_exception_keeps_its_type_message_and_traceback(error):
    rebuilt = round_trip(error)
    assert (type(rebuilt), str(rebuilt)) == (type(error), str(error))
    assert "in explode" in printed(rebuilt)
    assert "on node host:1" in printed(rebuilt)


def test_attributes_and_causes_travel():
    error = TwoArguments(3, "dead trace")
    error.__cause__ = OSError("disk")
    rebuilt = round_trip(error)
    assert (rebuilt.shot, str(rebuilt.__cause__), round_trip(HoldsALock()).code) == (3, "disk", 7)


def test_a_huge_exception_is_cut_short():
    rebuilt = round_trip(ValueError("é" * 10**7))
    assert type(rebuilt) is ValueError
    assert "[...]" in str(rebuilt)


@pytest.mark.parametrize(
    "error", [SystemExit(0), KeyboardInterrupt(), StopIteration(), asyncio.CancelledError(), Unprintable()], ids=type
)
def test_what_would_pass_for_a_normal_end_or_cannot_be_rebuilt_is_a_remote_error(error):
    rebuilt = round_trip(error)
    assert type(rebuilt) is RemoteError
    assert str(rebuilt).startswith(type(error).__name__)


@pytest.mark.parametrize("failing", [0, 37, 200])
def test_the_item_is_named(cluster, failing):
    with pytest.raises(ZeroDivisionError, match=f"Raised by fn on item {failing}, on node "):
        cluster.map_reduce(lambda i: 1 / (i - failing), operator.add, range(256))


def test_the_traceback_shows_the_users_line(cluster):
    with pytest.raises(KeyError) as caught:
        cluster.map_reduce(lambda i: {}["this very line"], max, range(2))
    assert "this very line" in traceback.extract_tb(caught.tb)[-1].line


def test_serial_names_the_item_and_the_merge():
    with pytest.raises(ZeroDivisionError, match=r"fn on item 200\."):
        serial_map_reduce(lambda i: 1 / (i - 200), operator.add, range(256))
    with pytest.raises(ZeroDivisionError, match=r"items \[200, 201\) and \[201, 202\)"):
        serial_map_reduce(int, lambda a, b: 0 // (a - 200), range(256))
    with pytest.raises(TypeError, match=r"items \[4, 6\) and \[6, 7\)"):
        serial_map_reduce(lambda i: i if i < 6 else None, operator.add, range(7))
    with pytest.raises(StopIteration):
        serial_map_reduce(lambda i: i if i < 100 else next(iter(())), operator.add, range(256))


def test_exit_recursion_and_local_exception_classes_leave_the_cluster_usable(cluster):
    class Local(Exception):
        pass

    def recurse(i):
        return recurse(i)

    for fn, expected in [(sys.exit, RemoteError), (recurse, RecursionError), (lambda i: explode(Local()), Local)]:
        with pytest.raises(expected):
            cluster.map_reduce(fn, operator.add, range(4))
    assert cluster.map_reduce(int, operator.add, range(4)) == 6
