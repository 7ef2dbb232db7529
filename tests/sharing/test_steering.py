"""Names and priorities, `treefold status` and `treefold cancel`, and what a notebook shows."""

import operator
import os
import secrets
import signal
import subprocess
import sys
import time
from html.parser import HTMLParser

import pytest
from gates import Gates

import treefold
from treefold._launch.local import LocalNodes

HOSTILE = """<script>alert("$x$")</script> & 'so'"""


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


class Shared:
    def __init__(self, address, key):
        self._address, self._key, self.clusters = address, key, []
        self.environment = os.environ | {"TREEFOLD_KEY": key, "TREEFOLD_CLUSTER": address}

    def connect(self):
        self.clusters.append(treefold.Cluster(self._address, key=self._key))
        return self.clusters[-1]

    def command(self, *words):
        command = [sys.executable, "-m", "treefold", *words]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True)


@pytest.fixture
def shared():
    nodes = LocalNodes(1, 2, "4GB", key := secrets.token_hex(32))
    yield (shared := Shared(nodes.address, key))
    for cluster in shared.clusters:
        cluster.close()
    nodes.close()


def submit(cluster, gates, count=8, **options):
    return cluster.submit(gates.enter, operator.add, range(count), timeout=90, **options)


def state_of(cluster, job):
    return next((each["state"] for each in cluster.status()[0]["jobs"] if each["id"] == job.id), None)


def test_every_free_core_goes_to_the_higher_priority_although_the_node_has_its_share_of_users(shared, tmp_path):
    low, high = [Gates(tmp_path / f"low {user}") for user in range(3)], Gates(tmp_path / "high")
    jobs = [submit(shared.connect(), gates, priority=-1) for gates in low]
    wait_until(lambda: sum(len(gates.arrived()) for gates in low) == 2)
    urgent = submit(cluster := shared.connect(), high, name="urgent")
    wait_until(lambda: state_of(cluster, urgent) == "ready")
    for gates in low:
        gates.open_all()
    high.open(range(6))
    wait_until(lambda: len(high.arrived()) == 8)
    assert sum(len(gates.arrived()) for gates in low) == 2
    while "its caller is silent" in (shown := shared.command("status").stdout):  # This process had no core.
        pass
    rows = shown.splitlines()[-4:]
    assert rows[0].split()[:2] == [urgent.id, "urgent"] and rows[0].endswith("running on 1 node")
    assert all(row.split()[1] == "enter" and row.endswith("waiting on 1 node") for row in rows[1:])
    high.open_all()
    assert [job.result() for job in (urgent, *jobs)] == [28] * 4


def test_a_higher_priority_passes_the_callers_own_queue(shared, tmp_path):
    cluster, gates = shared.connect(), Gates(tmp_path)
    jobs = [cluster.submit(gates.enter, operator.add, [item]) for item in range(60)]
    wait_until(lambda: len(gates.arrived()) == 2)
    urgent = cluster.submit(abs, operator.add, range(4), priority=1, timeout=60)
    wait_until(lambda: state_of(cluster, urgent) == "ready")
    gates.open([min(gates.arrived())])
    assert urgent.result() == 6
    gates.open_all()
    assert [job.result() for job in jobs] == list(range(60))


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_a_job_is_cancelled_from_another_process_and_others_go_on(shared, tmp_path, has_checkpoint):
    cluster, gates, folder = shared.connect(), Gates(tmp_path), tmp_path / "saved" if has_checkpoint else None
    doomed = submit(cluster, gates, name="line 7", checkpoint=folder)
    wait_until(gates.arrived)
    twins = [submit(cluster, gates, name="twin") for _ in range(2)]
    wait_until(lambda: all(state_of(cluster, job) for job in twins))
    for name, complaint in [("twin", "2 jobs are named"), ("line 8", "no job has")]:
        refused = shared.command("cancel", name)
        assert refused.returncode == 1 and complaint in refused.stderr
    for job, word in [(doomed, "line 7"), (twins[0], twins[0].id)]:
        assert job.id in shared.command("cancel", word).stdout
        with pytest.raises(treefold.JobCancelled, match=r"treefold cancel.* by .+@.+, pid \d+"):
            job.result()
    gates.open_all()
    assert twins[1].result() == 28


def test_a_name_means_the_job_whose_caller_is_there(shared, tmp_path):
    script = "import time, treefold; treefold.map_reduce(time.sleep, max, [600], name='line 7')"
    cluster = shared.connect()
    with subprocess.Popen([sys.executable, "-c", script], env=shared.environment) as first:
        try:
            wait_until(lambda: cluster.status()[0]["jobs"])
            first.send_signal(signal.SIGSTOP)
            wait_until(lambda: cluster.status()[0]["jobs"][0].get("caller_silent"))
            assert "its caller is silent" in shared.command("status").stdout
            second = submit(cluster, Gates(tmp_path), name="line 7")
            wait_until(lambda: state_of(cluster, second))
            assert second.id in shared.command("cancel", "line 7").stdout
            with pytest.raises(treefold.JobCancelled):
                second.result()
        finally:
            first.kill()


@pytest.mark.parametrize(
    "options", [{"name": 7}, {"name": "a\nb"}, {"name": "\ud800"}, {"priority": "high"}, {"priority": 10**30}]
)
def test_a_bad_name_or_priority_is_refused(shared, options):
    with pytest.raises((TypeError, ValueError), match=f"{next(iter(options))} must be"):
        shared.connect().map_reduce(abs, operator.add, range(4), **options)


class Shown(HTMLParser):
    def __init__(self, thing):
        super().__init__()
        self.tags, self.text = set(), ""
        self.feed(thing._repr_html_())

    def handle_starttag(self, tag, _attributes):
        self.tags.add(tag)

    def handle_data(self, data):
        self.text += data


def test_a_notebook_shows_users_text_as_text(shared, tmp_path):
    def fn(item):
        gates.enter(item)
        if item == 7:
            raise ValueError(HOSTILE)
        return item

    cluster, gates = shared.connect(), Gates(tmp_path)
    job = cluster.submit(fn, operator.add, range(8), name=HOSTILE)
    gates.open(range(4))
    wait_until(lambda: "4 of 8 items" in repr(job))
    assert Shown(job).tags == {"pre", "progress"} and "<script>" in Shown(job).text
    assert Shown(cluster).tags == {"pre"} and HOSTILE in Shown(cluster).text and "1 node, 2 workers" in repr(cluster)
    gates.open_all()
    assert HOSTILE in Shown(job.report).text and "failed with ValueError" in Shown(job).text
    assert Shown(job).tags == Shown(job.report).tags == {"pre", "details", "summary", "iframe"}
    cluster.close()
    assert Shown(cluster).text.endswith("closed")
