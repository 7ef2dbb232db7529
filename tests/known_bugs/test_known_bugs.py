"""Each script in the folders here shows a bug that is still open, and exits with 0 once that is mended.

They take long and load the machine, so they run only with `pytest -m known_bug`. `--control` leaves out a script's
trigger. A mended bug gets an ordinary test, and its script goes.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent
SCRIPTS = sorted(HERE.glob("*/[!_]*.py"))
LONGEST_S = 240


@pytest.mark.known_bug
@pytest.mark.xfail(reason="a known bug", strict=False)  # Some show only on most runs, or with some libraries.
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: f"{script.parent.name}/{script.stem}")
def test_a_known_bug(script, tmp_path):
    environment = os.environ | {"PYTHONPATH": str(HERE.parents[1])}
    command = ["env", "--default-signal=INT,QUIT,HUP", sys.executable, script]
    process = subprocess.Popen(command, cwd=tmp_path, env=environment, stdin=subprocess.DEVNULL, start_new_session=True)
    try:
        assert process.wait(LONGEST_S) == 0
    finally:
        for number in (signal.SIGTERM, signal.SIGKILL):  # SIGTERM first, so that a test bed can remove itself
            with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
                os.killpg(process.pid, number)
                process.wait(20)


@pytest.mark.known_bug
@pytest.mark.xfail(reason="a known bug", strict=False)
@pytest.mark.parametrize("seed", [275002682, 900071105], ids=["faults-strike-a-repeat", "worker-cannot-be-killed"])
def test_a_seed_of_the_simulator(seed):
    assert subprocess.run([sys.executable, "-m", "simulator", f"--seed={seed}"], cwd=HERE.parents[1]).returncode == 0


@pytest.mark.known_bug
@pytest.mark.xfail(reason="some calls are late, and a failed call keeps its persisted values", strict=False)
@pytest.mark.timeout(2400)
def test_the_long_soak_keeps_every_promise(tmp_path):
    options = ["--minutes=30", "--seed=7009113", "--nodes=6", f"--out={tmp_path / 'soak'}"]
    command = ["env", "--default-signal=INT,QUIT,HUP", sys.executable, "-m", "soak", *options]
    assert subprocess.run(command, cwd=HERE.parents[1], stdin=subprocess.DEVNULL).returncode == 0
