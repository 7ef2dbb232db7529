"""Zarr stores all of a group's or an array's attributes at once."""

import functools

import pytest

import treefold
from tests.usercode.test_rival_writers import in_turns


@pytest.mark.parametrize("part", ["", "image"])
def test_two_workers_may_set_only_the_same_attributes(cluster, tmp_path, part):
    def note(names, _, shot):
        zarr.open(tmp_path / "survey" / part).attrs.update(dict.fromkeys(names(shot), 1))

    zarr = pytest.importorskip("zarr", "3")
    zarr.create_group(tmp_path / "survey").create_array("image", shape=(4,), dtype="f4")
    assert cluster.map_reduce(in_turns(functools.partial(note, lambda _: "xz"), tmp_path), max, range(4)) == 3
    (again := tmp_path / "again").mkdir()
    with pytest.raises(treefold.ImpureFunction, match=f"items in two workers update {tmp_path}/survey"):
        cluster.map_reduce(in_turns(functools.partial(note, str), again), max, range(4))
