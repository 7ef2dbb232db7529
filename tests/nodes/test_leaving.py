"""A node that is told to leave hands over its finished work, so that no item is mapped twice."""

import contextlib
import operator
import os
import secrets
import signal
import subprocess
import sys
import time
import types
from collections import Counter

import numpy as np
import psutil
import pytest

import treefold
from treefold._driver.links import Link
from treefold._engine.core.messages import Ping
from treefold._engine.core.timings import NO_NODES_S

TREEFOLD = [sys.executable, "-m", "treefold"]
COUNT = 48


def dense(item):
    return np.random.default_rng(item).standard_normal((500, 500), "f4")


def window(item):
    return treefold.Window(dense(item)[:100], (5 * item, 0), (500, 500))


def with_a_side(item):
    return {"image": dense(item), "shots": treefold.Collect([item]), "maybe": dense(item) if item % 7 == 0 else None}


def mix(a, b):
    return np.sqrt(a * a + b * b).astype("f4") if a.any() else b


KINDS = {
    "dense": (dense, operator.add),
    "windows": (window, operator.add),
    "sides": (with_a_side, treefold.add),
    "whole": (dense, mix),
    "gathered": (lambda item: [bytes([item]) * 100_000], operator.add),
    "numbers": (lambda item: 1 / (item + 3), operator.add),
}


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


class Site:
    """Nodes that join each other, and jobs whose items are counted and begin only while there is an allowance."""

    def __init__(self, folder):
        self.folder, self.key, self.nodes = folder, secrets.token_hex(32), {}
        self.environment = os.environ | {"TREEFOLD_KEY": self.key}

    def start(self, listen="127.0.0.1:0", program=TREEFOLD, memory="2GB"):
        seeds = [address for address, node in self.nodes.items() if node.poll() is None]
        command = [*program, "node", "--listen", listen, "--workers", "2", "--memory", memory]
        node = subprocess.Popen(
            [*command, "--join", ",".join(seeds)], env=self.environment, stdout=subprocess.PIPE, text=True
        )
        with node.stdout:
            self.nodes[address := node.stdout.readline().split()[-1]] = node
        return address

    def submit(self, cluster, kind, **options):
        (fn, op), folder = KINDS[kind], self.folder

        def counted(item):
            with open(folder / f"{kind}.log", "a") as log:
                log.write(f"{item}\n")
            while time.sleep(0.06) or not (folder / f"open {item}").exists():  # quicker items would share a task
                pass
            return fn(item)

        return cluster.submit(counted, op, range(COUNT), timeout=90, scratch=True, check_op=False, **options)

    def begun(self, kind):
        log = self.folder / f"{kind}.log"
        return Counter(map(int, log.read_text().split())) if log.exists() else Counter()

    def open(self, items):
        for item in items:
            (self.folder / f"open {item}").touch()

    def drain(self, address):
        return subprocess.Popen([*TREEFOLD, "drain", address], env=self.environment)


@pytest.fixture
def site(tmp_path):
    yield (site := Site(tmp_path))
    for node in site.nodes.values():
        node.kill()
        node.wait()


def check_result(job, kind):
    np.testing.assert_equal(job.result(), treefold.serial_map_reduce(*KINDS[kind], range(COUNT), check_op=False))


def is_leaving(cluster, address):
    return any(node["address"] == address and node.get("leaving") for node in cluster.status())


def test_jobs_of_every_kind_finish_on_nodes_that_are_replaced_in_turn(site):
    address = site.start()
    with treefold.Cluster(address, key=site.key) as cluster:
        jobs = {kind: site.submit(cluster, kind) for kind in KINDS}
        site.open(range(COUNT - 1))
        for turn in (1, 2, 3):
            wait_until(lambda: sum(len(site.begun(kind)) for kind in KINDS) >= 30 * turn)  # noqa: B023
            earlier, address = address, site.start()
            wait_until(lambda: any(node["address"] == address for node in cluster.status()))  # noqa: B023
            if turn == 3:
                site.open([COUNT - 1])
            site.nodes[earlier].terminate()
            assert site.nodes[earlier].wait(60) == 0
        for kind, job in jobs.items():
            check_result(job, kind)
            assert [item for item, times in site.begun(kind).items() if times > 1] in ([], [COUNT - 1]), kind
            assert "left" in {node.outcome for node in job.report.nodes}
            assert "lost" not in {node.outcome for node in job.report.nodes}


