"""A job's nodes are alike: the same arithmetic, and all with or all without the caller's working folder."""

import concurrent.futures
import contextlib
import glob
import inspect
import math
import operator
import os
import re
import secrets
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import warnings
import zlib
from pathlib import Path

import numpy as np
import pytest

import treefold
from tests.memory.gauge import wait_until
from tests.older_processor import DISPATCHED, OLDER_BLAS, OLDER_NUMPY, UMATH

OLDER = ["env", *map("=".join, OLDER_NUMPY.items())]
OLDER_IN_BLAS_TOO = [*OLDER, *map("=".join, OLDER_BLAS.items())]
needs_a_choice = pytest.mark.skipif(not DISPATCHED, reason="numpy has no choice on this processor")


@contextlib.contextmanager
def nodes(*wrappers):
    """A cluster with a node under each command, and their processes."""
    env = os.environ | {"TREEFOLD_KEY": secrets.token_hex(32)}
    command = [sys.executable, "-m", "treefold", "node", "--listen=127.0.0.1:0", "--workers=1", "--memory=1GB"]
    with contextlib.ExitStack() as stack:
        started = []
        for wrapper in wrappers:
            node = subprocess.Popen([*wrapper, *command], env=env, cwd="/", stdout=subprocess.PIPE, text=True)
            started.append(stack.enter_context(node))
            stack.callback(node.terminate)
        addresses = [re.search(r"listening on (\S+)", node.stdout.readline())[1] for node in started]
        yield stack.enter_context(treefold.Cluster(addresses, min_nodes=len(started), key=env["TREEFOLD_KEY"])), started


