"""Every benchmark runs at a toy size, for its answers and not its times. Most check their answers themselves."""

import contextlib
import json
import os
import re
import secrets
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import treefold
from benchmarks import untuned
from benchmarks.breakdown.sample import COLUMNS
from benchmarks.same import same
from tests.patience import long_patience
from tests.ranks.mpis import variables_for
from treefold._launch.local import LocalNodes

ROOT = Path(__file__).parent.parent
LOCAL = [
    "busy_cores even heavy-dense --toy --costs",
    "callers_load 4 100 --seconds 0.01 --broadcast-s 0.1 --model-mb 1 --calls 1",
    "calls 2000x0 4x1e6 --layout 2x1 --runs 1",
    "fake_nodes 24 4 4000 --item-s 0.3 --lose 1 --evict-s 4",
    "full_node --workers 2 --megabytes 2 --items 20 --runs 1",
    "head_load 2 3 --seconds 0.1",
    "items --count 100 --stream-gb 0.002",
    "large_image --rows 2 --depth 2 --layout 2x1 --memory 1GB",
    "last_round --nodes 2 --pieces 5 --mb 1 --runs 1",
    "memory --toy",
    "node_cost --workers 2 --memory 2GB --waves 4 --item-s 0.01 --repeats 1",
    "peak --users 1 --nodes 1 --workers 1 --shot-s 0.01 --warm-up-s 0.5 --stage-s 0 --stages kill-all",
    "shot_cost --shots 20 --seconds 0.001",
]
ON_THE_TEST_BED = [
    "apertures --layout 2x1 --model-mb 4 --shots 8 --seconds 0.01 --runs 1",
    "awkward_links --cases no-throttle --mb 4 --calls 1",
    "broadcast --nodes 2 --model-mb 4 --runs 1",
    "churn lost --nodes 2 --ideal-s 1 --item-s 0.1 --notice 10",
    "crowd --users 2 --nodes 2 --workers 1 --seconds 3 --shot-s 0.01 --think-s 0.1 --items 4 --environments 2",
    "fast_links A --systems treefold bare --turns 1 --layout 3x1 --model-mb 4 --result-mb 3 --items 5 --runs 1",
    "gateway --layout 2x1 --model-mb 4 --result-mb 1 --items 8 --seconds 0.01 --runs 1",
    "imap --layout 2x1 --records 3 --values 1000 --seconds 0 --runs 1",
    "late_losses last --machines 2 --image-mb 2 --waves 1 --item-s 0.01 --long-s 0 --gap-s 0",
    "main_job --layout 2x1 --model-mb 4 --result-mb 1 --items 8 --seconds 0.01 --runs 1",
    "one_machine --systems treefold --workers 2 --most-items 2 --runs 1",
    "persist --nodes 2 --shots 2 --aperture 1 --iterations 2 --kill-in 1 --ways persist --values 1000 --runs 1",
    "persist.phases --nodes 1 --shots 2 --aperture 1 --iterations 1",
    "programs --systems treefold --workers 2 --most-items 8 --runs 1",
    "storage --layout 2x1 --gb 0.02 --memory 1GB --seconds 0 --ways out tiles --runs 1",
    "submitted --iterations 2 --item-s 0 --nodes 1 --faults",
    "timeline --layout 2x1 --model-mb 4 --result-mb 1 --items 4 --runs 1",
]


