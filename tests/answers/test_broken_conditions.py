"""Programs that break a condition of the contract. Each test has the loop's value, and the one that a job gives."""

import functools
import importlib
import mimetypes
import operator
import optparse
import sys

import numpy as np
import pytest
from serial_loop import loop

import treefold


@pytest.fixture(scope="module")
def run():
    with treefold.Cluster.local(1, 1) as cluster:
        yield cluster.map_reduce


@pytest.fixture
def registry(monkeypatch):
    """What a test adds to `mimetypes` in this process goes with it."""
    mimetypes.guess_type("a.txt")
    monkeypatch.setattr(mimetypes, "_db", mimetypes.MimeTypes())


def test_data_that_the_script_has_put_into_a_library_stay_behind(run, registry):
    mimetypes.add_type("seismic/stack", ".stack")
    call = (lambda name: [mimetypes.guess_type(name)[0]]), operator.add, ["a.stack"]
    assert (loop(*call), run(*call)) == (["seismic/stack"], [None])


def test_so_does_what_a_cached_call_did_to_one_if_its_array_travels(run, registry):
    load = functools.cache(lambda: mimetypes.add_type("seismic/gather", ".gather") or np.ones(1))
    load()
    call = (lambda name: [load()[0], mimetypes.guess_type(name)[0]]), operator.add, ["a.gather"]
    assert (loop(*call), run(*call)) == ([1, "seismic/gather"], [1, None])


def test_what_items_leave_in_a_library_reaches_only_their_own_worker(run, registry):
    def count(shot):
        mimetypes.add_type("seismic/shot", f".shot{shot}")
        return [len(mimetypes.guess_all_extensions("seismic/shot"))]

    assert loop(count, operator.add, range(4)) == [1, 2, 3, 4]
    with treefold.Cluster.local(1, 1) as other:
        assert run(count, operator.add, [0, 1]) + other.map_reduce(count, operator.add, [2, 3]) == [1, 2, 1, 2]


def test_rows_that_a_library_keeps_until_the_script_asks_are_lost(run, registry, tmp_path):
    def saved(run):
        run(lambda shot: mimetypes.add_type("seismic/row", f".row{shot}") or shot, max, range(2))
        (tmp_path / "rows").write_text("".join(mimetypes.guess_all_extensions("seismic/row")))
        return (tmp_path / "rows").read_text()

    assert (saved(run), saved(loop)) == ("", ".row0.row1")


def test_a_late_change_that_the_iterator_undoes_reaches_no_item(run):
    def override(target, value):
        target[1] = value

    def program(run):
        gain = np.ones(2000)
        shots = (override(gain, 5 if shot == 1500 else 1) or shot for shot in range(2000))
        return run(lambda _: gain[1], operator.add, shots)

    assert (program(loop), program(run)) == (2004, 2000)


def test_distant_items_get_copies_of_a_list_in_a_librarys_private_field(run):
    def program(run):
        lists = [[] for _ in range(20_000)]
        lists[15_001] = lists[7]
        shots = [optparse.Values({"_picks": each}) for each in lists]
        return run(lambda shot: shot._picks.append(1) or len(shot._picks), operator.add, shots)

    assert (program(loop), program(run)) == (20_001, 20_000)


def test_an_op_that_changes_an_object_gets_a_copy_which_a_helper_does_not_find(run):
    def program(run):
        class Shot:
            def __init__(self, fold):
                self.fold = [fold]

        shots = [Shot(1) for _ in range(8)]
        dead = [shots[2]]

        def live_fold(shot, others):
            return 0 if shot in others else shot.fold[0]

        def op(total, shot):
            total.fold[0] = fold = live_fold(total, dead) + live_fold(shot, dead)
            return Shot(fold)

        return run(lambda shot: shot, op, shots).fold

    assert (program(loop), program(run)) == ([7], [8])


def test_a_global_with_no_pickle_follows_each_calls_import(run, tmp_path, monkeypatch, request):
    def gain(_):
        return importlib.import_module("gain_tables").TABLES.execute("select * from gain").fetchone()[0]

    def program(run):
        return [monkeypatch.setenv("GAIN", each) or run(gain, max, [0]) for each in "12"]

    (tmp_path / "gain_tables.py").write_text(
        "import os, sqlite3\n"
        "TABLES = sqlite3.connect(':memory:')\n"
        "TABLES.execute('create table gain as select ?', [int(os.environ['GAIN'])])\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    request.addfinalizer(lambda: sys.modules.pop("gain_tables").TABLES.close())
    assert (program(run), program(loop)) == ([1, 2], [1, 1])