@pytest.fixture
def without_folder(tmp_path, monkeypatch):
    hidden = ["unshare", "-r", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', str(tmp_path)]
    if subprocess.call([*hidden, "true"]):
        pytest.skip("it needs mount namespaces")
    (tmp_path / "line7" / "statics").mkdir(parents=True)
    monkeypatch.chdir(tmp_path / "line7")
    return hidden


def test_nodes_without_the_folder_sit_out_until_those_with_it_are_lost(without_folder):
    def is_in_the_folder(_):
        return time.sleep(0.05) or {os.getcwd().endswith("line7")}

    with nodes(without_folder, []) as (cluster, (_, alike)):
        with pytest.warns(UserWarning, match="sat the job out"):
            assert cluster.map_reduce(is_in_the_folder, operator.or_, range(8)) == {True}
        assert sorted(node.outcome for node in cluster.last_report.nodes) == ["ok", "sat out"]

        def lose_it(update):
            if update.items_done >= 4:
                alike.kill()

        def never_ends_there(item):
            if (value := is_in_the_folder(item)) == {True} and item >= 16:
                time.sleep(3600)
            return value

        with pytest.warns(UserWarning, match="went on with others"):
            assert cluster.map_reduce(never_ends_there, operator.or_, range(32), progress=lose_it) == {False}


@needs_a_choice
@pytest.mark.filterwarnings("ignore:nodes sat the job out")
@pytest.mark.parametrize("call", ["map_reduce", "imap"])
def test_a_job_that_has_lost_its_processor_waits_for_it_and_says_why(call, monkeypatch):
    def fn(item):
        if (is_callers_kind := UMATH.__cpu_features__[DISPATCHED[0]]) and item >= 30:
            time.sleep(3600)
        return {is_callers_kind}

    def watch(update):
        if update.items_done:
            alike.kill()
        if "computes as those that made the earlier values" in update.waiting_for:
            waits.append(time.monotonic())
            if waits[-1] > waits[0] + 2:  # Without a node of any kind, it would have given up.
                raise LookupError

    waits, values = [], set()
    monkeypatch.setattr("treefold._engine.core.hope.NO_NODES_S", 1.0)
    with nodes(OLDER, []) as (cluster, (_, alike)), pytest.raises(LookupError):
        if call == "imap":
            for value in cluster.imap(fn, range(32), progress=watch):
                values |= value
        else:
            cluster.map_reduce(fn, operator.or_, range(32), progress=watch)
    assert values <= {True}


def on_both_nodes(bits, folder):
    """An `fn` whose items all wait until both kinds have begun one, or none might be left for the late node."""

    def fn(item):
        (folder / os.environ["TREEFOLD_NAME"]).touch()
        wait_until(lambda: len([*folder.iterdir()]) == 2)
        return {bits()}

    folder.mkdir()
    return fn


@needs_a_choice
@pytest.mark.skipif("x86" not in os.uname().machine, reason="it names an x86 kernel")
def test_a_newer_node_computes_as_the_jobs_older_kind_by_itself(tmp_path):
    def bits():
        x = np.linspace(0.1, 3, 40_000, dtype=np.float32).reshape(200, 200)
        libm = hash(tuple(math.exp(math.sin(number / 777)) for number in range(5000)))
        return zlib.crc32((np.exp(x) @ np.arctan2(x, x.T)).tobytes()), libm

    def draw(item):
        return np.random.default_rng(item).random(100_000)

    def marked_draw(item):
        return mark(item) and draw(item)

    older = [*OLDER_IN_BLAS_TOO, "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA", "TREEFOLD_NAME=older"]
    mark = on_both_nodes(int, tmp_path / "draws")
    with nodes(older) as (cluster, _):
        expected = cluster.map_reduce(lambda _: {bits()}, operator.or_, [0])
        expected_total = cluster.map_reduce(draw, np.logaddexp, range(16))
    newer = [
        "env",
        f"NPY_DISABLE_CPU_FEATURES={DISPATCHED[-1]}",
        "TREEFOLD_NAME=newer",
    ]  # The caller's is neither.
    with nodes(older, older, newer) as (cluster, _), warnings.catch_warnings(action="error"):
        found = cluster.map_reduce(on_both_nodes(bits, tmp_path / "marks"), operator.or_, range(64))
        assert len({node.processor for node in cluster.last_report.nodes}) == 1
        total = cluster.map_reduce(marked_draw, np.logaddexp, range(16))  # A node's own process imitates nothing.
    assert found == expected != {bits()}
    assert np.array_equal(total, expected_total)


@needs_a_choice
def test_an_imitating_node_keeps_the_nan_that_the_jobs_kind_does(tmp_path):
    def signs(item):
        return np.random.default_rng(item).choice([np.nan, -np.nan], 300_000)

    def marked(item):
        return mark(item) and signs(item)

    mark, older = on_both_nodes(int, tmp_path / "marks"), [*OLDER, "TREEFOLD_NAME=older"]
    newer = ["env", f"NPY_DISABLE_CPU_FEATURES={DISPATCHED[-1]}", "TREEFOLD_NAME=newer"]
    with nodes(older) as (cluster, _):
        expected = cluster.map_reduce(signs, operator.add, range(24))
    with nodes(older, older, newer) as (cluster, _):
        total = cluster.map_reduce(marked, operator.add, range(24))
    assert np.array_equal(total.view(np.uint64), expected.view(np.uint64))


@needs_a_choice
@pytest.mark.filterwarnings("ignore")
def test_a_repair_imitates_the_lost_kind_of_its_first_run(usual_patience):
    with nodes([], OLDER) as (cluster, (newer, older)):
        newer.send_signal(signal.SIGSTOP)
        try:
            values = cluster.persist(lambda _: UMATH.__cpu_features__[DISPATCHED[0]], range(4))
        finally:
            newer.send_signal(signal.SIGCONT)
        older.kill()
        assert [*values] == [False] * 4


@pytest.mark.skipif("x86" not in os.uname().machine, reason="it names an x86 processor")
def test_a_newer_node_compiles_devitos_kernels_for_the_jobs_older_kind(tmp_path):
    devito = pytest.importorskip("devito")

    def bits():
        grid = devito.Grid((64, 64))
        u = devito.TimeFunction(name="u", grid=grid, time_order=2, space_order=8)
        u.data[:] = np.arange(64 * 64).reshape(64, 64) % 17 / 7
        devito.Operator(devito.Eq(u.forward, devito.solve(u.dt2 - 0.3 * u.laplace, u.forward)))(time_M=9, dt=0.003)
        return zlib.crc32(u.data.tobytes())

    def compiling_for(name, options):
        (folder := tmp_path / name).mkdir()
        (folder / "gcc").write_text(f"#!/bin/bash\nexec {shutil.which('gcc')} ${{@/#-march=native/$AS_NATIVE}}\n")
        (folder / "gcc").chmod(0o755)  # A node with another text in it would sit out.
        path = f"PATH={folder}:{os.environ['PATH']}"
        return ["env", path, f"AS_NATIVE={options}", f"TMPDIR={folder}", f"TREEFOLD_NAME={name}"]

    older = compiling_for("older", "-march=nehalem -msse2")
    newer = compiling_for("newer", "-march=haswell -msse2 -mavx2 -mfma")
    alone = []
    for wrapper in (older, newer):
        with nodes(wrapper) as (cluster, _):
            alone.append(cluster.map_reduce(lambda _: {bits()}, operator.or_, [0]))
    with nodes(older, older, newer) as (cluster, _):
        found = cluster.map_reduce(on_both_nodes(bits, tmp_path / "marks"), operator.or_, range(8))
        assert "sat out" not in {node.outcome for node in cluster.last_report.nodes}
    assert found == alone[0] != alone[1]


@pytest.mark.filterwarnings("ignore:.*(sat the job out|went on with)")
def test_a_checkpointed_call_waits_for_the_kind_that_it_lost_if_the_other_fails(
    without_folder, tmp_path_factory, usual_patience
):
    marks = tmp_path_factory.mktemp("marks")

    def fn(item):
        if not os.getcwd().endswith("line7"):
            (marks / f"failed {os.getpid()}").touch()
            raise FileNotFoundError("no gain")
        if item == 20:
            (marks / "begun").touch()
            wait_until((marks / "go").exists)
        return item

    with nodes(without_folder, []) as (cluster, (_, alike)):
        job = cluster.submit(fn, operator.add, range(40), checkpoint=marks / "saved")
        wait_until((marks / "begun").exists)
        alike.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: len([*marks.glob("failed *")]) >= 3)
            concurrent.futures.wait([job], 5)  # the time for a wrong verdict
        finally:
            (marks / "go").touch()
            alike.send_signal(signal.SIGCONT)
        assert job.result() == 780


