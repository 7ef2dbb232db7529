"""A submitted run outlives its driver's machine. `benchmarks.submitted` has every fault, at seeded moments."""

import operator

import pytest

from benchmarks.submitted import SubmittingBed
from tests.launch.sites import wait_until
from tests.launch.users import is_running
from treefold import serial_map_reduce

SCRIPT = """
import operator, os, pathlib, socket, time
import treefold

attempt = os.environ["TREEFOLD_ATTEMPT"].rpartition("/")[2]
first = treefold.map_reduce(lambda i: 1 / (i + 1), operator.add, range(8))
resumed = treefold.last_report().items_resumed
pathlib.Path(f"draft{attempt}").write_text(f"{os.getpid()} {socket.gethostname()} {resumed}")
os.rename(f"draft{attempt}", f"driver{attempt}")
while not os.path.isdir("go"):
    time.sleep(0.01)
with open("answers", "a") as file:
    print(attempt, treefold.map_reduce(lambda i: first / (i + 1), operator.add, range(8)).hex(), file=file)
"""


@pytest.mark.timeout(600)
def test_a_paused_driver_is_replaced_and_does_nothing_when_it_wakes(testbed, tmp_path):
    def driver(attempt):
        wait_until((file := tmp_path / f"driver{attempt}").exists)
        return file.read_text().split()

    site = SubmittingBed(testbed(3), tmp_path)
    (tmp_path / "script.py").write_text(SCRIPT)
    run = site.treefold("submit", "script.py").strip()
    pid, host, _ = driver(1)
    with site.without(int(host.removeprefix("host")), "pause"):
        _, successors_host, resumed = driver(2)
        (tmp_path / "go").mkdir()
        site.treefold("wait", run)
    wait_until(lambda: not is_running(int(pid)))
    first = serial_map_reduce(lambda i: 1 / (i + 1), operator.add, range(8))
    expected = serial_map_reduce(lambda i: first / (i + 1), operator.add, range(8))
    assert (successors_host != host, resumed) == (True, "8")
    assert (tmp_path / "answers").read_text() == f"2 {expected.hex()}\n"
