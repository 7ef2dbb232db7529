"""A restart that is killed or cancelled at any step of moving files aside or back loses nothing."""

import fcntl
import itertools
import os
import signal
import subprocess
import sys
import textwrap
import time

import msgspec
import pytest

from tests.checkpoints.disks import loop_disk
from tests.launch.sites import wait_until
from tests.sharing.test_submit import PRELUDE, Site, printed
from treefold._runs.record import Record, Submission
from treefold._runs.trails import notes_in

pytestmark = pytest.mark.timeout(900)
HOOK = """
import itertools, os, signal, subprocess, sys, time

def hear(event, arguments, steps=itertools.count(1), script=os.getpid()):
    changes = event in ("os.rename", "os.rmdir", "os.mkdir", "os.symlink", "os.link", "os.truncate", "os.utime")
    is_the_runs = event == "os.truncate" or f"/{os.environ['STEP']}/work" in str(arguments)
    if os.getpid() != script and changes and is_the_runs:
        is_idle = event == "os.mkdir" and ("/aside" in arguments[0] or os.path.exists(arguments[0]))
        is_idle |= event == "os.rmdir" and not os.path.isdir(arguments[0])
        if not is_idle and next(steps) == int(os.environ["STEP"]):
            os.write(2, b"fault at %s\\n" % event.encode())
            if os.environ["FAULT"] == "cancel":
                run = os.environ.pop("TREEFOLD_ATTEMPT").partition("/")[0]
                subprocess.Popen([sys.executable, "-m", "treefold", "cancel", run], stdout=subprocess.DEVNULL)
                time.sleep(60)
            os.kill(os.getpid(), signal.SIGKILL)

if os.environ.get("TREEFOLD_ATTEMPT", "").endswith("/2") and "treefold._runs.attempt" in sys.orig_argv:
    sys.addaudithook(hear)
"""
SCRIPT = """
import shutil
shutil.rmtree("old")
os.mkdir("out")
pathlib.Path("out/rows").write_text("head ")
def item(shot):
    pathlib.Path(f"out/{turn}-{shot}").write_text(f"{model + shot}")
    return open("out/rows", "a").write(f"{turn} ")
for turn in range(2):
    model = int(pathlib.Path("model").read_text())
    pathlib.Path("model").write_text(str(model + treefold.map_reduce(item, operator.add, range(2))))
    open("table", "a").write(f"{model} ")
    os.system(f"ln -sfn out/{turn}-0 latest")
    print("answer", sorted(os.listdir("out")), open("out/rows").read())
die_in(int(sys.argv[1]))
"""


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    yield (site := Site(tmp_path_factory.mktemp("site")))
    site.stop_node(signal.SIGINT)


def ending(site, top, dies):
    (folder := top / "work" / "old").mkdir(parents=True)
    for name, text in {"old/image": "old", "model": "1", "table": "before "}.items():
        (folder.parent / name).write_text(text)
    (folder.parent / "latest").symlink_to("old/image")
    row, log = site.outcome(site.submit(folder.parent, SCRIPT, dies))
    paths = (path for path in folder.parent.rglob("*") if path.is_file())
    return row, log, {str(path.relative_to(folder.parent)): path.read_text() for path in paths}


@pytest.mark.parametrize("first", [1, 2])
@pytest.mark.parametrize("fault", ["kill", "cancel"])
def test_a_fault_at_each_step_of_a_restart(site, tmp_path, monkeypatch, fault, first):
    (tmp_path / "sitecustomize.py").write_text(HOOK)
    _, whole, expected = ending(site, tmp_path / "whole", "0")
    for step in itertools.count(first, 2):
        variables = {"PYTHONPATH": str(tmp_path), "STEP": str(step), "FAULT": fault}
        monkeypatch.setattr(site, "variables", site.variables | variables)
        row, log, files = ending(site, tmp_path / f"{step}", "1")
        if row["attempt"] == 2 and row["state"] == "finished":
            break
        print("step", fault, step, row["state"], printed(log, "fault at"))
        if fault == "kill":
            assert (row["state"], files) == ("finished", expected), (step, row, log)
            assert printed(log, "answer")[-2:] == printed(whole, "answer")
        else:  # The rows that were cut off an older file are in the store, and what was removed may be back.
            assert row["state"] == "cancelled", (step, row, log)
            assert {**files, "table": "", "old/image": ""} == {**expected, "table": "", "old/image": ""}, (step, log)
            assert files["table"] == expected["table"] or "table back to 7 bytes; a copy of the rest is in" in log
    assert step > 15


