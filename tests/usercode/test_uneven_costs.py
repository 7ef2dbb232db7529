"""A span that was sized on cheap items, and runs into costly ones, hands back those that it has not begun."""

import operator
import os
import time

import numpy as np
import pandas as pd
import pytest

import treefold
from treefold._engine.core.tree import cover
from treefold._ops.fold import Folder


@pytest.mark.parametrize("value", [lambda i: i * 0.1, lambda i: [i]])
@pytest.mark.parametrize("last", [512, 513, 574, 575, 576, 639, 700, 767, 810, 811])
def test_a_stopped_fold_gives_its_finished_subtrees(value, last):
    mapped = []

    def fn(i):
        mapped.append(i)
        folder.position[1] |= i == last
        return value(i)

    folder = Folder(fn, operator.add)
    values = folder.fold_until_stopped(range(512, 812), 512, None, lambda *_: None)
    assert mapped == [*range(512, last + 1)]
    spans = cover(512, last + 1, 812)
    assert values == {span: treefold.serial_map_reduce(value, operator.add, range(*span)) for span in spans}


@pytest.mark.parametrize("make_items", [range, lambda count: [*range(count)]])
@pytest.mark.parametrize("width", [1, 5000])
def test_a_costly_run_is_shared_and_mapped_once(cluster, tmp_path, make_items, width):
    def value(i):
        return np.full(width, i * 0.1)

    def fn(i):
        if 4500 <= i < 4540:
            time.sleep(0.05)
            with open(tmp_path / "calls", "a") as file:
                file.write(f"{i} {os.getpid()}\n")
        return value(i)

    got = cluster.map_reduce(fn, operator.add, make_items(20_000))
    assert got.tobytes() == treefold.serial_map_reduce(value, operator.add, range(20_000)).tobytes()
    items, workers = np.loadtxt(tmp_path / "calls", int).T
    assert sorted(items) == [*range(4500, 4540)]
    assert len(set(workers)) > 1
    assert cluster.last_report.nodes[0].items_mapped == 20_000


def test_records_of_uneven_sizes_share_pages(packed):
    records = [np.ones(200_000 if i % 100 == 50 else 5000) for i in range(200)]
    assert packed(len, operator.add, records).page_items == 16


@pytest.mark.skipif(pd.__version__ < "3", reason="it copies on write from version 3")
@pytest.mark.parametrize("rows", [2, 3000])
@pytest.mark.parametrize("kind", [pd.DataFrame, pd.Series])
def test_overlapping_slices_of_a_frame_in_one_page_copy_on_write(remotely, rows, kind):
    def fn(part):
        part.iloc[:] += 1
        return part.to_numpy().sum()

    table = kind(np.zeros(65 * rows))
    assert remotely(fn, operator.add, [table.iloc[i * rows : (i + 2) * rows] for i in range(64)]) == 128 * rows


@pytest.mark.parametrize("value", [float, str])
def test_an_item_does_not_wait_for_a_long_one_in_its_span(cluster, tmp_path, value):
    def fn(i):
        if i in (4500, 4501):
            (tmp_path / str(i)).touch(exist_ok=False)
            while len(os.listdir(tmp_path)) < 2:
                time.sleep(0.01)
        return value(i)

    expected = treefold.serial_map_reduce(value, operator.add, range(20_000))
    assert cluster.map_reduce(fn, operator.add, range(20_000), timeout=25) == expected