@pytest.mark.parametrize("kind", ["dense", "whole"])
def test_a_drained_node_hands_over_at_once_what_is_finished_and_then_what_was_running(site, kind):
    first = site.start()
    with treefold.Cluster(first, key=site.key) as cluster:
        seen = []
        job = site.submit(cluster, kind, progress=seen.append)
        site.open(set(range(20)) - {3})
        wait_until(lambda: 20 in site.begun(kind))
        with site.drain(first) as drain:
            wait_until(lambda: seen and "leaving" in seen[-1].waiting_for)
            site.start()
            site.open(range(21, COUNT))
            wait_until(lambda: seen[-1].items_done == COUNT - 2)
            assert drain.poll() is None and is_leaving(cluster, first)
            site.open([3, 20])
            assert drain.wait(60) == site.nodes[first].wait(60) == 0
        check_result(job, kind)
    assert site.begun(kind) == Counter(range(COUNT))


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_the_last_node_of_a_checkpointed_call_waits_for_an_heir(site, is_cancelled):
    first = site.start()
    with treefold.Cluster(first, key=site.key) as cluster:
        session = cluster._session
        job = site.submit(cluster, "numbers", checkpoint=site.folder / "saved")
        site.open(range(6))
        wait_until(lambda: len(site.begun("numbers")) >= 8)  # The running items are the last of the first section.
        pinged_at = session._pinged_at
        wait_until(lambda: session._pinged_at > pinged_at)
        with site.drain(first) as drain:
            wait_until(lambda: is_leaving(cluster, first))
            site.open(range(COUNT))
            with pytest.raises(subprocess.TimeoutExpired):
                site.nodes[first].wait(3)
            job.cancel() if is_cancelled else site.start()
            assert drain.wait(60) == site.nodes[first].wait(60) == 0
        if not is_cancelled:
            check_result(job, "numbers")


def test_a_node_that_sits_the_call_out_is_no_heir(site, monkeypatch):
    told, first, small = {}, site.start(), site.start(memory="300MB")

    def send(link, message, real=Link.send):
        if isinstance(message, Ping) and message.jobs:
            told[link.facts.address] = message.has_other_nodes
        real(link, message)

    monkeypatch.setattr(Link, "send", send)
    with treefold.Cluster([first, small], key=site.key, min_nodes=2) as cluster:
        job = site.submit(cluster, "numbers", memory_per_item="500MB")
        wait_until(lambda: told == {first: False, small: True})
        job.cancel()


def test_what_is_finished_is_safe_before_a_running_item_ends(site):
    first = site.start()
    with treefold.Cluster(first, key=site.key) as cluster:
        job = site.submit(cluster, "dense")
        site.open(set(range(20)) - {3})
        wait_until(lambda: 20 in site.begun("dense"))
        second = site.start()
        site.nodes[first].terminate()
        (run,) = cluster._session.runs.values()
        finished = set(range(20)) - {3}

        def inherited():
            heirs = [member for member in list(run.coordinator.members.values()) if member.address == second]
            return {item for heir in heirs for items in heir.heard.done for item in range(*items)}

        site.open(range(21, COUNT))
        wait_until(lambda: inherited() >= finished)
        site.nodes[first].kill()
        site.open([3, 20])
        check_result(job, "dense")
    assert site.begun("dense") == Counter([*range(COUNT), 3, 20])


def test_a_worker_that_dies_of_sigterm_just_before_its_node_has_it_uses_up_no_retry(site):
    first = site.start()
    with treefold.Cluster(first, key=site.key) as cluster:
        job = site.submit(cluster, "whole", retries=0)
        wait_until(lambda: {0, 1} <= site.begun("whole").keys())
        site.start()
        wait_until(lambda: len(cluster.status()) == 2)
        (zygote,) = psutil.Process(site.nodes[first].pid).children()
        zygote.children()[0].terminate()
        time.sleep(0.1)
        site.nodes[first].terminate()
        site.open(range(COUNT))
        check_result(job, "whole")


