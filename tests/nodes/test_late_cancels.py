"""`treefold cancel` while the job's caller is out of reach."""

import operator

import pytest

import treefold
from tests.memory.gauge import wait_until
from tests.nodes.test_head import command, start  # noqa: F401 (a fixture)
from tests.sharing.gates import Gates
from treefold._cli import main
from treefold._driver import links
from treefold._engine.wire.handshake import dial
from treefold._engine.wire.protocol import Cancel


def cut_off(cluster, patch):
    """It hears nothing, and its dials fail."""

    def dial_for_others(*arguments, **options):
        if cluster._session.links.driver in arguments:
            raise TimeoutError
        return dial(*arguments, **options)

    patch.setattr(links, "dial_as_driver", dial_for_others)
    patch.setattr(cluster._session, "heard", lambda *_: None)


@pytest.mark.parametrize("is_running", [False, True], ids=["at a head", "on a node"])
def test_the_job_ends_when_its_caller_is_back(start, tmp_path, monkeypatch, is_running):  # noqa: F811
    def is_listed():
        return any(row.get("calls") or row.get("jobs") for row in watcher.status())

    member = start()
    if is_running:
        head, member = member, start(member)
        head.kill(), head.wait()
    with treefold.Cluster(member.address) as watcher, treefold.Cluster(member.address) as cluster:
        job = cluster.submit(Gates(tmp_path).enter, operator.add, range(4), timeout=60)
        wait_until(is_listed)
        with monkeypatch.context() as patch:
            cut_off(cluster, patch)
            command("cancel", job.id, member.address)
            [link] = cluster._session.links.all().values()
            cluster._loop.call(link.control.abort)
            wait_until(lambda: not is_listed())
        assert isinstance(job.exception(), treefold.JobCancelled)


def test_an_order_that_is_lost_with_its_connection_is_not_called_a_success(start, monkeypatch):  # noqa: F811
    def lose_cancels(link, message):
        link.control.abort() if isinstance(message, Cancel) else send(link, message)

    head, send = start(), links.Link.send
    with treefold.Cluster(head.address) as cluster:
        job = cluster.submit(abs, operator.add, range(4))
        wait_until(lambda: cluster.status()[0].get("calls"))
        monkeypatch.setattr(links.Link, "send", lose_cancels)
        status = main(["cancel", job.id, head.address])
        assert job.cancel() and status == 1
