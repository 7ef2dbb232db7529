"""A real sshd and a real Slurm on a test bed's hosts. They end with the test bed."""

import os
import shlex
import shutil
import stat
import subprocess
import sys
import time

import pytest

from testbed import Unavailable

# Tests that run under nohup or in the background would pass on their ignored signals.
TREEFOLD = ["env", "--default-signal", sys.executable, "-m", "treefold"]


def wait_until(condition):
    """The test's own timeout bounds the wait."""
    while not (value := condition()):
        time.sleep(0.02)
    return value


def output(bed, host, argv):
    done = subprocess.run(bed.command(host, argv), stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def _daemon(name, package):
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    if path is None or os.geteuid() != 0:
        raise Unavailable(f"this test needs root and Debian's {package}")
    return path


def _give_own_run_folder(bed, host):
    """$SITE_USR may name an unpacked `usr` with another version of a scheduler, which the host then has instead."""
    script = "mount -n -t tmpfs -o mode=755 run /run; mkdir /run/sshd /run/munge /run/slurmd"
    if other := os.environ.get("SITE_USR"):
        script += f"; mount -n -t overlay -o lowerdir={shlex.quote(other)}:/usr overlay /usr"
    output(bed, host, ["sh", "-ec", script])


def _wait_for_port(bed, host, port, daemon):
    def listens():
        assert daemon.poll() is None, f"{daemon.args} has exited"
        return output(bed, host, ["ss", "-Hltn", f"sport = :{port}"])

    wait_until(listens)


def start_sshd(bed, hosts, folder, *extra_settings, port=22):
    """Returns the path of an ssh configuration that logs in to `hosts`."""
    sshd = _daemon("sshd", "openssh-server")
    key = folder / "ssh_key"
    if not key.exists():
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key], check=True)
    (folder / "known_hosts").write_text(f"* {key.with_suffix('.pub').read_text()}")
    (folder / "ssh_config").write_text(
        f"IdentityFile {key}\nIdentitiesOnly yes\nIdentityAgent none\nUserKnownHostsFile {folder}/known_hosts\n"
    )
    settings = [f"AuthorizedKeysFile={key}.pub", "StrictModes=no", "PidFile=none", f"SetEnv=HOME={folder}"]
    settings += extra_settings
    for host in hosts:
        _give_own_run_folder(bed, host)
        argv = [sshd, "-D", "-e", "-f", os.devnull, "-h", key, "-p", port, *(f"-o{setting}" for setting in settings)]
        _wait_for_port(bed, host, port, bed.popen(host, argv))
    return folder / "ssh_config"


def start_slurm(bed, cpus, folder, *extra_settings, gpus=0):
    """Host 0 is the controller and login machine. Host i is the Slurm node `n{i}`, with `cpus[i - 1]` CPUs.

    With `gpus`, each has so many made-up devices, and two threads in each core.

    Returns the words to put before a Slurm command.
    """
    munged = _daemon("munged", "munge")
    slurmd, slurmctld = _daemon("slurmd", "slurm-wlm"), _daemon("slurmctld", "slurm-wlm")
    (folder / "munge.key").write_bytes(os.urandom(64))
    (folder / "munge.key").chmod(0o600)
    settings = f"""
        ClusterName=testbed
        SlurmctldHost=host0
        SlurmUser=root
        StateSaveLocation={folder}/state
        SlurmdSpoolDir=/run/slurmd
        SlurmctldPidFile=/run/slurmctld.pid
        SlurmdPidFile=/run/slurmd.pid
        MailProg=/bin/true
        ProctrackType=proctrack/linuxproc
        TaskPlugin=task/none
        SelectType=select/cons_tres
        SelectTypeParameters=CR_Core_Memory
        SlurmdParameters=config_overrides
        SchedulerParameters=batch_sched_delay=0
        KillOnBadExit=1
        PartitionName=all Nodes=ALL Default=YES
    """.splitlines()
    machines = range(1, len(cpus) + 1)
    shapes = [
        f"Sockets=1 CoresPerSocket={n // 2} ThreadsPerCore=2 Gres=gpu:{gpus}" if gpus else f"CPUs={n}" for n in cpus
    ]
    nodes = [f"NodeName=n{i} NodeHostname=host{i} {shapes[i - 1]} RealMemory=8000" for i in machines]
    settings += extra_settings
    if gpus:
        settings.append("GresTypes=gpu")
        for index in range(gpus):
            os.mknod(folder / f"gpu{index}", stat.S_IFCHR, os.makedev(240, index))
        (folder / "gres.conf").write_text(f"Name=gpu File={folder}/gpu[0-{gpus - 1}]\n")
    (folder / "slurm.conf").write_text("".join(f"{line.strip()}\n" for line in nodes + settings))
    slurm = ["env", f"SLURM_CONF={folder}/slurm.conf"]

    for host in [0, *machines]:
        _give_own_run_folder(bed, host)
        bed.popen(host, [munged, "--foreground", "--force", f"--key-file={folder}/munge.key", "--seed-file=/run/seed"])
        output(bed, host, ["sh", "-c", "until [ -S /run/munge/munge.socket.2 ]; do sleep 0.02; done"])
    _wait_for_port(bed, 0, 6817, bed.popen(0, [*slurm, slurmctld, "-D"]))
    for host in machines:
        bed.popen(host, [*slurm, slurmd, "-D"])
    wait_until(lambda: output(bed, 0, [*slurm, "sinfo", "-hN", "-pall", "-o%t"]).split() == ["idle"] * len(cpus))
    return slurm


