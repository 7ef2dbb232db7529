"""A node that is about to stage a chunk of `out=` is killed, paused or cut off, and may come back much later."""

import operator
import os
import sys

import numpy as np
import pytest

import treefold
from testbed.cluster import BedCluster
from tests.answers.test_imap import wait_until

zarr = pytest.importorskip("zarr")

SHOTS, ROWS, WIDTH = 12, 14, 300_000  # a row is a chunk, and a box
HOLD_A_WRITER = """
import os, sys, time

def hold(event, arguments, files=[], folder=os.path.dirname(__file__)):
    if event == "open" and "/.treefold-" in str(arguments[0]) and files.append(None) is None and len(files) == 4:
        try:
            os.symlink(str(os.getpid()), f"{folder}/held")
        except FileExistsError:
            return
        while not os.path.exists(f"{folder}/go"):
            time.sleep(0.02)
        try:
            os.close(os.open(arguments[0], os.O_WRONLY | os.O_CREAT))
        except OSError as error:
            os.symlink(type(error).__name__, f"{folder}/woke")
        else:
            os.symlink("it wrote", f"{folder}/woke")

if os.uname().nodename != "host0":  # The driver stages for a node that is late.
    sys.addaudithook(hold)
"""
"""The first node to reach its fourth file waits there, after every check. With three lanes it has finished a box."""


def store(cluster, folder, least):
    def migrate(shot):
        """Each attempt gives another number, in a column of its own that crosses three chunks."""
        patch = np.full((3, 1000), least + np.random.default_rng().random(), np.float32)
        return treefold.Window(patch, (shot, 1000 * shot), (ROWS, WIDTH))

    cluster.map_reduce(migrate, operator.add, range(SHOTS), out=zarr.open_array(folder))


def check_one_attempt_of_each_item(folder, least):
    image = zarr.open_array(folder)[...]
    assert np.count_nonzero(image) == SHOTS * 3 * 1000
    for shot in range(SHOTS):
        (number,) = np.unique(image[shot : shot + 3, 1000 * shot : 1000 * (shot + 1)])
        assert least <= number <= least + 1
    assert sorted(os.listdir(folder)) == ["c", "zarr.json"] and not zarr.open_array(folder).attrs
    return image


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
def test_a_lost_writer_costs_no_bit_and_cannot_touch_a_later_calls_result(testbed, tmp_path, fault):
    (hooks := tmp_path / "hooks").mkdir()
    (hooks / "sitecustomize.py").write_text(HOLD_A_WRITER)
    bed, folder = testbed(4), tmp_path / "image.zarr"
    nodes = BedCluster(bed, tmp_path, env={"PYTHONPATH": os.pathsep.join(map(os.path.abspath, [hooks, *sys.path]))})
    zarr.create_array(folder, shape=(ROWS, WIDTH), chunks=(1, WIDTH), dtype="f4")[...] = 7

    call = nodes.submit(store, folder, 10)
    wait_until(lambda: (hooks / "held").is_symlink() or call.done())
    assert not call.done(), call.exception()
    (victim,) = (host for host in nodes.hosts if int(os.readlink(hooks / "held")) in bed.pids(host))
    getattr(bed, fault)(victim)
    call.result()
    check_one_attempt_of_each_item(folder, 10)
    if fault == "kill":
        return

    nodes.run(store, folder, 20)
    image = check_one_attempt_of_each_item(folder, 20)
    bed.resume(victim) if fault == "pause" else bed.heal()
    (hooks / "go").touch()
    wait_until((hooks / "woke").is_symlink)
    assert os.readlink(hooks / "woke") == "FileNotFoundError"
    assert (check_one_attempt_of_each_item(folder, 20) == image).all()
