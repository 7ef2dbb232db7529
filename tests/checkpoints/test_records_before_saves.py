"""A resumed item logs nothing again, so the caller's handlers have its records before it is saved."""

import logging
import operator
import threading
import time

import pytest

import treefold
from treefold._driver import printing
from treefold._driver.saver import Saver
from treefold._stores.checkpoint.script import script


def shoot(shot):
    logging.getLogger("picks").warning("%d", shot)
    return shot


@pytest.fixture
def run(cluster, tmp_path):
    """A script that is killed after its call. It gives the number of items that had been saved."""

    def run(emit, since=0.0, cluster=cluster):
        logging.getLogger("picks").addHandler(handler := logging.Handler())
        handler.emit = lambda record: record.created >= since and emit(*record.args)
        try:
            assert cluster.map_reduce(shoot, operator.add, range(4), checkpoint=tmp_path / "saved") == 6
        finally:
            logging.getLogger("picks").removeHandler(handler)
            script.forget()
        return cluster.last_report.items_resumed

    return run


def test_a_record_comes_in_the_run_that_maps_its_item_and_in_one_that_resumes_it(run):
    first, second = [], []
    assert (run(first.append), run(second.append)) == (0, 4)
    assert (sorted(first), second) == ([0, 1, 2, 3], first)


def test_an_item_is_not_saved_if_the_handler_fails(run, nodes):
    # A worker of the failed call may log until its connection is closed.
    first = treefold.Cluster(nodes["TREEFOLD_CLUSTER"], min_nodes=2, key=nodes["TREEFOLD_KEY"])
    with first, pytest.raises(treefold.JobError, match="a log handler or filter failed"):
        run(lambda shot: shot / 0, cluster=first)
    rows = []  # One of its records may still be queued.
    assert (run(rows.append, since=time.time()), sorted(rows)) == (0, [0, 1, 2, 3])


def test_nor_while_the_handler_has_yet_to_take_its_record(run, monkeypatch):
    save, has_tried, saved = Saver._save, threading.Event(), []

    def save_and_tell(saver):
        save(saver)
        if saver.work.done:
            saved.append(saver.work.saved)
            has_tried.set()

    monkeypatch.setattr(Saver, "_save", save_and_tell)
    monkeypatch.setattr(printing, "STUCK_S", 0)
    run(lambda _: has_tried.wait())
    assert saved[0] == []