def test_a_node_that_gets_the_folder_later_joins_in(without_folder):
    with nodes(without_folder, []) as (cluster, (lacking, _)):
        with pytest.warns(UserWarning, match="sat the job out"):
            cluster.map_reduce(abs, operator.add, range(4))
        os.mkdir(f"/proc/{lacking.pid}/root{os.getcwd()}")
        cluster.map_reduce(lambda _: time.sleep(0.1) or 0, operator.add, range(8))
        assert [node.outcome for node in cluster.last_report.nodes] == ["ok", "ok"]


@pytest.mark.skipif("x86" not in os.uname().machine or not DISPATCHED, reason="it names an x86 kernel")
def test_the_settings_that_the_warning_gives_make_the_nodes_alike():
    older = OLDER_IN_BLAS_TOO
    with nodes(older, []) as (cluster, _), pytest.warns(UserWarning, match="start every node with") as caught:
        cluster.map_reduce(abs, operator.add, range(4))
    settings = ["env", *shlex.split(str(caught[0].message).partition("start every node with")[2])]
    x = np.linspace(0.1, 3, 40_000, dtype=np.float32).reshape(200, 200)
    with nodes([*older, *settings], settings) as (cluster, _):
        found = cluster.map_reduce(lambda _: {(np.exp(x) @ x).tobytes()}, operator.or_, range(8), rebalance=False)
        assert all(node.items_mapped for node in cluster.last_report.nodes)
    assert len(found) == 1


@pytest.mark.filterwarnings("ignore:nodes sat the job out")
@pytest.mark.parametrize("library", ["libm", "torch"])
def test_the_bits_of_libm_and_torch_do_not_depend_on_the_node(library):
    if library == "torch":
        torch, older = pytest.importorskip("torch"), "ATEN_CPU_CAPABILITY=default"

        def bits(_):
            return {torch.backends.cpu.get_cpu_capability()}
    else:
        older = "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA"

        def bits(_):
            return {hash(tuple(math.exp(math.sin(number / 777)) for number in range(50_000)))}

    with nodes(["env", older], []) as (cluster, _):
        assert cluster.map_reduce(bits, operator.or_, range(8), rebalance=False) == bits(0)
        cluster.map_reduce(lambda _: time.sleep(0.05) or 0, operator.add, range(8))
        assert library == "libm" or [node.outcome for node in cluster.last_report.nodes] == ["ok", "ok"]


