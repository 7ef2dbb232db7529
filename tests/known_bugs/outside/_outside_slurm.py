"""A real Slurm of one machine with `treefold up --adapt` on it, in namespaces that end with the script."""

import os
import secrets
import subprocess
import sys
import time
from pathlib import Path

import _outside_rig as rig


def enter():
    rig.in_own_namespaces("--net", "--mount", "--uts", "--pid", "--fork", "--mount-proc", "--kill-child")


def output(*command):
    return subprocess.run(command, capture_output=True, text=True).stdout


def holds_within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return value


def jobs():
    return dict(line.split() for line in output("squeue", "-h", "-o", "%i %T").splitlines())


def start_slurm(cpus):
    here = Path.cwd()
    subprocess.run(
        "hostname localhost; mount -n -t tmpfs run /run; mkdir /run/munge /run/slurmd", shell=True, check=True
    )
    # Slurm resolves no name unless the machine has an address beside loopback. Both ends of this link are here.
    for words in ("link add end0 type veth peer name end1", "address add 10.9.9.1/32 dev end0", "link set end0 up"):
        subprocess.run(["ip", *words.split()], check=True)
    (key := here / "munge.key").write_bytes(os.urandom(64))
    key.chmod(0o600)
    settings = [
        "ClusterName=one SlurmctldHost=localhost SlurmUser=root MailProg=/bin/true TaskPlugin=task/none",
        f"StateSaveLocation={here}/state SlurmdSpoolDir=/run/slurmd ProctrackType=proctrack/linuxproc",
        "SlurmctldPidFile=/run/slurmctld.pid SlurmdPidFile=/run/slurmd.pid SlurmdParameters=config_overrides",
        "SelectType=select/cons_tres SelectTypeParameters=CR_Core SchedulerParameters=batch_sched_delay=0",
    ]
    lines = [word for line in settings for word in line.split()]
    lines += [f"NodeName=localhost CPUs={cpus} RealMemory=8000", "PartitionName=all Nodes=ALL Default=YES"]
    (here / "slurm.conf").write_text("\n".join(lines) + "\n")
    os.environ.update(SLURM_CONF=f"{here}/slurm.conf", PATH=f"{os.environ['PATH']}:/usr/sbin")
    os.environ.update(TREEFOLD_KEY=secrets.token_hex(32), XDG_STATE_HOME=f"{here}/logs")
    log = {"stdout": open("slurm.log", "w"), "stderr": subprocess.STDOUT}  # noqa: SIM115
    subprocess.Popen(["munged", "--foreground", "--force", f"--key-file={key}", "--seed-file=/run/seed"], **log)
    assert holds_within(20, Path("/run/munge/munge.socket.2").exists), "munged has not started"
    for daemon in ("slurmctld", "slurmd"):
        subprocess.Popen([daemon, "-D"], **log)
        time.sleep(1)
    assert holds_within(30, lambda: output("sinfo", "-h", "-o%t").strip() == "idle"), "Slurm has not started"


def start_head(*options):
    """Gives its address."""
    head = subprocess.Popen([sys.executable, "-m", "treefold", "up", *options], stdout=subprocess.PIPE, text=True)
    return next(line for line in head.stdout if "TREEFOLD_CLUSTER=" in line).partition("=")[2].strip()
