"""The examples, on a small layered model: several nodes, one killed in mid-job, give the serial run's digests."""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from PIL import Image

from testbed.cluster import BedCluster

EXAMPLES = Path(__file__).parent.parent / "examples"
SHAPE = (80, 50)
REFLECTOR = 30
VICTIM = 2


@pytest.fixture
def small_survey(tmp_path):
    pytest.importorskip("devito")
    pytest.importorskip("segyio")
    velocity = np.full(SHAPE, 1500, "<f4")
    velocity[:, 8:] = 1600
    velocity[:, REFLECTOR:] = 2200
    velocity.tofile(tmp_path / "velocity.bin")
    return ["--velocity", tmp_path / "velocity.bin", "--shape", *SHAPE, "--seconds", 1.4, "--out", tmp_path]


def run_serially(script, options):
    argv = [sys.executable, EXAMPLES / script, *map(str, options), "--serial"]
    return subprocess.run(argv, check=True, text=True, stdout=subprocess.PIPE).stdout


def run_and_kill_a_node(nodes, script, options):
    """Once the script has printed a line, and so has written its survey, kill a node that is running its items."""

    def victim_is_working(cluster):
        return any(job["running"] for node in cluster.status() if node["address"] == victim for job in node["jobs"])

    victim, addresses = nodes.address(VICTIM), ",".join(map(nodes.address, nodes.hosts))
    env = {**os.environ, **nodes.env, "TREEFOLD_CLUSTER": addresses, "TREEFOLD_MIN_NODES": str(len(nodes.hosts))}
    argv = [sys.executable, EXAMPLES / script, *options]
    with nodes.bed.popen(0, argv, env=env, text=True, stdout=subprocess.PIPE) as process:
        first_line = process.stdout.readline()
        while not nodes.run(victim_is_working):
            assert process.poll() is None, "the script ended before the node could be killed"
        nodes.bed.kill(VICTIM)
        output = first_line + process.stdout.read()
    assert process.returncode == 0
    return output


def test_migration_survives_a_killed_node_and_finds_the_reflector(small_survey, testbed, tmp_path):
    options = [*small_survey, "--shots", 48]
    output = run_and_kill_a_node(BedCluster(testbed(4), tmp_path), "rtm.py", options)
    picture = np.asarray(Image.open(tmp_path / "rtm.png"), float)
    assert abs(np.abs(picture - 127).mean(axis=1).argmax() / 2 - REFLECTOR) <= 3
    assert "image digest" in output
    assert output == run_serially("rtm.py", options)


def test_migration_resumes_after_its_driver_is_killed(small_survey, tmp_path):
    options = [*small_survey, "--shots", 64]
    argv = [sys.executable, "-m", "treefold", "run", "--workers", "2", EXAMPLES / "rtm.py", *map(str, options)]
    argv += ["--checkpoint", tmp_path / "saved"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as process:
        process.stdout.readline()  # The survey has been saved.
        while len({path.parent for path in tmp_path.glob("saved/*/*.index")}) < 2:
            assert process.poll() is None
            time.sleep(0.005)
        process.kill()
    again = subprocess.run(argv, check=True, text=True, capture_output=True)
    survey, migration = map(int, re.findall(r"resuming with (\d+) of 64", again.stderr))
    assert 0 < migration < survey == 64
    assert again.stdout == run_serially("rtm.py", options)


def test_inversion_survives_a_killed_node_and_lowers_the_misfit(small_survey, testbed, tmp_path):
    options = [*small_survey, "--shots", 12, "--iterations", 5]
    output = run_and_kill_a_node(BedCluster(testbed(4), tmp_path), "inversion.py", options)
    misfits = [float(number) for number in re.findall(r"misfit (\S+),", output)]
    assert misfits[-1] < misfits[0] / 2
    assert output == run_serially("inversion.py", options)


def test_least_squares_migration_has_the_serial_bits_and_lowers_the_misfit(small_survey):
    options = [*small_survey, "--shots", 4, "--iterations", 4]
    argv = [sys.executable, "-m", "treefold", "run", "--workers", "2", EXAMPLES / "least_squares.py"]
    output = subprocess.check_output([*argv, *map(str, options)], text=True)
    misfits = [float(number) for number in re.findall(r"misfit (\S+),", output)]
    assert misfits[-1] < misfits[0] / 2
    assert output == run_serially("least_squares.py", options)


def test_lsqr_over_live_pylops_operators_improves_on_the_migration():
    pytest.importorskip("pylops")
    pytest.importorskip("numba")
    argv = [sys.executable, "-m", "treefold", "run", "--workers", "2", EXAMPLES / "kirchhoff_lsqr.py", "--shots", "2"]
    migrated, inverted = map(float, re.findall(r"truth (\S+)", subprocess.check_output(argv, text=True)))
    assert inverted > migrated + 0.1


def test_the_deepwave_inversion_has_the_serial_bits_and_lowers_the_misfit():
    pytest.importorskip("deepwave")
    options = ["--shots", "2", "--iterations", "4"]
    argv = [sys.executable, "-m", "treefold", "run", "--workers", "2", EXAMPLES / "deepwave_inversion.py", *options]
    output = subprocess.check_output(argv, text=True)
    misfits = [float(number) for number in re.findall(r"misfit (\S+)", output)]
    assert misfits[-1] < 0.75 * misfits[0]
    assert output == run_serially("deepwave_inversion.py", options)


def test_the_gpu_migration_has_the_serial_bits_and_finds_the_reflector(tmp_path):
    """With numpy in the place of a GPU's library, on made-up devices."""
    options = ["--library", "numpy", "--shape", 160, 120, "--shots", 4, "--steps", 900, "--out", tmp_path / "image.npy"]
    argv, env = [sys.executable, EXAMPLES / "rtm_gpu.py", *map(str, options)], {"CUDA_VISIBLE_DEVICES": "0,1"}
    parallel = subprocess.check_output(argv, env=os.environ | env, text=True)
    assert parallel.split()[:2] == run_serially("rtm_gpu.py", options).split()[:2]
    below_the_middle = np.abs(np.load(tmp_path / "image.npy")[80, 40:70])
    assert abs(40 + below_the_middle.argmax() - (0.4 * 120 + 0.05 * 80)) <= 3


def test_the_gathers_in_zarr_have_the_serial_bits_and_a_flat_reflector(tmp_path):
    pytest.importorskip("zarr")
    options = ["--shape", 4, 60, 40, "--out", tmp_path / "gathers.zarr"]
    argv = [sys.executable, "-m", "treefold", "run", "--nodes", 2, "--workers", 1, EXAMPLES / "gathers.py", *options]
    output = subprocess.check_output([*map(str, argv)], text=True)
    depths = np.array(output.rpartition(":")[2].split(), int)
    assert len(depths) == 20 and np.abs(depths - 20).max() <= 2
    assert "gathers digest" in output
    assert output == run_serially("gathers.py", options)
