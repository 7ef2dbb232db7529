"""A call computes with one build of each package, whatever is installed while it runs."""

import collections
import contextlib
import fcntl
import importlib
import operator
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import treefold
from tests.memory.gauge import wait_until


def install_files(site, name, version, files):
    site.mkdir(exist_ok=True)
    before = site.stat().st_mtime_ns
    for old in site.glob(f"{name}-*"):
        shutil.rmtree(old)
    for path, text in files.items():
        (site / path).parent.mkdir(exist_ok=True)
        (site / path).write_text(text)
    (info := site / f"{name}-{version}.dist-info").mkdir()
    (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n")
    (info / "RECORD").write_text("".join(f"{path},,\n" for path in files))
    os.utime(site, ns=(before + 10**9,) * 2)  # The file system's clock may not have moved.


def install(site, version):
    install_files(site, "wavelib", version, {"wavelib.py": f"BUILD = {version}"})


def install_front(site):
    text = "try:\n    from wavelib import BUILD\nexcept ImportError:\n    BUILD = 0"
    install_files(site, "front", 1, {"front.py": text})


def fronts_build(_):
    import front

    return collections.Counter([front.BUILD])


def meeting(folder, count):
    """An `fn` that goes on once so many workers have begun it, and is too slow for one to overtake another."""

    def fn(item):
        build = fronts_build(item)
        os.makedirs(folder / str(os.getpid()), exist_ok=True)
        while len(os.listdir(folder)) < count:
            time.sleep(0.01)
        time.sleep(0.1)
        return build

    return fn


@pytest.fixture
def start_node(monkeypatch):
    """It has one worker unless told otherwise, and `site` first on its path."""
    monkeypatch.setenv("TREEFOLD_KEY", secrets.token_hex(32))
    with contextlib.ExitStack() as stack:

        def start(site, listen="127.0.0.1:0", join="", workers=1):
            site.mkdir(exist_ok=True)
            path = os.pathsep.join(filter(None, [str(site), os.environ.get("PYTHONPATH")]))
            variables = os.environ | {"PYTHONPATH": path, "PYTHONDONTWRITEBYTECODE": "1"}
            command = [sys.executable, "-m", "treefold", "node", "--listen", listen, f"--workers={workers}"]
            command += ["--join", join] if join else []
            node = stack.enter_context(subprocess.Popen(command, env=variables, stdout=subprocess.PIPE, text=True))
            stack.callback(node.send_signal, signal.SIGINT)
            node.address = node.stdout.readline().split()[-1]
            return node

        yield start


def pausing_at(item, folder):
    """An `fn` that waits in that item, after its import, until the gate is closed."""

    def fn(i):
        import wavelib

        if i == item:
            with open(folder / "pid", "w") as file:
                print(os.getpid(), file=file)
            with open(folder / "gate") as gate:  # A checkpoint sees no change in it.
                fcntl.flock(gate, fcntl.LOCK_SH)
        return collections.Counter([wavelib.BUILD])

    return fn


def paused_worker(job, folder):
    while not ((folder / "pid").exists() and (pid := (folder / "pid").read_text())):
        assert not job.done(), job.result()
        time.sleep(0.01)
    return int(pid)


@pytest.fixture
def gate(tmp_path):
    with open(tmp_path / "gate", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield file


@pytest.mark.parametrize("item", [0, 5])
@pytest.mark.parametrize("is_the_callers", [True, False])
@pytest.mark.parametrize("has_checkpoint", [True, False])
def test_a_job_whose_workers_have_loaded_the_old_build_finishes(
    start_node, gate, tmp_path, monkeypatch, item, is_the_callers, has_checkpoint
):
    install(site := tmp_path / "site", 1)
    if is_the_callers:
        monkeypatch.syspath_prepend(site)
    with treefold.Cluster(start_node(site).address) as cluster:
        checkpoint = tmp_path / "saved" if has_checkpoint else None
        job = cluster.submit(fn := pausing_at(item, tmp_path), operator.add, range(16), checkpoint=checkpoint)
        paused_worker(job, tmp_path)
        install(site, 2)
        gate.close()
        assert job.result() == {1: 16}
        assert cluster.map_reduce(fn, operator.add, range(16), checkpoint=checkpoint) == {2: 16}


@pytest.mark.parametrize("fault", ["worker", "node"])
def test_a_new_worker_with_the_new_build_adds_nothing_to_the_sum(start_node, gate, tmp_path, fault):
    install(site := tmp_path / "site", 1)
    node = start_node(site)
    with treefold.Cluster(node.address) as cluster:
        checkpoint = tmp_path / "saved" if fault == "node" else None
        job = cluster.submit(pausing_at(8, tmp_path), operator.add, range(16), checkpoint=checkpoint)
        worker = paused_worker(job, tmp_path)
        install(site, 2)
        if fault == "node":
            node.send_signal(signal.SIGINT)
            node.wait()
            start_node(site, node.address)
        else:
            os.kill(worker, signal.SIGKILL)
        gate.close()
        with pytest.raises(treefold.EnvironmentMismatch, match="wavelib is 2 there and 1 where the job began"):
            job.result()


@pytest.mark.parametrize("encoding", ["utf-8", "latin-1"], ids=["plain", "beside unreadable metadata"])
def test_a_node_that_restarts_during_a_job_has_the_libraries_of_an_added_folder(
    start_node, gate, tmp_path, monkeypatch, encoding
):
    (unused := tmp_path / "added" / "tools.egg-info").mkdir(parents=True)
    (unused / "PKG-INFO").write_text("Metadata-Version: 1.1\nName: tools\nVersion: 1.0\nAuthor: José\n", encoding)
    install(tmp_path / "added", 1)
    monkeypatch.syspath_prepend(tmp_path / "added")
    node = start_node(tmp_path / "site")
    with treefold.Cluster(node.address) as cluster:
        job = cluster.submit(pausing_at(8, tmp_path), operator.add, range(16))
        paused_worker(job, tmp_path)
        node.send_signal(signal.SIGINT)
        node.wait()
        start_node(tmp_path / "site", node.address)
        gate.close()
        assert job.result() == {1: 16}


@pytest.mark.parametrize("build", [2, 1], ids=["as it was", "with the old build"])
def test_a_call_waits_for_the_only_node_with_its_build_while_that_restarts(start_node, tmp_path, monkeypatch, build):
    for version in 1, 2:
        install(tmp_path / str(version), version)
    monkeypatch.syspath_prepend(tmp_path / "2")
    old, new = start_node(tmp_path / "1"), start_node(tmp_path / "2")
    with treefold.Cluster([old.address, new.address], min_nodes=2) as cluster:
        new.send_signal(signal.SIGINT)
        new.wait()
        wait_until(lambda: len(cluster._session.links.by_node) == 1)
        with pytest.warns(UserWarning, match="wavelib is 1 there"):
            job = cluster.submit(pausing_at(None, tmp_path), operator.add, range(4))
        start_node(tmp_path / str(build), new.address)
        if build == 2:
            assert job.result() == {2: 4}
        else:
            assert isinstance(job.exception(), treefold.EnvironmentMismatch)


def test_a_node_that_is_upgraded_during_a_job_sits_out(start_node, tmp_path, monkeypatch):
    def fn(_):
        import wavelib

        Path(wavelib.__file__).with_name("pid").write_text(str(os.getpid()))
        while not os.path.exists(tmp_path / "go") and wavelib.BUILD == 1:
            time.sleep(0.01)
        return wavelib.BUILD

    for name in "kept", "upgraded":
        install(tmp_path / name, 1)
    monkeypatch.syspath_prepend(tmp_path / "kept")
    addresses = [start_node(tmp_path / name).address for name in ("kept", "upgraded")]
    with treefold.Cluster(addresses, min_nodes=2) as cluster, pytest.warns(UserWarning, match="wavelib is 2 there"):
        job = cluster.submit(fn, operator.add, range(16))
        worker = paused_worker(job, tmp_path / "upgraded")
        install(tmp_path / "upgraded", 2)
        os.kill(worker, signal.SIGKILL)
        while not (job.done() or (job._progress and job._progress.nodes == 1)):
            time.sleep(0.01)
        (tmp_path / "go").touch()
        assert job.result() == 16


def test_nodes_with_and_without_an_optional_package_do_not_mix(start_node, tmp_path):
    def fn(_):
        os.makedirs(tmp_path / "begun" / str(os.getpid()), exist_ok=True)
        while len(os.listdir(tmp_path / "begun")) < 2:
            time.sleep(0.01)
        try:
            import wavelib
        except ImportError:
            return collections.Counter([0])
        return collections.Counter([wavelib.BUILD])

    install(tmp_path / "with", 1)
    addresses = [start_node(tmp_path / name).address for name in ("with", "without")]
    with treefold.Cluster(addresses, min_nodes=2) as cluster, pytest.warns(UserWarning, match="wavelib is"):
        assert cluster.map_reduce(fn, operator.add, range(8)) in ({0: 8}, {1: 8})


@pytest.mark.parametrize("name", ["numpy", "cloudpickle", "treefold"])
def test_a_new_zygote_with_another_build_is_refused(start_node, tmp_path, name):
    node = start_node(tmp_path)
    with treefold.Cluster(node.address) as cluster:
        zygote = cluster.map_reduce(lambda _: os.getppid(), max, range(1))
        (info := tmp_path / f"{name}-99.dist-info").mkdir()
        (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}\nVersion: 99\n")
        assert cluster.map_reduce(abs, max, range(3)) == 2
        os.kill(zygote, signal.SIGKILL)
        with pytest.raises(treefold.EnvironmentMismatch, match=f"{name} is 99 there"):
            cluster.map_reduce(abs, max, range(3))


def test_a_worker_that_did_without_a_package_is_replaced_once_that_is_installed(start_node, tmp_path):
    def fn(_):
        import front

        return front.BUILD, os.getpid()

    node = start_node(site := tmp_path / "site")
    install_front(site)
    with treefold.Cluster(node.address) as cluster:
        build, worker = cluster.map_reduce(fn, max, range(1))
        assert cluster.map_reduce(fn, max, range(1)) == (build, worker) == (0, worker)
        install(site, 1)
        assert cluster.map_reduce(fn, max, range(1))[0] == 1


@pytest.mark.filterwarnings("ignore:.*wavelib is")
def test_a_warm_worker_that_did_without_a_package_does_not_mix_with_nodes_that_have_it(start_node, tmp_path):
    for name in "with", "without":
        install_front(tmp_path / name)
    install(tmp_path / "with", 1)
    addresses = [start_node(tmp_path / name).address for name in ("with", "without")]
    with treefold.Cluster(addresses, min_nodes=2) as cluster:
        for call in "first", "second":
            assert cluster.map_reduce(meeting(tmp_path / call, 2), operator.add, range(8)) in ({0: 8}, {1: 8})


def test_a_worker_that_did_without_a_package_is_replaced_for_a_caller_that_adds_it(start_node, tmp_path, monkeypatch):
    install_front(site := tmp_path / "site")
    install(tmp_path / "extra", 1)
    with treefold.Cluster(start_node(site).address) as cluster:
        assert cluster.map_reduce(fronts_build, operator.add, range(2)) == {0: 2}
        monkeypatch.syspath_prepend(tmp_path / "extra")
        assert cluster.map_reduce(fronts_build, operator.add, range(2)) == {1: 2}


@pytest.mark.filterwarnings("ignore:.*wavelib is")
def test_a_worker_that_holds_another_job_tells_what_it_did_without(start_node, tmp_path):
    """The new worker is a new node's. After a kill, the item's retry might replace the old worker too."""
    install_front(site := tmp_path / "site")
    with treefold.Cluster(first := start_node(site).address) as cluster:
        other = cluster.submit(meeting(tmp_path / "first", 1), operator.add, range(10**5))
        try:
            wait_until((tmp_path / "first").exists)
            install(site, 1)
            start_node(site, join=first)
            wait_until(lambda: len(cluster.status()) == 2)
            assert cluster.map_reduce(meeting(tmp_path / "second", 2), operator.add, range(8)) in ({0: 8}, {1: 8})
        finally:
            other.cancel()


@pytest.mark.parametrize("upgraded", ["wavelib", "another"])
def test_a_part_of_a_package_that_is_loaded_after_an_upgrade(start_node, gate, tmp_path, upgraded):
    def install_in_parts(name, version):
        files = {f"{name}/{part}.py": f"BUILD = {version}" for part in ("__init__", "late")}
        install_files(tmp_path / "site", name, version, files)

    def fn(i):
        return pause(i) + collections.Counter([importlib.import_module("wavelib.late").BUILD] if i > 2 else [])

    install_in_parts("wavelib", 1)
    pause = pausing_at(2, tmp_path)
    with treefold.Cluster(start_node(tmp_path / "site").address) as cluster:
        job = cluster.submit(fn, operator.add, range(8))
        paused_worker(job, tmp_path)
        install_in_parts(upgraded, 2)
        gate.close()
        if upgraded == "wavelib":
            with pytest.raises(treefold.EnvironmentMismatch, match="wavelib became 2 there"):
                job.result()
        else:
            assert job.result() == {1: 13}


@pytest.mark.parametrize(
    ("loaded", "installed", "is_upgraded"),
    [("1.0-beta.1", "1.0b1", False), ("2024.01.5", "2024.1.5", False), ("0.9", "1.0", False), ("1.1", "1.10", True)],
)
def test_a_package_that_was_installed_after_the_caller_began(
    start_node, tmp_path, monkeypatch, request, loaded, installed, is_upgraded
):
    """Its `__version__` is then all that shows whether it was loaded before."""
    text = f"__version__ = {loaded!r}" if loaded == "0.9" else f"__version__ = str({loaded!r})"
    install_files(site := tmp_path / "site", "wavelib", loaded if is_upgraded else installed, {"wavelib.py": text})
    monkeypatch.syspath_prepend(site)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    wavelib = importlib.import_module("wavelib")
    request.addfinalizer(lambda: sys.modules.pop("wavelib"))
    if is_upgraded:
        install_files(site, "wavelib", installed, {"wavelib.py": f"__version__ = {installed!r}"})
    refusal = pytest.raises(treefold.EnvironmentMismatch, match=r"1\.10 there and 1\.1 here")
    with treefold.Cluster(start_node(site).address) as cluster, refusal if is_upgraded else contextlib.nullcontext():
        assert cluster.map_reduce(lambda _: wavelib.__version__, max, range(2)) == loaded


def test_a_package_that_is_upgraded_and_reloaded_is_the_new_build(start_node, tmp_path, monkeypatch, request):
    install(site := tmp_path / "site", 1)
    monkeypatch.syspath_prepend(site)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    wavelib = importlib.import_module("wavelib")
    request.addfinalizer(lambda: sys.modules.pop("wavelib"))
    with treefold.Cluster(start_node(site).address) as cluster:
        assert cluster.map_reduce(lambda _: wavelib.BUILD, max, range(2)) == 1
        install(site, 2)
        for _ in range(2):  # The first refusal may import something.
            with pytest.raises(treefold.EnvironmentMismatch, match="wavelib is 2 there"):
                cluster.map_reduce(lambda _: wavelib.BUILD, max, range(2))
        importlib.reload(wavelib)
        assert cluster.map_reduce(lambda _: wavelib.BUILD, max, range(2)) == 2


def test_a_library_in_use_is_found_after_its_folder_has_left_the_path(start_node, tmp_path, request):
    install(extra := tmp_path / "extra", 1)
    with pytest.MonkeyPatch.context() as patch, treefold.Cluster(start_node(tmp_path / "site").address) as cluster:
        patch.syspath_prepend(extra)
        wavelib = importlib.import_module("wavelib")
        request.addfinalizer(lambda: sys.modules.pop("wavelib"))
        assert cluster.map_reduce(lambda _: wavelib.BUILD, max, range(2)) == 1
        patch.undo()
        assert cluster.map_reduce(lambda _: wavelib.BUILD, max, range(2)) == 1
    with treefold.Cluster(start_node(tmp_path / "site").address) as cluster:
        assert cluster.map_reduce(lambda _: wavelib.BUILD, max, range(2)) == 1


ALIKE_ON_BOTH = ["in a block", "its own path"]
sits_out = pytest.mark.xfail(strict=True, reason="packages that a child Python never imports are compared too")


@pytest.mark.filterwarnings("ignore:.*sat the job out")
@pytest.mark.parametrize(
    ("how", "nodes"),
    [
        *((each, 1) for each in ("-c", "-m", "script", *ALIKE_ON_BOTH)),
        *(pytest.param(each, 2, marks=sits_out) for each in ALIKE_ON_BOTH),
    ],
)
def test_what_only_a_child_python_imports_has_one_build(start_node, tmp_path, how, nodes):
    for version in 1, 2:
        install_files(tmp_path / str(version), "wavelib", version, {"wavelib.py": f"print({version})"})
    addresses = [start_node(tmp_path / str(version)).address for version in (1, 2)]
    (tmp_path / "begun").mkdir()
    (script := tmp_path / "solve.py").write_text("from wavelib import *")
    words = {
        "-c": ["-c", "import os, wavelib"],
        "-m": ["-m", "wavelib"],
        "script": ["-u", str(script)],
        "in a block": ["-c", "if print(0): import wavelib"],
        "its own path": ["-c", f"import sys; sys.path.insert(0, {str(tmp_path / '1')!r}); import wavelib"],
    }[how]
    command = " ;".join([sys.executable, *words])  # A string that is only its name would be compared anyway.

    def fn(_):
        os.makedirs(tmp_path / "begun" / str(os.getpid()), exist_ok=True)
        while len(os.listdir(tmp_path / "begun")) < 2:
            time.sleep(0.01)
        return {subprocess.check_output(command.split(" ;")): {os.getpid()}}

    with treefold.Cluster(addresses, min_nodes=2) as cluster:
        found = cluster.map_reduce(fn, lambda a, b: {k: a.get(k, set()) | b.get(k, set()) for k in a | b}, range(2))
    assert [len(workers) for workers in found.values()] == [nodes]