def start_grid_engine(bed, slots, folder):
    """Host 0 is the master, and host i has `slots[i - 1]` slots. Returns the words to put before a command.

    $SITE_USR is the `usr` of Debian's four gridengine packages, unpacked with `dpkg -x`.
    """
    if os.geteuid() != 0 or not os.path.isdir(root := f"{os.environ.get('SITE_USR')}/../var/lib/gridengine"):
        pytest.skip("this test needs root, and Grid Engine in $SITE_USR")
    hosts = range(1, len(slots) + 1)
    shutil.copytree(root, folder / "sge", symlinks=True)
    (common := folder / "sge/default/common").mkdir(parents=True)
    (common / "act_qmaster").write_text("host0\n")
    (folder / "pe").write_text(
        "pe_name mpi\nslots 999\nuser_lists NONE\nxuser_lists NONE\nstart_proc_args NONE\nstop_proc_args NONE\n"
        "allocation_rule $round_robin\ncontrol_slaves TRUE\njob_is_first_task TRUE\nurgency_slots min\n"
        "accounting_summary FALSE\nqsort_args NONE\n"
    )
    sge = ["env", f"SGE_ROOT={folder}/sge", "SGE_CELL=default", "SGE_ND=1"]
    for host in [0, *hosts]:
        _give_own_run_folder(bed, host)
        output(bed, host, ["mkdir", "/run/gridengine"])
    prepare = f"""
        cd {folder}; mkdir -p spool/qmaster/job_scripts spool/spooldb spool/execd
        own() {{ sed 's,/var/spool/gridengine,{folder}/spool,; s/sgeadmin/none/; s/^\\(min_.id\\).*/\\1 0/' $1; }}
        own /usr/share/gridengine/default-bootstrap > {common}/bootstrap
        own /usr/share/gridengine/default-configuration | sed 's/00:00:40/00:00:01/' > configuration
        sed 's,^baseconf=.*,baseconf=configuration,' /usr/share/gridengine/scripts/init_cluster > init_cluster
        sh init_cluster {folder}/sge default {folder}/spool/spooldb root
    """
    output(bed, 0, [*sge, "sh", "-ec", prepare])
    _wait_for_port(bed, 0, 6444, bed.popen(0, [*sge, "sge_qmaster"]))
    names = ",".join(f"host{i}" for i in hosts)
    sizes = "".join(f",[host{i}={slots[i - 1]}]" for i in hosts)
    configure = f"""
        cd {folder}; qconf -as host0; qconf -ah {names}; qconf -Ap pe
        qconf -sq | sed 's/^qname.*/qname main/; s/^hostlist.*/hostlist {names}/; s/^pe_list.*/pe_list mpi/
            s/^slots.*/slots 1{sizes}/; s/^load_thresholds.*/load_thresholds NONE/; s,/bin/csh,/bin/sh,' > queue
        qconf -Aq queue
        qconf -ssconf | sed 's/^schedule_interval.*/schedule_interval 0:0:1/' > scheduler; qconf -Msconf scheduler
    """
    output(bed, 0, [*sge, "sh", "-ec", configure])
    for host in hosts:
        bed.popen(host, [*sge, "sge_execd"])
    return sge
