"""A restart that is killed or cancelled at any step of moving files aside or back loses nothing."""

import itertools
import signal

import pytest

from tests.sharing.test_submit import Site, printed

pytestmark = pytest.mark.timeout(900)
HOOK = """
import itertools, os, signal, subprocess, sys, time

def hear(event, arguments, steps=itertools.count(1), script=os.getpid()):
    changes = event in ("os.rename", "os.rmdir", "os.mkdir", "os.symlink", "os.link", "os.truncate", "os.utime")
    if os.getpid() != script and changes and (event == "os.truncate" or "/work" in str(arguments)):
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
