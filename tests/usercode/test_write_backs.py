"""astropy writes back more of a FITS file than an item has changed, so two items may not update it at once."""

import numpy as np
import pytest

import treefold
from tests.answers.test_imap import wait_until
from tests.usercode.test_rival_writers import in_turns

fits = pytest.importorskip("astropy.io.fits")


def at_once(path, part_of, **options):
    def fn(shot):
        with fits.open(path, mode="update", **options) as units:
            part = part_of(units, shot)
            path.with_name(f"read{shot}").touch()
            wait_until(path.with_name(f"read{1 - shot}").exists)
            part[f"SHOT{shot}" if isinstance(part, fits.Header) else shot] = 1
        return shot

    return fn


@pytest.fixture
def path(tmp_path):
    columns = [fits.Column("done", "L", array=[False] * 4), fits.Column("time", "D", array=np.zeros(4))]
    flags = fits.BinTableHDU.from_columns(columns)
    scaled = [fits.ImageHDU(np.zeros(4, "u2")) for _ in range(2)]
    fits.HDUList([fits.PrimaryHDU(np.zeros(4)), *scaled, flags]).writeto(tmp_path / "picks")
    return tmp_path / "picks"


COPIES = {
    "unmapped": (lambda units, _: units[0].data, {"memmap": False}),
    "scaled": (lambda units, _: units[1].data, {}),
    "header": (lambda units, _: units[0].header, {}),
    "flags": (lambda units, _: units[3].data["done"], {}),
}


@pytest.mark.parametrize(("part_of", "options"), COPIES.values(), ids=COPIES)
def test_two_items_may_not_write_back_one_part(cluster, path, part_of, options):
    with pytest.raises(treefold.ImpureFunction, match=f"updated {path} at the same time"):
        cluster.map_reduce(at_once(path, part_of, **options), max, range(2))


def test_the_second_is_stopped_before_it_writes(cluster, path):
    def fn(shot):
        with fits.open(path, mode="update") as units:
            units[1].data[shot] = 1
            path.with_name(f"read{shot}").touch()
            wait_until(path.with_name("written" if shot else "read1").exists)
        path.with_name("written").touch()
        return shot

    with pytest.raises(treefold.ImpureFunction, match="at the same time"):
        cluster.map_reduce(fn, max, range(2))
    assert fits.getdata(path, 1).tolist() == [1, 0, 0, 0]


def test_they_may_share_a_map_or_each_have_a_unit(cluster, path):
    cluster.map_reduce(at_once(path, lambda units, shot: units[1 + shot].data.fill(1) or units[0].data), max, range(2))
    assert [fits.getdata(path, each).sum() for each in range(3)] == [2, 4, 4]


def test_or_read_a_tables_flags_and_store_its_numbers(cluster, path):
    cluster.map_reduce(at_once(path, lambda units, _: units[3].data["done"][0] or units[3].data["time"]), max, range(2))
    assert fits.getdata(path, 3)["time"].sum() == 2


def test_or_take_turns(cluster, path):
    def update(path, shot):
        with fits.open(path, mode="update") as units:
            units[1].data[shot] = 1

    cluster.map_reduce(in_turns(update, path.parent), max, range(4))
    assert fits.getdata(path, 1).all()
