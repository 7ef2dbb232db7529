"""What ends a submitted run and what does not, and what is left of it then."""

import json
import os
import signal
import subprocess

import msgspec
import pytest

from tests.launch.sites import wait_until
from tests.launch.users import is_running
from tests.sharing.accounts import needs_root
from tests.sharing.test_submit import PRELUDE, TREEFOLD, Site, printed
from tests.storage.mock_s3 import mock_s3
from treefold._engine.node.tickets import Kept, start
from treefold._engine.wire.run_messages import Errand

pytestmark = pytest.mark.timeout(600)
SECRET = "a-made-up-secret"


@pytest.fixture
def site(tmp_path):
    (folder := tmp_path / "site").mkdir()
    yield (site := Site(folder))
    site.stop_node(signal.SIGINT)


def submit_to(site, store, folder, text, **variables):
    (folder / "script.py").write_text(PRELUDE + text)
    command = [*TREEFOLD, "submit", "--store", store, "script.py"]
    return subprocess.check_output(command, env=site._as("caller") | variables, cwd=folder, text=True).strip()


def has_a_secret(site, secret=SECRET):
    tickets = [path for path in site.folder.glob("node/treefold/tickets/*/run-*") if not path.suffix]
    return any(secret.encode() in path.read_bytes() for path in tickets)


def test_a_failed_run_keeps_its_saves(site, tmp_path):
    row, _ = site.outcome(site.submit(tmp_path, "total(1.0); sys.exit(3)"))
    assert (row["state"], row["exit_status"], row["attempt"]) == ("failed", 3, 1)
    assert row["saved_bytes"] > 0


PROGRESS = {
    "unsaved calls": """
        for turn in (1, 2, 3, 4):
            list(treefold.imap(abs, [turn]))
            die_in(turn)
    """,
    "items in the script's own checkpoint": """
        import threading
        def check_health():  # How often it does so depends on how long the attempt lasts.
            for turn in range(3 if ATTEMPT == 1 else 1):
                treefold.map_reduce(abs, operator.add, range(500 + turn), checkpoint="health")
        (thread := threading.Thread(target=check_health)).start()
        thread.join()
        def warn_after_a_new_item():
            while not any(job["name"] == f"long{ATTEMPT}" and job["running"] for job in cluster.status()[0]["jobs"]):
                time.sleep(0.05)
            os.kill(os.getpid(), signal.SIGUSR1)  # It saves what it has begun, and then ends.
        fn = lambda _: time.sleep(0.2) or 0
        if ATTEMPT < 5:
            cluster = treefold.Cluster(os.environ["TREEFOLD_CLUSTER"])
            threading.Thread(target=warn_after_a_new_item).start()
            cluster.map_reduce(fn, max, range(9999), checkpoint="saved", name=f"long{ATTEMPT}")
    """,
}


@pytest.mark.parametrize("case", PROGRESS)
def test_four_kills_with_progress_do_not_stop_a_run(site, tmp_path, case):
    row, log = site.outcome(site.submit(tmp_path, PROGRESS[case]))
    assert (row["state"], row["attempt"]) == ("finished", 5), (row, log)


@pytest.mark.parametrize(("is_its_own", "attempts", "answer"), [(True, 2, "10"), (False, 1, "none")])
def test_a_script_hears_of_lost_nodes_only_if_they_are_not_its_runs(site, tmp_path, is_its_own, attempts, answer):
    text = f"""
        if ATTEMPT == 1:
            import socket
            (closed := socket.socket()).bind(("127.0.0.1", 0))
            os.environ["TREEFOLD_CLUSTER"] = "%s:%s" % closed.getsockname()
            if {is_its_own}:  # `test_runs_under_slurm` really loses them.
                os.environ["TREEFOLD_RUNS_CLUSTER"] = os.environ["TREEFOLD_CLUSTER"]
        try:
            print("answer", treefold.map_reduce(abs, operator.add, range(5)))
        except Exception:
            print("answer none")
    """
    row, log = site.outcome(site.submit(tmp_path, text))
    assert (row["state"], row["attempt"], printed(log, "answer")) == ("finished", attempts, [answer]), (row, log)


def test_a_name_that_the_script_could_not_open_is_no_lost_file(site, tmp_path):
    row, log = site.outcome(site.submit(tmp_path, "try: open('x' * 300, 'w')\nexcept OSError: total(1.0)"))
    assert (row["state"], row["attempt"]) == ("finished", 1), (row, log)


def test_a_node_that_only_has_the_ticket_leaves_a_healthy_run_alone(site, tmp_path):
    run = site.submit(tmp_path, "os.mkdir('began'); time.sleep(900)")
    wait_until((tmp_path / "began").exists)
    (ticket,) = site.folder.glob(f"node/treefold/tickets/*/{run}")
    ticket, _ = msgspec.msgpack.decode(ticket.read_bytes(), type=Kept)
    command = [*TREEFOLD, "node", "--listen", "127.0.0.1:0", "--workers", "1", "--memory", "1GB"]
    with subprocess.Popen(command, env=site._as("other"), stdout=subprocess.PIPE, text=True) as other:
        try:
            errand = Errand(ticket, b"", site.variables["TREEFOLD_KEY"], other.stdout.readline().split()[-1], 1, 0)
            with start("minder", errand) as minder:
                wait_until(lambda: minder.poll() is not None or attempt_of(site, run) > 1)
                minder.kill()
        finally:
            other.send_signal(signal.SIGINT)
    assert (minder.returncode, attempt_of(site, run)) == (0, 1)