@pytest.mark.parametrize("options", [{}, {"on_error": lambda item, error: 0}], ids=["plain", "on_error"])
def test_an_item_that_fails_once_its_node_has_sigterm_is_mapped_elsewhere(site, options):
    def fn(item):
        if item == 0 and not (folder / "begun").exists():
            (folder / "begun").touch()
            wait_until((folder / "signalled").exists)
            raise RuntimeError("the solver was terminated")
        return 1

    first, folder = site.start(), site.folder
    with treefold.Cluster(first, key=site.key) as cluster:
        job = cluster.submit(fn, operator.add, range(8), timeout=90, **options)
        wait_until((folder / "begun").exists)
        site.start()
        site.nodes[first].terminate()
        wait_until(lambda: is_leaving(cluster, first))
        (folder / "signalled").touch()
        assert job.result() == 8


@pytest.mark.parametrize("options", [{}, {"on_error": lambda item, error: 0}], ids=["plain", "on_error"])
def test_a_program_that_dies_of_sigterm_just_before_its_node_has_it_fails_no_item(site, options):
    def pause(seconds):
        """The node's signal comes within the worker's pause, however slow the machine is."""
        (folder / "pause").write_text(str(seconds))
        os.kill(node, signal.SIGTERM)
        wait_until((folder / "signalled").exists)

    def fn(item):
        if item == 0 and not (folder / "begun").exists():
            (folder / "begun").touch()
            wait_until((folder / "joined").exists)
            sys.modules["treefold._worker.programs"].time = types.SimpleNamespace(sleep=pause)
            subprocess.run(["sh", "-c", "kill $$"], check=True)
        return 1

    first, folder = site.start(), site.folder
    node = site.nodes[first].pid
    with treefold.Cluster(first, key=site.key) as cluster:
        job = cluster.submit(fn, operator.add, range(8), timeout=90, **options)
        wait_until((folder / "begun").exists)
        site.start()
        wait_until(lambda: len(cluster.status()) == 2)
        (folder / "joined").touch()
        wait_until(lambda: is_leaving(cluster, first))
        (folder / "signalled").touch()
        assert job.result() == 8
    assert float((folder / "pause").read_text()) >= 0.1


def test_a_worker_that_alone_gets_sigterm_is_named_if_busy_and_replaced_if_idle(site):
    with treefold.Cluster(site.start(), key=site.key) as cluster:
        idle = psutil.Process(cluster.map_reduce(lambda _: os.getpid(), max, range(1)))
        zygote = idle.parent()
        idle.terminate()
        idle.wait(60)
        wait_until(lambda: zygote.status() == psutil.STATUS_SLEEPING)  # It has told the node,
        cluster.status()  # which has read that.
        assert cluster.map_reduce(abs, operator.add, range(4), retries=0) == 6
        with pytest.raises(treefold.WorkerCrashed, match="signal 15"):
            cluster.map_reduce(lambda _: signal.raise_signal(signal.SIGTERM), max, range(1), retries=0)


