"""An inversion is killed again and again, and goes on unaided on other machines. Only a real change costs its work."""

import contextlib
import json
import random
import subprocess
import sys

import numpy as np
import psutil
import pytest

import treefold
from tests.checkpoints.disks import loop_disk

ROUNDS, SHOTS = 3, 32
SOLVER = "#!/bin/sh\nread velocity <velocity; echo $(($1 * GAIN + velocity))\n"
INVERSION = f"""
import json, logging, operator, os, subprocess, sys, tempfile, time
import numpy as np, psutil, treefold

def gradient(shot):
    time.sleep(0.1)
    with tempfile.TemporaryDirectory() as work:
        subprocess.run(["cp", "model.txt", work], check=True)
        value = np.loadtxt(work + "/model.txt") / int(subprocess.check_output(["./solver", str(shot)]))
    np.save(f"round{{step}}/{{shot}}", value)
    open(f"round{{step}}/{{shot}}.done", "w").close()
    print("row", step, shot)
    logging.getLogger("qc").warning("%d", shot)
    return value

def watch(progress):
    saved = step * {SHOTS} + progress.items_saved
    if progress.phase != "waiting":
        os.write(1, b"saved %d\\n" % saved)
    if saved >= loses_a_node_at and len(nodes) == 2:
        nodes.pop().kill()

model, loses_a_node_at = np.ones(5), int(input())
with treefold.Cluster.local(nodes=2, workers=2) as cluster:
    nodes = psutil.Process().children()
    for step in range({ROUNDS}):
        os.makedirs(f"round{{step}}", exist_ok=True)
        logging.basicConfig(filename=f"round{{step}}.log", format="%(message)s", force=True)
        np.savetxt("model.txt", model)
        total = cluster.map_reduce(gradient, operator.add, range({SHOTS}), checkpoint="saved", progress=watch)
        model = model - 0.01 * total
        os.write(1, b"resumed %d\\n" % cluster.last_report.items_resumed)
        assert all(np.load(f"round{{step}}/{{shot}}.npy").all() for shot in range({SHOTS}))
        assert {{*open(f"round{{step}}.log")}} >= {{f"{{shot}}\\n" for shot in range({SHOTS})}}
print("model", json.dumps(model.tolist()))
sys.exit()
"""


def serial_model(gain, velocity):
    model = np.ones(5)
    for _ in range(ROUNDS):
        divisors = [shot * gain + velocity for shot in range(SHOTS)]
        model = model - 0.01 * treefold.serial_map_reduce(model.__truediv__, np.add, divisors)
    return model.tolist()


class Site:
    def __init__(self, disk, dice):
        self.disk, self.dice, self.runs, self.saved, self.gain = disk, dice, 0, 0, 2

    def put(self, name, text):
        (self.disk.view / name).write_text(text)
        (self.disk.view / name).chmod(0o755)
        subprocess.run(["sync", "-f", self.disk.view], check=True)

    def start(self):
        """With a new host, home folder and job id."""
        self.runs += 1
        (home := self.disk.path.with_name(f"home{self.runs}")).mkdir()
        variables = [f"HOME={home}", f"SLURM_JOB_ID={self.runs}", f"SLURMD_NODENAME=n{self.runs}", f"GAIN={self.gain}"]
        machine = ["unshare", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc", "env", *variables]
        script = ["sh", "-c", 'hostname $SLURMD_NODENAME; "$0" -B invert.py; exit $?', sys.executable]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        return subprocess.Popen([*self.disk.enter, *machine, *script], **pipes)

    def run(self, dies_at=None):
        """It gives the last run's model. No round may resume less than was reported saved."""
        lines, earlier = {"saved": [], "resumed": [], "row": [], "model": []}, self.saved
        with self.start() as machine:
            try:
                print(earlier + self.dice.randrange(1, SHOTS), file=machine.stdin, flush=True)
                for kind, _, rest in (line.partition(" ") for line in machine.stdout):
                    lines[kind].append(rest)
                    self.saved = max(self.saved, int(rest) if kind == "saved" else 0)
                    if dies_at and self.saved >= dies_at:
                        self._kill(machine)
                        break
            finally:
                machine.kill()
        for step, resumed in enumerate(lines["resumed"]):
            assert int(resumed) >= min(earlier - step * SHOTS, SHOTS), self._logs()
        assert dies_at or (len({*lines["row"]}) == ROUNDS * SHOTS and lines["model"]), self._logs()
        assert self.saved >= (dies_at or 0)
        return None if dies_at else json.loads(lines["model"][0])

    def _logs(self):
        return "".join(log.read_text() for log in sorted(self.disk.view.glob("*.log")))

    def _kill(self, machine):
        if cuts_the_power := self.runs % 2:
            self.disk.cut_the_power()
        with contextlib.suppress(psutil.NoSuchProcess):
            for first_process in psutil.Process(machine.pid).children():
                first_process.kill()
        machine.wait()  # All the others have ended by then.
        if cuts_the_power:
            self.disk.reboot()


@pytest.mark.parametrize("seed", range(2))
def test_an_inversion_keeps_its_work_through_every_restart_and_notices_every_change(tmp_path, seed):
    with loop_disk(tmp_path / "disk") as disk:
        site = Site(disk, random.Random(seed))
        for name, text in {"invert.py": INVERSION, "solver": SOLVER, "velocity": "1\n"}.items():
            site.put(name, text)
        while site.saved < (ROUNDS - 1) * SHOTS:
            site.run(dies_at=site.saved + site.dice.randrange(1, SHOTS))
        assert site.run() == serial_model(2, 1)
        site.saved = 0
        site.put("velocity", "5\n")
        assert site.run() == serial_model(2, 5)
        site.saved, site.gain = 0, 3
        assert site.run() == serial_model(3, 5)
