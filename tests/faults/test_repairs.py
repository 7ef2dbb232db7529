"""What is done again after a fault, and by whom."""

import contextlib
import itertools
import operator
import os
import signal
import time
import zlib
from collections import Counter
from concurrent.futures import wait
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest
from excuses import excuse_stalls
from stage import BULK, DRIVER, MBIT, PHASES, SEED
from traced_job import MB, TracedJob, this_host, wait_until

import treefold
from treefold._driver.run import Run
from treefold._engine.core.job.rounds import LEAST_CHUNKS

LOSSES = {
    "killed": lambda stage, host: stage.kill(host),
    "paused": lambda stage, host: stage.pause(host),
    "isolated": lambda stage, host: stage.bed.isolate(host),
}


@pytest.mark.parametrize("loss", LOSSES)
def test_losing_relays_costs_no_node_a_second_model(new_stage, loss):
    stage, size = new_stage(nodes=9), 2 * BULK
    stage.bed.count_from(DRIVER)
    release = stage.bed.brake(stage.hosts, int(0.6 * size), mbit=8)
    stage.start(TracedJob(model_bytes=size))
    left, leads = set(stage.hosts), 0
    for share in (0.1, 0.3, 0.5):
        before = stage.sent()
        stage.wait_for(lambda: stage.received()[list(left)].min() > share * size)  # noqa: B023
        stage.wait_for(lambda: (stage.sent() - before)[list(left)].max() > 0.05 * size)  # noqa: B023
        relayed = stage.sent() - before
        relay = max(left, key=relayed.__getitem__)
        left.remove(relay)
        least = stage.received()[list(left)].min()
        LOSSES[loss](stage, relay)
        leads += max(stage.received()[relay] - least, 0)
        assert relayed[relay] > 0.05 * size
        assert stage.received()[list(left)].min() < size
    release()
    stage.finish()
    assert stage.received()[list(left)].max() <= 1.1 * size
    # What only a lost root had, the driver has to send again. But the survivors together need one copy from it.
    assert 0 < sum(stage.bed.counted(DRIVER, host) for host in left) <= 1.1 * size
    assert stage.sent()[DRIVER] <= 1.1 * size + leads


def has_timed_every_node(cluster):
    (run,) = cluster._session.runs.values()
    return all(member.pace.mapped_s for member in run.coordinator.members.values())


def lose_a_node(stage, loss, phase):
    """Only its items may be mapped again. Gives the hosts that took them, and the one that has their sibling."""
    excuse_stalls(stage)
    with phase(stage, rebalance=False) as victim:
        if stage.job.gated:  # Nodes reach the gate between two reports, and untimed items are not worth sharing.
            stage.wait_for(lambda: stage.cluster.run(has_timed_every_node))
        stage.trace.note("struck", victim)
        LOSSES[loss](stage, victim)
        share = stage.job.items // len(stage.hosts)
        first = min(stage.trace.items("started", victim))
        its_items = set(range(first, first + share))
    report = stage.finish()
    runs = [(host, item) for host, item, _ in stage.trace.read("started") if host != victim]
    assert Counter(item for _, item in runs) == Counter(range(stage.job.items))
    assert [node.address for node in report.nodes if node.outcome == "lost"] == [stage.cluster.address(victim)]
    return {host for host, item in runs if item in its_items}, next(
        host for host, item in runs if item == first ^ share
    )


@pytest.mark.parametrize("phase", ["map", "striped_round", "last_hop"])
@pytest.mark.parametrize("loss", LOSSES)
def test_only_the_lost_nodes_items_are_mapped_again_and_survivors_share_them(stage, loss, phase):
    enter = PHASES[phase]
    if phase != "map":  # whose items take no time, so that there is nothing to share
        # Stripes show the driver what a further piece costs: 2 s, and over 3 s on a busy machine. Sharing must pay.
        enter = replace(enter, job=replace(enter.job, item_s=1.5 if enter.job.whole else 4.0))
    takers, _ = lose_a_node(stage, loss, enter)
    assert len(takers) > 1


@pytest.mark.parametrize("phase", ["striped_round", "last_hop"])
@pytest.mark.parametrize("loss", LOSSES)
def test_lost_items_that_take_no_time_cost_the_round_no_further_piece(stage, loss, phase):
    enter = PHASES[phase]
    if enter.job.whole:  # Only a model shows such a job what a piece costs. The guess is as little as a delayed item.
        enter = replace(enter, job=replace(enter.job, model_bytes=BULK))
    takers, siblings_holder = lose_a_node(stage, loss, enter)
    assert takers == {siblings_holder}