@pytest.mark.parametrize("is_saved", [False, True])
def test_nodes_that_differ_in_a_library_that_the_job_does_not_name_are_not_mixed(tmp_path, is_saved):
    pytest.importorskip("numba")

    def fn(item):
        __import__("abmun"[::-1])
        (tmp_path / f"worker{os.getpid()}").touch()
        while len([*tmp_path.glob("worker*")]) < 2:
            time.sleep(0.01)
        return item

    options = {"checkpoint": tmp_path / "saved"} if is_saved else {}
    refusal = pytest.raises(treefold.EnvironmentMismatch, match="numba computes with different")
    with nodes(["env", "NUMBA_ENABLE_AVX=0"], []) as (cluster, _), refusal:
        cluster.map_reduce(fn, operator.add, range(16), timeout=120, **options)


def test_where_no_node_has_the_folder_a_relative_path_names_it(without_folder):
    with nodes(without_folder) as (cluster, _):
        assert cluster.map_reduce(abs, operator.add, range(4)) == 6
        with pytest.raises(OSError, match="line7"):
            cluster.map_reduce(lambda shot: np.save(f"gather_{shot}", shot), max, range(1))


LOOKS = [
    lambda _: os.path.exists("statics"),
    lambda _: os.path.isdir(os.path.abspath("statics")),
    lambda _: os.access("../line7", os.R_OK),
    lambda _: glob.glob("stat*"),
    lambda _: glob.glob("statics"),
    lambda _: os.listdir(),
    lambda _, listdir=os.listdir: listdir("."),
    lambda _: [*os.walk("statics")],
    lambda _: Path("statics").exists(),
    lambda _: [*Path.cwd().glob("*")],
    lambda _: [*Path().iterdir()],
]


def test_where_no_node_has_the_folder_a_look_for_a_relative_path_names_it(without_folder):
    def elsewhere(_):
        inspect.getsourcefile(eval("lambda: 0"))
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            Path("gather").touch()
            return glob.glob("*")

    with nodes(without_folder) as (cluster, _):
        for look in LOOKS:
            assert look(0)
            with pytest.raises(treefold.EnvironmentMismatch, match="line7"):
                cluster.map_reduce(look, max, range(1))
        assert cluster.map_reduce(elsewhere, operator.add, range(2)) == ["gather", "gather"]


def test_a_job_that_has_only_failed_on_one_kind_goes_on_with_another():
    if not DISPATCHED:
        pytest.skip("numpy has no choice on this processor")

    def fn(item):
        if UMATH.__cpu_features__[DISPATCHED[0]]:
            raise FileNotFoundError("no mount")
        return item

    with nodes(OLDER, []) as (cluster, _):
        with pytest.warns(UserWarning, match="failed on all its nodes"):
            assert cluster.map_reduce(fn, operator.add, range(16), timeout=120) == 120
        with pytest.raises(FileNotFoundError):
            cluster.map_reduce(lambda _: open("/no/such/shot"), operator.add, range(16), timeout=120)  # noqa: SIM115


@needs_a_choice
def test_a_job_whose_kind_falls_sick_fails_rather_than_change_its_bits(monkeypatch, tmp_path):
    def fn(item):
        if UMATH.__cpu_features__[DISPATCHED[0]] and (item == 8 or (tmp_path / "sick").exists()):
            (tmp_path / "sick").mkdir(exist_ok=True)
            raise FileNotFoundError("no mount")
        return item

    monkeypatch.setattr("treefold._engine.core.job.attempts.OUTAGE_S", 5.0)
    with nodes(OLDER, []) as (cluster, _), pytest.raises(FileNotFoundError, match="no mount"):
        cluster.map_reduce(fn, operator.add, range(16), timeout=120)


@needs_a_choice
@pytest.mark.filterwarnings("ignore")
def test_a_kind_that_sits_out_makes_no_sound_item_run_twice(tmp_path):
    def fn(item):
        if item % 200 == 150:
            raise ValueError("corrupt record")
        (tmp_path / f"{item} {secrets.token_hex(4)}").mkdir()
        return 1

    with nodes(OLDER, [], []) as (cluster, _):
        assert cluster.map_reduce(fn, operator.add, range(1000), on_error=lambda *_: 0, rebalance=False) == 995
        was_any_silent = any(each.kind == "silent" for node in cluster.last_report.nodes for each in node.timeline)
    assert was_any_silent or len([*tmp_path.iterdir()]) == 995