def attempt_of(site, run):
    return json.loads(site.run("status", "--run", run, "--json").stdout)["attempt"]


@needs_root
def test_a_run_says_that_its_store_is_full_and_can_be_cancelled(tmp_path):
    (store := tmp_path / "store").mkdir()
    if subprocess.call(["mount", "-n", "-t", "tmpfs", "-o", "mode=700,size=1m", "none", store]):
        pytest.skip("it needs to mount a small disk")
    site = Site(tmp_path)
    try:
        run = submit_to(site, store, tmp_path, "total(1.0); os.mkdir(f'pid-{os.getpid()}'); time.sleep(900)")
        (pid,) = wait_until(lambda: [int(path.name[4:]) for path in tmp_path.glob("pid-*")])

        def says_so(*words):
            subprocess.run(f"cat /dev/zero >> {store}/other", shell=True, stderr=subprocess.DEVNULL)
            return "space left" in site.run("status", *words).stdout

        wait_until(lambda: says_so("--run", run) and says_so())
        assert site.run("cancel", run).returncode == 0
        row, _ = site.outcome(run)
        assert (row["state"], row["saved_bytes"]) == ("cancelled", 0)
        wait_until(lambda: not is_running(pid))
    finally:
        site.stop_node(signal.SIGINT)
        subprocess.run(["umount", "-n", "--lazy", store], check=True)


def test_no_secret_stays_on_a_nodes_disk(site, tmp_path, monkeypatch):
    pytest.importorskip("obstore")
    with mock_s3(monkeypatch) as server:
        variables = server.environment | {"AWS_SECRET_ACCESS_KEY": SECRET, "HTTP_UNUSED_PROXY": SECRET}
        text = "print('answer', 7)\nwhile not os.path.exists('go'): time.sleep(0.01)"
        run = submit_to(site, "s3://bucket/runs", tmp_path, text, **variables)
        assert has_a_secret(site)
        (tmp_path / "go").touch()
        assert site.run("wait", run, machine="laptop").returncode == 0
        wait_until(lambda: not has_a_secret(site))
        assert site.run("wait", run, machine="laptop").returncode == 0
        site.variables |= server.environment
        assert printed(site.run("logs", run, machine="laptop").stdout, "answer") == ["7"]


def test_a_script_may_set_other_credentials_and_fork(site, tmp_path, monkeypatch):
    pytest.importorskip("obstore")
    text = """
import multiprocessing
os.environ["AWS_ENDPOINT_URL"] = os.environ["OTHER_ENDPOINT"]
def line(_):
    return treefold.map_reduce(abs, operator.add, range(4), checkpoint="saved")
with multiprocessing.get_context("fork").Pool(1) as pool:
    print("answer", pool.map(line, [0]), treefold.map_reduce(abs, operator.add, range(5)))
"""
    with mock_s3(monkeypatch) as server, mock_s3(monkeypatch) as other:
        other.fate = lambda *_: "403"
        site.variables |= server.environment | {"OTHER_ENDPOINT": other.environment["AWS_ENDPOINT_URL"]}
        row, log = site.outcome(submit_to(site, "s3://bucket/runs", tmp_path, text))
    assert (row["state"], row["attempt"], printed(log, "answer")) == ("finished", 1, ["[6] 10"]), (row, log)


@pytest.mark.parametrize("fault", ["none", "killed", "restarted"])
def test_a_run_that_its_store_refuses_says_so_and_can_be_cancelled(site, tmp_path, monkeypatch, fault):
    pytest.importorskip("obstore")
    with mock_s3(monkeypatch) as server, mock_s3(monkeypatch) as renewed:
        renewed.objects = server.objects  # It stands for the same store with new credentials.
        variables = server.environment | {"AWS_SECRET_ACCESS_KEY": SECRET}
        text = "os.mkdir(f'pid-{os.getpid()}'); time.sleep(900)"
        run = submit_to(site, "s3://bucket/runs", tmp_path, text, **variables)
        (pid,) = wait_until(lambda: [int(path.name[4:]) for path in tmp_path.glob("pid-*")])
        server.fate = lambda method, key: "403"
        wait_until(lambda: "waiting: its store fails" in site.run("status").stdout)
        if fault == "killed":
            os.kill(pid, signal.SIGKILL)
        elif fault == "restarted":
            site.stop_node(signal.SIGINT)
            site.start_node()
            wait_until(lambda: "waiting: a node cannot drive it" in site.run("status").stdout)
        site.variables |= renewed.environment
        assert site.run("cancel", run).returncode == 0
        assert "was cancelled" in site.run("status").stdout
        wait_until(lambda: not (has_a_secret(site) or is_running(pid)))