def test_the_driver_takes_a_striped_round_for_no_slower_than_it_was(stage):
    """That rate prices a further piece. A slow machine lowers both sides alike."""
    job, trace = PHASES["striped_round"].job, stage.trace

    def rates(cluster):
        command, before, seen, measured = Run._command, [], [], []

        def noting(run, now):
            reduction, (round_id, chunks) = run.coordinator.reduction, run._receiving.collector.progress()
            if not reduction.rounds:
                before.append(now)
            elif round_id == reduction.rounds and len(chunks) >= LEAST_CHUNKS:
                seen.append(sum(stop - start for start, stop in list(chunks)) / (now - before[-1]))
            command(run, now)
            measured.append(reduction.root_rate)

        with mock.patch.object(Run, "_command", noting):
            job.run(cluster, trace, rebalance=False)
        return measured[-1], max(seen)

    measured, seen = stage.cluster.run(rates)
    assert measured >= seen


def test_a_checkpointed_calls_report_tells_the_lives_of_a_restarted_node_apart(stage):
    victim = stage.hosts[-1]

    def dawdle_until_it_is_back(trace, _item):
        time.sleep(0.3 * (len({pid for host, _, pid in trace.read("finished") if host == victim}) < 2))

    job = TracedJob(items=512)
    stage.start(job, before_item=dawdle_until_it_is_back, checkpoint=stage.trace.folder / "saved", same_inputs=True)
    stage.wait_for(lambda: len(stage.trace.items("finished", victim)) > 2)
    stage.kill(victim)
    stage.cluster.start_node(victim)
    report = stage.finish()
    lives = [node for node in report.nodes if node.address == stage.cluster.address(victim)]
    assert [(node.outcome, node.model_bytes_received) for node in lives] == [
        ("lost", report.model_bytes),
        ("ok", report.model_bytes),
    ]


def test_a_node_that_comes_back_is_spared_doing_its_items_again(stage):
    def has_all_its_nodes(cluster):
        (run,) = cluster._session.runs.values()
        return all(member.live for member in run.coordinator.members.values())

    with PHASES["map"](stage, rebalance=False) as victim:
        stage.pause(victim)
    stage.wait_for(lambda: stage.trace.has("missed"))
    stage.resume(victim)
    stage.wait_for(lambda: stage.cluster.run(has_all_its_nodes))
    report = stage.finish()
    assert max(Counter(stage.trace.items("started", victim)).values()) == 1
    assert stage.node_report(report, victim).outcome == "ok"


@contextlib.contextmanager
def in_mid_round(stage, share, start):
    """Gives what `start` has returned, once the driver has that share of BULK. Little more comes in the block."""
    release, before = stage.bed.brake([DRIVER], int(share * BULK), mbit=4), stage.bed.bytes(DRIVER)[0]
    started = start()
    wait_until(lambda: stage.bed.bytes(DRIVER)[0] - before > share * BULK)
    yield started
    release()


def test_a_striped_round_that_lost_no_piece_resumes_where_it_broke(stage):
    with in_mid_round(stage, 0.3, lambda: stage.start(PHASES["striped_round"].job, rebalance=False)):
        for host in stage.hosts[:-1]:
            stage.bed.cut(host, stage.hosts[-1])
    report = stage.finish()
    assert report.rounds > 1
    assert report.driver_partial_bytes_received < 1.2 * BULK
    assert stage.received()[DRIVER] < 1.2 * BULK + 1.1 * report.driver_bytes_relayed


