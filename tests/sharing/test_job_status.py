"""`treefold status --job`, the jobs that have ended, and `--watch`."""

import json
import operator
import os
import pty
import re
import signal
import subprocess
import sys

import pytest
from gates import Gates
from test_steering import shared, submit, wait_until  # noqa: F401

ESCAPES = "\x1b]0;title\x07\x1b[2J\nline 7"


@pytest.fixture
def site(shared):  # noqa: F811
    def shows(pattern, *options):
        def look():
            seen.append(shared.command("status", *options).stdout)
            print(seen[-1])
            return re.search(pattern, seen[-1])

        seen = []
        wait_until(look)
        return seen[-1]

    shared.shows = shows
    return shared


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_the_one_slow_item_is_named_with_its_node_and_its_age(site, tmp_path, has_checkpoint):
    cluster, gates = site.connect(), Gates(tmp_path)
    gates.open({*range(40)} - {17})
    folder = tmp_path / "saved" if has_checkpoint else None
    # Where a look for writes is slow, as on a busy machine, a node hides it by tasks of several items.
    job = submit(cluster, gates, 40, name="line 7", checkpoint=folder, scratch=True)
    shown = site.shows(r"39 of 40 items after .* s\n.*\nTime left  unknown, since item 17 has run", "--job", "line 7")
    assert re.search(rf"\nitem 17 +{cluster.address} +[\d.]+ s", shown)
    assert "Waits for  the items that are running" in shown
    (node,) = json.loads(site.command("status", "--job", job.id, "--json").stdout)
    assert [task["items"] for each in node["jobs"] for task in each["longest"]] == [[17, 18]]
    gates.open_all()
    assert job.result() == 780
    site.shows(rf"^ENDED JOB.*\n{job.id} +line 7 .* 40 .* ago +succeeded\n$", "--job", "line 7")


def test_a_slow_item_is_named_in_a_task_of_any_length(site, tmp_path):
    """The job looks for writes, as by default. Items behind it in its task are not done, so no count is checked."""
    cluster, gates = site.connect(), Gates(tmp_path)
    gates.open({*range(40)} - {17})
    job = submit(cluster, gates, 40)
    site.shows(
        rf"(?s)Time left  unknown, since item 17 has run.*\nitem 17 +{cluster.address} +[\d.]+ s", "--job", job.id
    )
    gates.open_all()
    assert job.result() == 780


def test_a_job_that_waits_for_cores_is_told_who_has_them_and_later_its_time_left(site, tmp_path, monkeypatch):
    monkeypatch.setenv("LOGNAME", "ana")
    submit(site.connect(), anas := Gates(tmp_path / "ana"), 2)
    wait_until(lambda: len(anas.arrived()) == 2)
    monkeypatch.setenv("LOGNAME", "ben")
    (bens := Gates(tmp_path / "ben")).open_all()
    job = submit(site.connect(), bens, 2000)
    shown = site.shows(r"Waits for  cores on 127.*, beside other jobs of ana \(2 workers\)", "--job", job.id)
    assert "Time left  unknown\n" in shown
    anas.open_all()
    site.shows(r"Time left  about [\d.]+ (s|min)\nWaits for  nothing but its own work", "--job", job.id)


def test_ended_jobs_are_listed_with_their_outcomes_after_their_callers_have_gone(site, tmp_path):
    script = "import time, treefold; treefold.map_reduce(time.sleep, max, [600], name='killed')"
    with site.connect() as cluster:
        for _ in range(30):
            cluster.map_reduce(abs, operator.add, range(2), name="loop")
        with pytest.raises(KeyError):
            cluster.map_reduce(lambda _: {}["secret"], max, range(2), name="broken")
        submit(cluster, Gates(tmp_path), name="unwanted").cancel()
        with subprocess.Popen([sys.executable, "-c", script], env=site.environment) as caller:
            try:
                wait_until(lambda: "killed" in [job["name"] for job in cluster.status()[0]["jobs"]])
            finally:
                caller.kill()
    subprocess.run([sys.executable, "-c", script.replace("600", "0").replace("killed", "brief")], env=site.environment)
    shown = site.shows("lost its caller")
    assert dict(re.findall(r"\n\w{12}  (\w+) .* ago +(.*)", shown)) == {
        "loop": "succeeded (the last of 30 such calls)",
        "broken": "failed with KeyError",
        "unwanted": "was cancelled",
        "killed": "lost its caller",
        "brief": "succeeded",
    }
    refused = site.command("status", "--job", "line 8")
    assert refused.returncode == 1 and "no job has the id or the name 'line 8'" in refused.stderr


def test_a_users_name_stays_text_while_the_job_runs_and_afterwards(site, tmp_path, monkeypatch):
    monkeypatch.setenv("LOGNAME", ESCAPES)
    job = submit(site.connect(), gates := Gates(tmp_path))
    shown = site.shows("RUNNING LONGEST", "--job", job.id) + site.shows(job.id)
    shown += site.shows("beside other jobs", "--job", submit(site.connect(), gates).id)
    gates.open_all()
    shown += site.shows("succeeded", "--job", job.id) + site.shows("succeeded")
    assert shown.count(ascii(ESCAPES)[1:-1]) >= 6 and shown.replace("\n", "").isprintable()


@pytest.mark.parametrize("is_a_terminal", [False, True])
def test_watch_follows_a_job_from_before_it_begins_until_ctrl_c(site, tmp_path, is_a_terminal):
    def read_until(text):
        while text not in seen:
            seen.extend(os.read(ours, 4096))

    (ours, its), seen, gates = pty.openpty() if is_a_terminal else os.pipe(), bytearray(), Gates(tmp_path)
    command = ["env", "--default-signal=INT", sys.executable, "-m", "treefold", "status", "--job", "line 7", "--watch"]
    with open(ours), open(its, "w"), subprocess.Popen(command, env=site.environment, stdout=its) as watcher:
        try:
            read_until(b"no job has")
            submit(site.connect(), gates, name="line 7")
            read_until(b"item 0 ")
            gates.open_all()
            read_until(b"ENDED JOB")
        finally:
            watcher.send_signal(signal.SIGINT)
        assert watcher.wait() == 130
    assert (b"\x1b[H" in seen) == is_a_terminal


def test_a_call_that_raises_in_its_last_step_has_not_succeeded(site):
    with pytest.raises(TypeError):
        site.connect().map_reduce(abs, lambda a, b: a + b, range(2), initial="text", name="late")
    assert "failed with TypeError" in site.shows(r"ENDED JOB.*\n.*late")
