"""A cached call runs in each worker and call. It may open a volume, but not blank the parts that items have filled."""

import functools

import numpy as np
import pytest

import treefold
from tests.answers.test_imap import wait_until


@pytest.fixture
def volume(tmp_path):
    np.full((8, 10_000), 9.0).tofile(tmp_path / "volume")
    return tmp_path / "volume"


def mapped(volume):
    return np.memmap(volume, float, "r+", shape=(8, 10_000))


def by_a_write(volume):
    with open(volume, "r+b") as file:
        file.write(bytes(volume.stat().st_size))


WIPES = {
    "zeros": lambda volume: mapped(volume).fill(0),
    "NaNs": lambda volume: mapped(volume).fill(np.nan),
    "a write": by_a_write,
}


def filling(volume, start, value):
    def fn(shot):
        start()
        mapped(volume)[shot] = value
        return shot

    return fn


@pytest.mark.parametrize("wipe", WIPES)
def test_it_may_blank_old_data_but_not_an_earlier_calls(one_worker, volume, wipe):
    start = functools.cache(lambda: WIPES[wipe](volume))
    one_worker.map_reduce(filling(volume, start, 1), max, range(4))
    with pytest.raises(treefold.ImpureFunction, match=f"removed data from {volume}.*Prepare the output before the job"):
        one_worker.map_reduce(filling(volume, start, 1), max, range(4, 8))


USES = {
    "open": lambda volume: mapped(volume).shape,
    "read": lambda volume: mapped(volume)[7].sum(),
    "blank a part of its own": lambda volume: mapped(volume)[7].fill(0),
}


@pytest.mark.parametrize("use", USES)
def test_it_may_use_a_volume_that_items_fill(one_worker, volume, use):
    start = functools.cache(lambda: USES[use](volume))
    for shots in (range(4), range(4, 7)):
        one_worker.map_reduce(filling(volume, start, 1), max, shots)
    assert (mapped(volume)[:7] == 1).all()


def test_what_another_workers_item_blanks_meanwhile_is_not_held_against_it(cluster, volume, tmp_path):
    @functools.cache
    def start():
        kept = mapped(volume)
        (tmp_path / "opened").touch()
        wait_until((tmp_path / "blanked").exists)
        return kept.shape

    def fn(shot):
        if shot:
            wait_until((tmp_path / "filled").exists)
            start()
        else:
            mapped(volume)[shot] = 1
            (tmp_path / "filled").touch()
            wait_until((tmp_path / "opened").exists)
            mapped(volume)[shot] = 0
            (tmp_path / "blanked").touch()
        return shot

    assert cluster.map_reduce(fn, max, range(2)) == 1