def test_every_cell_holds_the_same_attempt_after_a_loss_in_mid_round(stage):
    def is_one_sum(cluster):
        def cells():  # which do not compress, and whose sums are exact
            return np.random.default_rng(0).integers(1 << 63, size=BULK // 8, dtype=np.uint64) | np.uint64(1)

        def draw(_):
            return cells() * int.from_bytes(os.urandom(2))

        total = cluster.map_reduce(draw, operator.add, range(8), rebalance=False, timeout=90)
        factor = int(total[0]) * pow(int(cells()[0]), -1, 1 << 64) % (1 << 64)
        return np.array_equal(total, cells() * np.uint64(factor)), cluster.last_report.rounds

    before = stage.bed.bytes(DRIVER)[0]
    with in_mid_round(stage, 0.3, lambda: stage.cluster.submit(is_one_sum)) as outcome:
        stage.kill(stage.hosts[-1])
    is_whole, rounds = outcome.result()
    assert is_whole
    assert rounds > 1
    assert stage.bed.bytes(DRIVER)[0] - before < (0.3 + 1.2) * BULK


def test_a_loss_in_mid_round_voids_only_the_cells_that_either_attempt_has_touched(stage):
    items, width = 16, BULK // 8 // 32

    def is_one_sum(cluster):
        def draw(item):  # each attempt fills another part of the item's two widths, with another factor
            start = 2 * width * item + width // 2 * (this_host() % 3)
            cells = np.random.default_rng(item).integers(1, 1 << 40, size=width) * (1 + this_host())
            return treefold.Window(cells, (start,), (BULK // 8,))

        total = np.asarray(cluster.map_reduce(draw, operator.add, range(items), rebalance=False, timeout=90))
        hosts = []
        for item, place in enumerate(total.reshape(items, -1)):
            cells, start = np.random.default_rng(item).integers(1, 1 << 40, size=width), place.nonzero()[0][0]
            hosts.append(host := place[start] // cells[0] - 1)
            assert np.array_equal(place, np.roll(np.r_[cells * (1 + host), 0 * cells], width // 2 * (host % 3)))
        return hosts, cluster.last_report

    with in_mid_round(stage, 0.25, lambda: stage.cluster.submit(is_one_sum)) as outcome:
        stage.kill(stage.hosts[-1])
    hosts, report = outcome.result()
    assert stage.hosts[-1] not in hosts
    assert report.rounds > 1
    assert report.driver_partial_bytes_received < (0.5 + 0.18) * BULK


@pytest.mark.parametrize(("loss", "moves"), [("killed", 0), ("paused", 3)], ids=["in_place", "elsewhere"])
def test_a_round_goes_on_while_a_lost_window_is_mapped_again(stage, loss, moves):
    """Only that Window's zeros turn the others' -0.0 into 0.0. Its second attempt has other values, and `moves`."""
    trace, victim, cells = stage.trace, stage.hosts[-1], BULK // 4

    def value(item, is_again):
        noise = np.random.default_rng([item, is_again]).standard_normal(cells, np.float32)
        noise[::2] = -0.0
        return noise if item < 3 else treefold.Window(noise[: cells // 8], (cells // 8 * moves * is_again,), (cells,))

    def is_right(cluster):
        def fn(item):
            trace.note_work("started", item)
            time.sleep(1.0)  # or it would not be worth a round
            is_again = item == 3 and this_host() != victim
            wait_until(lambda: not is_again or trace.has("gate"))
            return value(item, is_again)

        total = cluster.map_reduce(fn, treefold.add, range(4), rebalance=False, timeout=60)
        right = treefold.serial_map_reduce(lambda item: value(item, item == 3), treefold.add, range(4))
        return total.tobytes() == right.tobytes(), cluster.last_report.driver_partial_bytes_received

    def has_most_of_it(cluster):
        return all(run.coordinator.reduction.root_bytes > 0.75 * BULK for run in cluster._session.runs.values())

    with in_mid_round(stage, 0.2, lambda: stage.cluster.submit(is_right)) as outcome:
        assert trace.items("started", victim) == [3]
        LOSSES[loss](stage, victim)
    wait_until(lambda: outcome.done() or stage.cluster.run(has_most_of_it))
    trace.note("gate")
    has_the_bits, received = outcome.result()
    assert has_the_bits
    assert received < 1.4 * BULK


@pytest.mark.parametrize("speculate", [False, True], ids=["stopped", "raced"])
@pytest.mark.parametrize("rebalance", [True, False])
@pytest.mark.parametrize("after", [0, 3], ids=["its_first_item", "a_later_item"])
def test_an_item_that_hangs_on_one_node_is_run_on_another(stage, after, rebalance, speculate):
    def hang_on_the_seed(trace, item):
        if this_host() == SEED and len(trace.items("finished", SEED)) == after:
            trace.note_work("hung", item)
            signal.pause()
        if len(trace.items("finished", this_host())) >= 8:  # or they might take all of a late seed's items
            wait_until(lambda: trace.has("hung"))

    stage.start(TracedJob(item_s=0.05), before_item=hang_on_the_seed, rebalance=rebalance, speculate=speculate)
    report = stage.finish()
    _, items, pids = zip(*stage.trace.read("hung"), strict=True)
    assert set(items) <= {item for host, item, _ in stage.trace.read("finished") if host != SEED}
    # A node whose every item has had to be stopped is sick. A race ends the job before that is known.
    sick = {stage.cluster.address(SEED): "sat out"} if not (after or speculate) else {}
    assert {node.address: node.outcome for node in report.nodes if node.outcome != "ok"} == sick
    wait_until(lambda: set(pids).isdisjoint(stage.bed.pids(SEED)))


def test_a_slow_nodes_items_go_to_others(stage):
    def dawdle_on_the_seed(trace, _item):
        time.sleep(1.0 * (this_host() == SEED))
        if len(trace.items("finished", this_host())) >= 15:  # or they might take all of its items before it begins
            wait_until(lambda: trace.items("started", SEED))

    stage.start(TracedJob(item_s=0.02), before_item=dawdle_on_the_seed)
    report = stage.finish()
    assert 1 <= len(stage.trace.items("started", SEED)) <= 8
    assert {node.outcome for node in report.nodes} == {"ok"}


@pytest.mark.parametrize("options", [{}, {"rebalance": False}, {"rebalance": False, "speculate": True}], ids=str)
@pytest.mark.parametrize("where", ["inside a node", "across nodes"])
@pytest.mark.parametrize("mishap", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "stuck"])
def test_a_worker_lost_halfway_through_a_merge_in_place_leaves_no_mark(stage, where, mishap, options):
    trace, job = stage.trace, TracedJob(partial_bytes=MB, whole=True, items=16, item_s=0.06)
    *_, first_half = replace(job, items=8).expected()

    def blend_in_place(left, right):
        is_the_last = zlib.crc32(left) == first_half
        left *= left.dtype.type(0.75)
        if where == "across nodes":
            time.sleep(0.15 * (len(trace.read("finished")) == 16))  # for the driver to note its phase
        if (is_the_last or trace.has("reduce")) == (where == "across nodes") and not trace.has("lost"):
            trace.note("lost")
            os.kill(os.getpid(), mishap)
        left += right
        return left

    stage.start(job, op=blend_in_place, **options)
    report = stage.finish()
    assert trace.has("lost")
    if mishap == signal.SIGKILL:
        assert sum(node.worker_crashes for node in report.nodes) >= 1


@pytest.mark.parametrize(("phase", "mbit"), [("broadcast", MBIT), ("map", MBIT), ("broadcast", MBIT // 6)])
def test_a_node_that_joins_in_mid_job_is_put_to_work(stage, phase, mbit):
    newcomer = len(stage.hosts) + 1
    stage.bed.set_rate(newcomer, mbit)
    job = TracedJob(model_bytes=BULK, items=512, item_s=0.01)

    def dawdle_until_it_works(trace, _item):
        time.sleep(0.5 * (not trace.items("started", newcomer)))

    release = stage.bed.brake(stage.hosts * (phase == "broadcast"), int(0.7 * BULK), mbit=4)
    stage.start(job, before_item=dawdle_until_it_works)
    stage.wait_for(lambda: stage.received()[SEED] > 0.1 * BULK if phase == "broadcast" else stage.trace.has("finished"))
    stage.cluster.start_node(newcomer)
    assert stage.trace.has("started") == (phase == "map")
    release()
    assert stage.node_report(stage.finish(), newcomer).partials >= 1
    assert stage.received()[newcomer] <= 1.1 * BULK


def test_after_the_seed_is_lost_a_node_can_join_through_another(stage):
    newcomer = len(stage.hosts) + 1
    with PHASES["map"](stage):
        stage.kill(SEED)
    stage.cluster.hosts.remove(SEED)
    stage.cluster.start_node(newcomer)
    stage.wait_for(lambda: stage.trace.items("started", newcomer))
    stage.finish()


@pytest.mark.parametrize("host", [SEED, 2], ids=["the_seed", "a_member"])
def test_a_node_restarted_between_jobs_is_found_by_old_and_new_drivers(stage, host):
    stage.bed.isolate(host)
    stage.kill(host)
    stage.check_usable()
    stage.bed.heal()
    stage.cluster.start_node(host)
    stage.cluster.start_driver()
    wait_until(lambda: not any("error" in row for row in stage.cluster.run(lambda cluster: cluster.status())))
    stage.start(TracedJob(item_s=0.05), rebalance=False)
    assert [node.partials for node in stage.finish().nodes] == [1, 1, 1, 1]


@pytest.mark.parametrize("phase", ["broadcast", "striped_round", "last_hop"])
def test_a_link_that_keeps_corrupting_bytes_only_slows_the_job(stage, phase):
    with PHASES[phase](stage, rebalance=False):
        stage.bed.corrupt(None, None, every=100)
    stage.finish()
    assert stage.bed.corrupted() > 0


def test_a_link_that_corrupts_bytes_costs_its_node_no_second_model(new_stage):
    stage, size = new_stage(nodes=2, mbit=5 * MBIT), 3 * BULK
    stage.bed.corrupt(None, SEED, min_bytes=4096, every=40)
    stage.start(TracedJob(model_bytes=size, gated=True), rebalance=False)
    stage.wait_for(lambda: stage.trace.items("started", SEED))
    stage.finish()
    assert stage.bed.corrupted() > 10
    assert stage.received()[SEED] <= 1.1 * size


@pytest.mark.parametrize("phase", ["broadcast", "striped_round", "whole_round"])
def test_a_job_ends_although_nodes_take_turns_to_pause(stage, phase):
    with PHASES[phase](stage, rebalance=False) as victim:
        stage.pause(victim)
    for host in itertools.cycle([*stage.others(victim), victim]):
        if wait([stage.call], timeout=2).done:
            break
        stage.wait_for(lambda: stage.trace.has("missed"))  # Event loops that run late excuse a pause of 2 s.
        stage.resume(victim)
        wait([stage.call], timeout=0.25)
        stage.pause(host)
        victim = host
    stage.finish()
    assert stage.trace.has("missed")