def test_a_database_that_another_run_has_written_to_stays(site, tmp_path):
    text = """
        import sqlite3
        results = sqlite3.connect("results.db", isolation_level=None)
        results.execute("create table if not exists misfits (value)")
        total(1.0)
        connect = "import sqlite3; sqlite3.connect('results.db', isolation_level=None)"
        by_another(connect + ".execute('insert into misfits values (7)')")
        results.execute("insert into misfits values (1)")
        total(2.0)
        die_in(1)
    """
    row, log = site.outcome(site.submit(tmp_path, text))
    assert (row["state"], (tmp_path / "results.db").exists()) == ("stopped", True), log


def test_a_lock_stays_the_same_file(site, tmp_path):
    text = """
        import fcntl
        print("answer", os.path.exists("lock"))
        with open("lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
        total(1.0)
        while not os.path.exists("go"):
            time.sleep(0.01)
        die_in(1)
    """
    run = site.submit(tmp_path, text)
    wait_until((tmp_path / "lock").exists)
    with open(tmp_path / "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        fcntl.flock(lock, fcntl.LOCK_UN)
        (tmp_path / "go").touch()
        row, log = site.outcome(run)
        assert (row["state"], printed(log, "answer")) == ("finished", ["False"] * 2), (row, log)
        assert os.path.samestat(os.fstat(lock.fileno()), os.stat(tmp_path / "lock"))


def test_a_file_that_another_has_open_stays(site, tmp_path):
    text = """
        open("table", "a").write("ours ")
        while not os.path.exists("go"):
            time.sleep(0.01)
        die_in(1)
    """
    run, table = site.submit(tmp_path, text), tmp_path / "table"
    wait_until(lambda: table.exists() and table.read_text())
    with open(table, "a") as theirs:
        (tmp_path / "go").touch()
        row, log = site.outcome(run)
        theirs.write("theirs")
    assert (row["state"], table.read_text()) == ("stopped", "ours theirs"), (row, log)


def test_a_cancel_gives_back_what_items_had_written_over_older_files(site, tmp_path):
    text = """
        for turn in range(2):
            open(f"part-{ATTEMPT}", "w").close()
            open("state", "w").write(f"{turn}")
            list(treefold.imap(lambda name: open(name, "w").write(f"{turn}"), ["image"]))
            time.sleep(900 * (ATTEMPT > 1))
        die_in(1)
    """
    (image := tmp_path / "image").write_text("old")
    run = site.submit(tmp_path, text)
    wait_until(lambda: "attempt 2 begins" in site.run("logs", run).stdout and image.read_text() == "0")
    [copy] = site.folder.glob(f"*/treefold/runs/{run}/aside/1/left{tmp_path}/state")
    assert (copy.read_text(), (tmp_path / "state").read_text()) == ("1", "0")
    site.run("cancel", run)
    row, log = site.outcome(run)
    assert (row["state"], image.read_text(), (tmp_path / "state").read_text()) == ("cancelled", "1", "1"), log
    assert [each.name for each in tmp_path.glob("part-*")] == ["part-1"]


def start_by_hand(store, folder, text, number, *launcher):
    """With no driver, which would end it too. It gives the attempt's record and process."""
    text = (PRELUDE + textwrap.dedent(text)).encode()
    submission = Submission([b"script.py"], bytes(folder / "script.py"), text, bytes(folder), 0o22, "", time.time())
    record = Record(str(store), next(store.iterdir()).name) if number > 1 else Record.create(str(store), submission)
    record.latest().succeed()
    command = [sys.executable, "-BPm", "treefold._runs.attempt", record.place, record.digest, f"{store}-{number}"]
    variables = os.environ | {"TREEFOLD_ATTEMPT": f"{record.id}/{number}"}
    pipe = subprocess.PIPE
    return record, subprocess.Popen([*launcher, *command], env=variables, stdin=pipe, stdout=pipe, text=True)


def test_a_replaced_attempt_writes_nothing_more_to_an_open_file(tmp_path):
    text = """
        latest = open("latest", "r+b", buffering=0)
        latest.write(b"1")
        print("paused")
        sys.stdin.read()
        time.sleep(1.1)  # No successor begins within a second.
        latest.write(b"2")
    """
    (tmp_path / "latest").touch()
    record, script = start_by_hand(tmp_path / "store", tmp_path, text, 1)
    assert script.stdout.readline() == "paused\n"
    record.latest().succeed()
    script.communicate()
    assert (script.returncode, (tmp_path / "latest").read_text()) == (-signal.SIGKILL, "1")


def test_the_last_of_many_quick_appends_is_noted_with_no_further_call(tmp_path):
    text = """
        rows = open("rows", "ab", buffering=0)
        for _ in range(2000):
            rows.write(b"x")
        sys.stdin.read()
    """

    def noted_ends():
        trails = (trail for _, notes in notes_in(record.store / "files") for trail in notes.trails.values())
        return [added.end for trail in trails for added in trail.added]

    record, script = start_by_hand(tmp_path / "store", tmp_path, text, 1)
    with script:
        wait_until(lambda: 2000 in noted_ends())


def test_a_power_cut_loses_no_file_that_was_put_aside_or_back(tmp_path):
    """The store is on another disk, so its notes sync nothing here."""
    text = """
        print(model := open("model").read(), os.path.exists("image"))
        if ATTEMPT != 2:
            open("model", "w").write(f"{model}+")
            open("image", "w").write("image")
    """
    with loop_disk(tmp_path / "disk") as disk:
        subprocess.run([*disk.enter, "sh", "-c", "printf old >model; sync -f ."], check=True)
        for number in (1, 2, 3):
            _, script = start_by_hand(tmp_path / "store", disk.path, text, number, *disk.enter)
            assert script.communicate()[0] == "old False\n"
            if number == 1:
                subprocess.run([*disk.enter, "sync", "image"], check=True)  # It commits the journal, and no other data.
            disk.cut_the_power()
            disk.reboot()


def test_what_is_put_aside_on_another_disk_than_the_stores_is_private_and_unseen(tmp_path):
    text = """
        import shutil
        shutil.rmtree("results")
        print(os.listdir())
    """
    with loop_disk(tmp_path / "disk") as disk:
        subprocess.run(
            [*disk.enter, "sh", "-c", "chmod 1777 .; rmdir lost*; mkdir results; : >results/old"], check=True
        )
        _, script = start_by_hand(tmp_path / "store", disk.path, text, 1, *disk.enter)
        assert (script.communicate()[0], script.returncode) == ("[]\n", 0)
        assert [each.stat().st_mode & 0o777 for each in disk.view.iterdir()] == [0o700]


def test_a_restart_after_an_attempt_of_an_earlier_release_is_stopped(tmp_path):
    record, first = start_by_hand(tmp_path / "store", tmp_path, "print('began')", 1)
    first.communicate()
    record.store.put("files/000001-000000009", msgspec.msgpack.encode({"changed": [b"/model"]}))
    assert start_by_hand(tmp_path / "store", tmp_path, "", 2)[1].communicate()[0] == ""
    assert (tmp_path / "store-2/stopped").read_text().endswith("it ran under another release of treefold")


def test_the_runs_of_a_sweep_share_a_folder(site, tmp_path):
    text = """
        os.makedirs("results", exist_ok=True)
        by_another("open('results/theirs', 'w').write('theirs'); os.makedirs('results/empty', exist_ok=True)")
        np.save("results/ours.npy", total(1.0))
        die_in(1, 2)
    """
    row, log = site.outcome(site.submit(tmp_path, text))
    assert (row["state"], row["attempt"]) == ("finished", 3), (row, log)
    assert sorted(path.name for path in tmp_path.glob("results/*")) == ["empty", "ours.npy", "theirs"]