def test_a_sigterm_to_the_workers_too_uses_up_no_retry(site):
    first = site.start()
    with treefold.Cluster(first, key=site.key) as cluster:
        job = site.submit(cluster, "whole", retries=0)
        site.open(range(20))
        wait_until(lambda: {20, 21} <= site.begun("whole").keys())
        node = psutil.Process(site.nodes[first].pid)
        for process in [node, *node.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.terminate()
        site.start()
        site.open(range(COUNT))
        check_result(job, "whole")
    assert site.begun("whole") == Counter([*range(COUNT), 20, 21])


def test_the_last_node_finishes_a_job_that_it_has_begun_all_of(site):
    with treefold.Cluster(address := site.start(), key=site.key) as cluster:
        job = site.submit(cluster, "dense")
        site.open(range(COUNT - 1))
        wait_until(lambda: len(site.begun("dense")) == COUNT)
        site.nodes[address].terminate()
        wait_until(lambda: is_leaving(cluster, address))
        site.open([COUNT - 1])
        check_result(job, "dense")
        assert site.nodes[address].wait(60) == 0


@pytest.mark.parametrize(("number", "has_a_job"), [(signal.SIGTERM, False), (signal.SIGINT, True)])
def test_an_idle_node_stops_at_once_and_so_does_any_on_sigint(site, number, has_a_job):
    with contextlib.closing(treefold.Cluster(address := site.start(), key=site.key)) as cluster:
        assert cluster.map_reduce(abs, operator.add, range(4)) == 6
        if has_a_job:
            site.submit(cluster, "numbers")
            wait_until(lambda: site.begun("numbers"))
        site.nodes[address].send_signal(number)
        assert site.nodes[address].wait(8) == 0


def test_a_job_goes_on_beside_a_node_that_comes_back_with_another_protocol(site, caplog):
    newer = "import treefold._engine.wire.protocol as p; p.VERSION += 1; from treefold._cli import main; main()"
    addresses = [site.start(), site.start()]
    with treefold.Cluster(addresses, min_nodes=2, key=site.key) as cluster:
        job = site.submit(cluster, "dense")
        wait_until(lambda: len(site.begun("dense")) == 4)
        with site.drain(addresses[0]) as drain:
            wait_until(lambda: is_leaving(cluster, addresses[0]))
            site.open(site.begun("dense"))
            assert drain.wait(60) == site.nodes[addresses[0]].wait(60) == 0
        site.start(addresses[0], [sys.executable, "-c", newer])
        site.open(range(COUNT))
        check_result(job, "dense")
        assert cluster.map_reduce(abs, operator.add, range(4), timeout=30) == 6
    with treefold.Cluster(addresses, key=site.key) as cluster:
        assert cluster.map_reduce(abs, operator.add, range(4), timeout=30) == 6
        wait_until(lambda: "of treefold's protocol" in caplog.text)


def test_a_node_with_the_last_releases_protocol_is_not_used(site, caplog):
    """Editable installs have no builds to tell them apart."""
    older = "import treefold._engine.wire.protocol as p; p.VERSION = 8; from treefold._cli import main; main()"
    addresses = [site.start(), site.start("127.0.0.1:0", [sys.executable, "-c", older])]
    with treefold.Cluster(addresses, key=site.key) as cluster:
        assert cluster.map_reduce(abs, operator.add, range(4), timeout=30) == 6
        wait_until(lambda: "of treefold's protocol" in caplog.text)


@pytest.mark.filterwarnings("ignore:on_error gave")
@pytest.mark.parametrize("is_drained", [True, False], ids=["drained", "terminated"])
def test_a_bad_item_waits_for_a_node_that_may_be_restarting_but_not_for_one_drained_before_the_call(site, is_drained):
    def migrate(shot):
        if shot == 13:
            raise OSError("shot 13 cannot be read")
        return shot

    first, second = site.start(), site.start()
    with treefold.Cluster(first, key=site.key, min_nodes=2) as cluster:
        site.drain(second).wait() if is_drained else site.nodes[second].terminate()
        wait_until(cluster._session.links.lately_gone)
        seen, began = [], time.monotonic()
        job = cluster.submit(migrate, operator.add, range(20), on_error=lambda *_: 0, progress=seen.append)
        wait_until(lambda: job.done() or (seen and "another node" in seen[-1].waiting_for and not is_drained))
        if not is_drained:
            site.start(second)
        assert job.result() == 190 - 13
        assert len(job.report.nodes) == 2 - is_drained
        assert not is_drained or time.monotonic() < began + NO_NODES_S / 2


def test_a_node_is_drained_by_any_of_its_names(site):
    address = site.start()
    names = (address.replace("127.0.0.1", name) for name in ("localhost", "LOCALHOST"))
    assert site.drain(",".join([address, *names])).wait() == 0
    assert site.nodes[address].wait() == 0


def test_nothing_is_drained_if_a_node_is_misnamed(site):
    stopped, address = site.start(), site.start()
    site.nodes[stopped].terminate()
    site.nodes[stopped].wait()
    assert site.drain(f"{address},{stopped}").wait() == 1
    with treefold.Cluster(address, key=site.key) as cluster:
        assert cluster.map_reduce(abs, operator.add, range(4), timeout=30) == 6
