"""A node that is busy is not lost."""

import contextlib
import ctypes
import glob
import os
import threading
import time
from unittest import mock

import pytest
from excuses import excuse_stalls
from stage import BULK, DRIVER, PHASES
from traced_job import TracedJob, wait_until

from testbed.cluster import connection
from treefold._driver.session import Session
from treefold._engine.core.job.health import Health
from treefold._engine.core.timings import MOST_PATIENCE_S, PATIENCE_S


def assert_none_was_suspected(report):
    assert {node.outcome for node in report.nodes} == {"ok"}
    assert [activity for node in report.nodes for activity in node.timeline if activity.kind == "silent"] == []


def hold_the_gil(seconds):
    ctypes.PyDLL(None).sleep(seconds)  # unlike CDLL, this keeps the GIL


def test_items_that_hold_the_gil_for_a_minute(new_stage):
    stage = new_stage(nodes=2, workers=2)
    excuse_stalls(stage)
    stage.start(TracedJob(items=4), before_item=lambda *_: hold_the_gil(60))
    assert_none_was_suspected(stage.finish())
    assert len(stage.trace.read("started")) == 4


@pytest.mark.parametrize("phase", ["broadcast", "map", "striped_round"])
@pytest.mark.parametrize("how", ["paused", "holds_the_gil"])
def test_a_driver_that_stalls_blames_no_node(stage, how, phase):
    seconds = round(3 * PATIENCE_S)
    excuse_stalls(stage)
    with PHASES[phase](stage, rebalance=False):
        if how == "paused":
            stage.pause(DRIVER)
            time.sleep(seconds)
        else:
            stage.cluster.driver.run(hold_the_gil, seconds)
    stage.resume(DRIVER)
    report = stage.finish()
    assert_none_was_suspected(report)
    assert len(stage.trace.read("started")) == stage.job.items
    assert report.driver_bytes_relayed == 0


def hear_slowly(seconds):
    """Each message takes so long, as if a thousand nodes' came between. No gap shows the driver that it is held up."""

    def heard(*arguments, real=Session.heard):
        time.sleep(seconds)
        real(*arguments)

    return mock.patch.object(Session, "heard", heard)


def test_a_driver_that_is_behind_with_its_reading_blames_no_node(stage):
    def fall_behind():
        with hear_slowly(0.4):
            time.sleep(3 * PATIENCE_S)

    excuse_stalls(stage)
    with PHASES["map"](stage, rebalance=False):
        stage.cluster.driver.run(fall_behind)
    assert_none_was_suspected(stage.finish())


def test_a_busy_driver_soon_notices_the_silent_node_and_no_other(stage):
    def stay_busy():
        mock.patch("treefold._engine.wire.lag.HALF_LIFE_S", 1e9).start()  # Its lag stays, as under a lasting load.
        for _ in range(5):
            hold_the_gil(1)
            time.sleep(0.02)

    excuse_stalls(stage)
    with PHASES["map"](stage, rebalance=False) as victim:
        stage.cluster.driver.run(stay_busy)
        stage.trace.note("struck", victim)
        stage.pause(victim)
    paused_at = time.monotonic()
    report = stage.finish()
    assert time.monotonic() - paused_at < MOST_PATIENCE_S / 2
    assert [node.address for node in report.nodes if node.outcome != "ok"] == [stage.cluster.address(victim)]


def test_so_does_one_that_stays_busy_until_it_has_noticed(stage):
    trace = stage.trace

    def become_busy():
        noticed = threading.Event()

        def count_as_silent(*arguments, real=Health._count_as_silent):
            noticed.set()
            trace.note("noticed")
            real(*arguments)

        def hog():
            while not noticed.is_set():
                ctypes.PyDLL(None).usleep(200_000)

        mock.patch.object(Health, "_count_as_silent", count_as_silent).start()
        threading.Thread(target=hog, daemon=True).start()
        time.sleep(3 * PATIENCE_S)  # It measures its lag.

    excuse_stalls(stage)
    with PHASES["map"](stage, rebalance=False) as victim:
        stage.cluster.driver.run(become_busy)
        trace.note("struck", victim)
        stage.pause(victim)
        paused_at = time.monotonic()
        wait_until(lambda: trace.has("noticed"))
        assert time.monotonic() - paused_at < 12
    assert [node.address for node in stage.finish().nodes if node.outcome != "ok"] == [stage.cluster.address(victim)]


def test_saturated_cores_and_links(new_stage):
    """Four spinning workers a node share one core with all the nodes, while two more drivers keep the links full."""
    stage = new_stage(nodes=3, workers=4)
    core = {max(os.sched_getaffinity(0))}
    for host in stage.hosts:
        for pid in stage.bed.pids(host):
            for thread in glob.glob("*", root_dir=f"/proc/{pid}/task"):  # A tracer's launcher ends at once.
                with contextlib.suppress(ProcessLookupError):  # It has ended since the listing.
                    os.sched_setaffinity(int(thread), core)
    trace, drivers = stage.trace, [stage.cluster.start_driver() for _ in range(2)]

    def spin(*_):
        until = time.monotonic() + 0.3
        while time.monotonic() < until:
            pass

    def fill_links(extra_bytes):
        reports = []
        for turn in range(2):
            job = TracedJob(model_bytes=BULK + extra_bytes + turn, partial_bytes=BULK // 2, items=4)
            digest, report = job.run(connection(), trace)
            assert digest == job.expected()
            reports.append(report)
        return reports

    stage.start(TracedJob(items=512), before_item=spin)
    wait_until(lambda: trace.has("finished"))
    fillers = [driver.submit(fill_links, 10 * number) for number, driver in enumerate(drivers)]
    for report in [stage.finish(), *(report for filler in fillers for report in filler.result())]:
        assert_none_was_suspected(report)
