"""With default options, a job finishes beside nodes that are sick but not dead, and its report names them."""

import contextlib
import time
from dataclasses import replace
from unittest import mock

import pytest
from excuses import excuse_stalls, let_no_lag_excuse
from stage import BULK, PHASES
from traced_job import MB, TracedJob, wait_until

from testbed.cluster import connection
from testbed.sickness import IN_FN, LIFE_S, SICKNESSES, fail_if_sick, repeat

HUNG_S = 90
QUICK = TracedJob(items=128, item_s=0.1)
BULKY = TracedJob(model_bytes=BULK // 4, partial_bytes=4 * MB, items=64, item_s=0.5)
# The job, how many of four nodes are sick, and what the report says of them
CASES = {
    **{(sickness, when): (QUICK, 2, "sat out") for sickness in IN_FN for when in ("start", "map")},
    **{(gray, when): (BULKY, 1, "lost") for gray in ("gray-out", "gray-in") for when in ("start", "map")},
    ("flapping", "striped_round"): (PHASES["striped_round"].job, 1, "lost"),
    ("restarting", "start"): (TracedJob(items=8, item_s=3), 2, "lost"),
}


def keep_restarting(nodes, host):
    """A life begins once the node listens. On a slow machine it would otherwise be over before then."""

    def start():
        earlier = nodes.log(host).read_text().count("listening")
        nodes.start_node(host)
        wait_until(lambda: nodes.log(host).read_text().count("listening") > earlier)

    return repeat(lambda: nodes.bed.kill(host) or start, 0, LIFE_S)


@pytest.mark.parametrize(("sickness", "when"), CASES)
def test_sick_nodes_are_named_and_the_others_finish(new_stage, sickness, when):
    job, count, outcome = CASES[sickness, when]
    stage = new_stage(workers=2)
    sick, options = (
        stage.hosts[-count:],
        {"before_item": lambda *_: fail_if_sick(), "timeout": HUNG_S},
    )
    if sickness == "restarting":
        stage.ended.update(sick)
    if sickness == "flapping":
        let_no_lag_excuse(stage.cluster, *sick)

    with contextlib.ExitStack() as cures:

        def sicken():
            for host in sick:
                cures.callback((SICKNESSES | {"restarting": keep_restarting})[sickness](stage.cluster, host))
                if sickness == "restarting":  # by turns, so that one of them always looks new and idle
                    time.sleep(LIFE_S / 2)

        if when == "start":
            sicken()
            stage.start(job, **options)
        else:
            with replace(PHASES[when], job=replace(job, gated=when == "map"))(stage, **options):
                sicken()
        report = stage.finish()

    # A node that restarts is listed once for each life.
    said = f"after {report.wall_s:.1f} s: {[(node.address, node.outcome, node.note) for node in report.nodes]}"
    named = {node.address for node in report.nodes if node.outcome == outcome and node.note}
    well = {node.address for node in report.nodes if node.outcome == "ok"}
    assert named == set(map(stage.cluster.address, sick)), said
    assert well - named == set(map(stage.cluster.address, stage.hosts[:-count])), said


def test_the_next_call_does_not_wait_for_a_gray_node_again(new_stage):
    stage = new_stage(workers=2)
    job, trace, gray = TracedJob(partial_bytes=MB, items=16), stage.trace, stage.hosts[-1]
    address = stage.cluster.address(gray)
    excuse_stalls(stage)

    def gives_it_up():
        _, report = job.run(connection(), trace)
        return any(node.address == address and "large packets" in node.note for node in report.nodes)

    def call_after_the_verdict():
        with mock.patch("treefold._driver.run.ABSENCE_S", HUNG_S):  # however long the machine takes between calls
            wait_until(gives_it_up)
            return job.run(connection(), trace)

    cure = SICKNESSES["gray-in"](stage.cluster, gray)
    digest, report = stage.cluster.driver.run(call_after_the_verdict)
    assert digest == job.expected()
    assert [activity.kind for activity in stage.node_report(report, gray).timeline] == ["silent"]
    cure()
    wait_until(lambda: stage.node_report(stage.cluster.run(job.run, trace)[1], gray).outcome == "ok")
