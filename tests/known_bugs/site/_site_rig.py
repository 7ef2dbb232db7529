"""What the scripts beside this file share. They need root, and run in namespaces that end with them."""

import json
import os
import secrets
import subprocess
import sys
import sysconfig
import textwrap
import time
from pathlib import Path

CONTROL = "--control" in sys.argv
INSIDE, OUTSIDE = "10.9.9.1", "10.9.8.1"  # this machine, to the cluster and to a laptop


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True)


def enter():
    if not os.environ.get("SITE_RIG_INSIDE"):
        os.environ["SITE_RIG_INSIDE"] = "1"
        kinds = ["--net", "--mount", "--uts", "--pid", "--fork", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *kinds, "sh", "-c", '"$@"; exit $?', "sh", sys.executable, *sys.argv])
    sh("hostname localhost; ip link set lo up; ip link add end0 type veth peer name end1")
    sh(f"ip address add {INSIDE}/32 dev end0; ip link set end0 up")
    os.environ.update(TREEFOLD_KEY=secrets.token_hex(32), PATH=f"{os.environ['PATH']}:/usr/sbin")
    os.environ.pop("TREEFOLD_CLUSTER", None)


def verdict(problem):
    print(problem or "as expected", flush=True)
    os._exit(1 if problem else 0)


def output(*command):
    return subprocess.run(command, capture_output=True, text=True).stdout


def holds_within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.25)
    return value


def write(name, text):
    Path(name).write_text(textwrap.dedent(text))
    return os.path.abspath(name)


def treefold(*words, before=(), python=sys.executable, timeout=60):
    return subprocess.run([*before, python, "-m", "treefold", *words], capture_output=True, text=True, timeout=timeout)


def status(address):
    return json.loads(treefold("status", "--json", address).stdout or "[]")


def node(*options, before=(), python=sys.executable, **more):
    """The process has its `address`, and the name of its `log`."""
    log = f"node-{secrets.token_hex(3)}.log"
    command = [*before, python, "-m", "treefold", "node", "--memory", "2GB", *options]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=open(log, "w"), text=True, **more)  # noqa: SIM115
    words = process.stdout.readline().split()
    assert words, Path(log).read_text()
    process.address, process.log = words[-1], Path(log).absolute()
    return process


def laptop():
    """A machine that reaches only OUTSIDE. Gives the words to put before a command."""
    holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 9999"], stdout=subprocess.PIPE)
    holder.stdout.readline()
    there = f"nsenter --net=/proc/{holder.pid}/ns/net"
    sh(f"ip link add out0 type veth peer name out1 netns {holder.pid}")
    sh(f"ip address add {OUTSIDE}/24 dev out0; ip link set out0 up")
    sh(f"{there} sh -ec 'ip link set lo up; ip address add 10.9.8.2/24 dev out1; ip link set out1 up'")
    return there.split()


def cut_off(there):
    """Packets to and from the laptop vanish."""
    for side, link in (([], "out0"), (there, "out1")):
        chain = f"chain in {{ type filter hook input priority 0; iifname {link} drop; }}"
        subprocess.run([*side, "nft", f"table inet cut {{ {chain}; }}"], check=True)


def reconnect(there):
    for side in ([], there):
        subprocess.run([*side, "nft", "delete table inet cut"], check=True)


def slurm_jobs():
    return dict(line.split() for line in output("squeue", "-h", "-o", "%i %T").splitlines())


def start_slurm(cpus, *more_lines):
    here = Path.cwd()
    sh("mount -n -t tmpfs run /run; mkdir /run/munge /run/slurmd")
    (key := here / "munge.key").write_bytes(os.urandom(64))
    key.chmod(0o600)
    lines = f"""ClusterName=one SlurmctldHost=localhost SlurmUser=root MailProg=/bin/true TaskPlugin=task/none
        StateSaveLocation={here}/state SlurmdSpoolDir=/run/slurmd ProctrackType=proctrack/linuxproc
        SlurmctldPidFile=/run/slurmctld.pid SlurmdPidFile=/run/slurmd.pid SlurmdParameters=config_overrides
        SelectType=select/cons_tres SelectTypeParameters=CR_Core SchedulerParameters=batch_sched_delay=0,sched_interval=2
        """.split()  # noqa: E501
    lines += [f"NodeName=localhost CPUs={cpus} RealMemory=8000", "PartitionName=all Nodes=ALL Default=YES", *more_lines]
    (here / "slurm.conf").write_text("\n".join(lines) + "\n")
    os.environ.update(SLURM_CONF=f"{here}/slurm.conf", XDG_STATE_HOME=f"{here}/logs")
    log = {"stdout": open("slurm.log", "w"), "stderr": subprocess.STDOUT}  # noqa: SIM115
    subprocess.Popen(["munged", "--foreground", "--force", f"--key-file={key}", "--seed-file=/run/seed"], **log)
    assert holds_within(20, Path("/run/munge/munge.socket.2").exists), "munged has not started"
    for daemon in ("slurmctld", "slurmd"):
        subprocess.Popen([daemon, "-D"], **log)
        time.sleep(1)
    assert holds_within(30, lambda: output("sinfo", "-h", "-o%t").strip() == "idle"), "Slurm has not started"


def up(*options, python=sys.executable, **more):
    """The process has the cluster's `address`."""
    process = subprocess.Popen([python, "-m", "treefold", "up", *options], stdout=subprocess.PIPE, text=True, **more)
    process.address = next(line for line in process.stdout if "TREEFOLD_CLUSTER=" in line).partition("=")[2].strip()
    return process


def start_sshd():
    """On OUTSIDE. Gives the words that log in to it."""
    here = Path.cwd()
    sh(
        "[ -n \"$SLURM_CONF\" ] || mount -n -t tmpfs -o mode=755 run /run; mkdir -p /run/sshd; ssh-keygen -q -t ed25519 -N '' -f ssh_key"  # noqa: E501
    )
    (here / "known_hosts").write_text(f"* {(here / 'ssh_key.pub').read_text()}")
    settings = [f"AuthorizedKeysFile={here}/ssh_key.pub", "StrictModes=no", "PidFile=none"]
    command = ["/usr/sbin/sshd", "-D", "-e", "-f", os.devnull, "-h", f"{here}/ssh_key", *(f"-o{s}" for s in settings)]
    subprocess.Popen(command, stderr=open("sshd.log", "w"))  # noqa: SIM115
    assert holds_within(20, lambda: output("ss", "-Hltn", "sport = :22")), "sshd has not started"
    return ["ssh", "-F", os.devnull, "-i", f"{here}/ssh_key", f"-oUserKnownHostsFile={here}/known_hosts"]


def tunnel(there, ssh, port):
    """`ssh -N -L`, from the laptop's own port to the same one here."""
    process = subprocess.Popen(
        [*there, *ssh, "-N", "-L", f"{port}:localhost:{port}", OUTSIDE], stderr=subprocess.DEVNULL
    )
    assert holds_within(20, lambda: output(*there, "ss", "-Hltn", f"sport = :{port}")), "the tunnel has not started"
    return process


def environment(name):
    """A virtual environment that also sees this one's packages. Gives its Python, and its folder for packages."""
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", name], check=True)
    packages = next(Path(name).absolute().glob("lib/python*/site-packages"))
    (packages / "outer.pth").write_text(sysconfig.get_path("platlib") + "\n")
    return os.path.abspath(f"{name}/bin/python"), packages
