"""A fault strikes while the phase provably lasts. It may return a function, which is called next to follow it up."""

import itertools
import time
from dataclasses import replace

import pytest
from stage import DRIVER, ITEM_STREAM, MBIT, PHASES, SEED
from traced_job import wait_until

from treefold._engine.core.timings import PATIENCE_S

FAULTS = {}


def fault(strike):
    FAULTS[strike.__name__] = strike
    return strike


def once_missed(stage, mend):
    """A follow-up that waits until the driver has given up on a node."""
    return lambda: (stage.wait_for(lambda: stage.trace.has("missed")), mend())


def after_every_patience(mend):
    """A follow-up for a fault of the driver, which cannot say that it is missed."""
    return lambda: (time.sleep(3 * PATIENCE_S), mend())


@fault
def killed(stage, victim):
    stage.kill(victim)


@fault
def powered_off(stage, victim):
    stage.bed.isolate(victim)
    stage.kill(victim)


@fault
def daemon_killed(stage, victim):
    stage.ended.add(victim)
    stage.cluster.processes[victim].kill()
    return lambda: wait_until(lambda: not stage.bed.pids(victim))


@fault
def terminated(stage, victim):
    stage.ended.add(victim)
    stage.cluster.processes[victim].terminate()

    def check_that_it_left_cleanly():
        assert stage.cluster.processes[victim].wait() == 0
        assert stage.bed.pids(victim) == []

    return check_that_it_left_cleanly


@fault
def paused(stage, victim):
    stage.pause(victim)


@fault
def paused_and_resumed(stage, victim):
    stage.pause(victim)
    return once_missed(stage, lambda: stage.resume(victim))


@fault
def restarted(stage, victim):
    stage.kill(victim)
    return lambda: stage.cluster.start_node(victim)


@fault
def seed_killed_too(stage, victim):
    stage.kill(victim, SEED)


@fault
def all_but_one_killed(stage, victim):
    stage.kill(victim, *stage.others(victim)[:-1])


@fault
def all_restarted(stage, victim):
    stage.kill(*stage.hosts)
    return lambda: [stage.cluster.start_node(host) for host in stage.hosts]


@fault
def workers_killed(stage, victim):
    for worker in wait_until(lambda: stage.workers(victim)):
        worker.kill()


@fault
def zygote_killed(stage, victim):
    stage.zygote(victim).kill()


@fault
def partitioned(stage, victim):
    """The driver is left with half of the nodes."""
    for host in (victim, stage.others(victim)[0]):
        for other in (DRIVER, *stage.others(victim)[1:]):
            stage.bed.cut(host, other)


@fault
def partitioned_and_healed(stage, victim):
    partitioned(stage, victim)
    return once_missed(stage, stage.bed.heal)


@fault
def deaf(stage, victim):
    stage.bed.lose(None, victim)


@fault
def mute(stage, victim):
    stage.bed.lose(victim, None)


@fault
def cut_from_the_driver(stage, victim):
    stage.bed.cut(victim, DRIVER)


@fault
def mute_to_other_nodes(stage, victim):
    for host in stage.others(victim):
        stage.bed.lose(victim, host)


@fault
def all_reach_only_the_driver(stage, victim):
    for pair in itertools.combinations([victim, *stage.others(victim)], 2):
        stage.bed.cut(*pair)


@fault
def packets_lost(stage, victim):
    stage.bed.lose(victim, None, 0.03)
    stage.bed.lose(None, victim, 0.03)


@fault
def bytes_corrupted(stage, victim):
    stage.bed.corrupt(victim, None)
    stage.bed.corrupt(None, victim)
    return lambda: (stage.wait_for(lambda: stage.bed.corrupted() >= 3), stage.bed.heal())


@fault
def link_slowed(stage, victim):
    stage.bed.set_rate(victim, MBIT // 5)


@fault
def driver_paused(stage, _victim):
    stage.pause(DRIVER)
    return after_every_patience(lambda: stage.resume(DRIVER))


@fault
def driver_cut_off_and_healed(stage, _victim):
    stage.bed.isolate(DRIVER)
    return after_every_patience(stage.bed.heal)


def suffer(stage, strike, phase):
    if phase is PHASES["admission"] and strike in (paused_and_resumed, partitioned_and_healed):
        # The job needs no node that has not answered, and could end while lag still excuses its silence.
        phase = replace(phase, job=replace(phase.job, gated=True))
    with phase(stage, rebalance=False) as victim:
        follow_up = strike(stage, victim)
    if follow_up:
        follow_up()
    return stage.finish()


@pytest.mark.parametrize("phase", PHASES)
@pytest.mark.parametrize("name", FAULTS)
def test_the_result_is_exact(stage, name, phase):
    report, job = suffer(stage, FAULTS[name], PHASES[phase]), stage.job
    assert report.reduction in ("whole" if job.whole else "striped", "none")
    for host in stage.survivors():
        if job.model_bytes > job.partial_bytes:
            assert stage.received()[host] <= 1.1 * job.model_bytes
        assert stage.node_report(report, host).model_bytes_received <= report.model_bytes


@pytest.mark.parametrize("strike", [powered_off, partitioned_and_healed, bytes_corrupted, driver_cut_off_and_healed])
def test_the_result_is_exact_while_items_are_streaming(stage, strike):
    assert suffer(stage, strike, ITEM_STREAM).driver_item_bytes_sent >= stage.job.items * stage.job.item_bytes