def run(command, **variables):
    environment = os.environ | variables
    done = subprocess.run([sys.executable, *command.split()], cwd=ROOT, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def name_of(command):
    return command.split()[0].split(".")[-1]


def test_every_command_has_a_test():
    modules = (path for path in (ROOT / "benchmarks").rglob("*.py") if "ArgumentParser(" in path.read_text())
    commands = {path.parent.name if path.stem == "__main__" else path.stem for path in modules}
    assert {name for name in commands if f"test_{name}" not in globals()} == {*map(name_of, LOCAL + ON_THE_TEST_BED)}


@pytest.mark.parametrize("command", LOCAL, ids=name_of)
def test_a_local_benchmark(command):
    assert run(f"-m benchmarks.{command}")


def test_lsqr():
    pytest.importorskip("distributed")
    assert "treefold" in run("-m benchmarks.lsqr superlu --shots 1 --workers 1 --iterations 2 --repeats 1")


@pytest.mark.parametrize("command", ON_THE_TEST_BED, ids=name_of)
def test_a_benchmark_on_the_test_bed(testbed, command):
    testbed(1, mbit=100)  # to be skipped where there can be none
    if library := {"imap": "segyio", "persist": "numba", "phases": "numba", "storage": "zarr"}.get(name_of(command)):
        pytest.importorskip(library)
    assert run(f"-m benchmarks.{command}")


def test_ranks(tmp_path):
    pytest.importorskip("devito")
    variables_for("mpich", "mpich", tmp_path)
    command = "-m benchmarks.ranks --cores 2 --ranks 2 --shots 2 --cells 32 --samples 150 --calls 2 --repeats 1"
    with long_patience():
        assert "ratio" in run(command, PATH=f"{Path(sys.executable).parent}:{os.environ['PATH']}", TMPDIR=str(tmp_path))


def test_untuned():
    assert "windows" in run("-m benchmarks.untuned --cases generator scattered-windows --workers 2 --most-items 40")


def test_every_case_of_untuned():
    """On one cluster, since the command starts two for each case."""
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        for name, make_case in untuned.CASES.items():
            case = make_case()
            expected = untuned.plain_reduce(case, case.fn, case.op, untuned.first_items(case, 40))
            assert same(expected, cluster.map_reduce(case.fn, case.op, untuned.first_items(case, 40))), name


def test_windows_are_compared_by_their_cells():
    here, there = (treefold.Window(np.ones(2), (offset,), (5,)) for offset in (0, 3))
    assert same(here, np.asarray(here))
    assert not same(here, there)


def test_checkpoints(tmp_path):
    size = f"--seconds 2 --shot-s 0.05 --nodes 2 --workers 1 --image-mb 10 --model-mb 1 --folder {tmp_path}"
    runs = [json.loads(run(f"-m benchmarks.checkpoints {mode} {size}")) for mode in ("plain", "checkpoint", "resume")]
    assert len({each["digest"] for each in runs}) == 1
    assert runs[-1]["resumed"]


def test_target_job():
    command, key = "-m benchmarks.target_job --model-mb 4 --image-mb 1 --shots 200 --seconds 0", secrets.token_hex(32)
    with contextlib.closing(LocalNodes(2, 1, None, key)) as nodes:
        printed = run(f"{command} --cluster {nodes.address} --nodes 2 --mbit 1000", TREEFOLD_KEY=key)
    assert re.search(r"digest \w+", run(f"{command} --digests"))[0] in printed


def test_aperture_job():
    size, key = "--model-mb 4 --shots 201 --seconds 0 --ways plain stream checkpoint", secrets.token_hex(32)
    with contextlib.closing(LocalNodes(2, 1, None, key)) as nodes:
        assert run(f"-m benchmarks.aperture_job {nodes.address} 2 {size}", TREEFOLD_KEY=key).count("is right") == 3


def test_breakdown(tmp_path):
    """Two cores, of which workers use one, and a link that sends at half of its rate."""
    (tmp_path / "host").write_text("".join(f"{t} {2 * t} {t} 0 0 {t} {t * 500_000} 0 0\n" for t in range(20)))
    steps = ("broadcast", 0.0, 2.0), ("map", 2.0, 8.0), ("reduce", 8.0, 10.0)
    timeline = [{"kind": kind, "start_s": start, "stop_s": stop} for kind, start, stop in steps]
    node = dict.fromkeys(("partial_bytes_sent", "partial_bytes_received", "model_bytes_sent", "items_mapped"), 0)
    node |= {"address": "host:1", "outcome": "ok", "note": "", "workers": 2, "busy_s": 10.0, "timeline": timeline}
    phases_s = {"prepare": 0.0} | {kind: stop - start for kind, start, stop in steps}
    times = {"wall_s": 10.0, "phases_s": phases_s}
    report = times | {"result_bytes": 1_000_000, "nodes": [node | {"idle_s": {"no items left": 2.0}}]}
    whole = times | {"called_at": 1, "ideal_s": 3.0, "requests_s": {}, "report": report}
    (tmp_path / "run.json").write_text(json.dumps(whole))
    tables = run(f"-m benchmarks.breakdown {tmp_path}/run.json {tmp_path}/{{}} host --mbit 8").splitlines()
    assert "| Limit | 8.5 | 4.5 | 3.0 | 1.0 |" in tables
    assert "| Waiting: no items left | 1.0 | 10% |" in tables
    assert "| Nodes, map | 50% | 0% | 0% | 0% | 50% | 50% | 0% | 0% |" in tables


def test_links():
    port = 7419  # below those that the kernel hands out, so that no other test takes it
    assert re.match(r"\d+ Mbit/s", run(f"-m benchmarks.breakdown.links 0 127.0.0.1 --seconds 0.2 --port {port}"))


def test_sample():
    command = [sys.executable, "-m", "benchmarks.breakdown.sample", "lo", str(os.getpid())]
    with subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE) as sampler:
        numbers = [*map(float, sampler.stdout.readline().split())]
        sampler.kill()
    assert dict(zip(COLUMNS, numbers, strict=True))["node"] > 0


def test_scale_driver():
    size, key = "--waves 20 --item-s 0.001 --image-mb 1 --runs 1 --repeats 1", secrets.token_hex(32)
    with contextlib.closing(LocalNodes(2, 1, None, key)) as nodes:
        assert "answers were right" in run(f"-m benchmarks.scale_driver {nodes.address} 2 {size}", TREEFOLD_KEY=key)


def test_core_share():
    assert float(run(f"-m benchmarks.core_share {os.getpid()} --seconds 0.1")) >= 0


def test_devito_fwi():
    pytest.importorskip("devito")
    assert "loop" in run("benchmarks/devito_fwi.py --cells 41 --shots 4 --iterations 1 --workers 2")


def test_devito_iterations():
    pytest.importorskip("devito")
    pytest.importorskip("segyio")
    assert "ideal" in run("-m benchmarks.devito_iterations prebuilt --workers 1 --shots 1 --iterations 1")


def test_plot(tmp_path):
    pytest.importorskip("matplotlib")
    run(f"-m benchmarks.plot --out {tmp_path}/plot.png")
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")
