"""The process that owns a test bed's namespaces.

It runs in the router's namespaces, starts one idle process for each host's, and prints their ids.
When its input ends, as it does even if the test bed's owner is killed, it kills everything on the
hosts and exits. Nothing has a name in the file system, so the kernel then frees the rest.
"""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Collection
from pathlib import Path

_HOLD_HOST = 'hostname "$1" && mount -n -t tmpfs shm /dev/shm && echo && exec cat'


def address(i: int) -> str:
    high, low = divmod(i, 250)
    return f"10.99.{high}.{low + 1}"


def hostname(i: int) -> str:
    return f"host{i}"


def network_of(pid: int) -> int | None:
    """The id of a process's network namespace; None if it has exited or is not ours to see."""
    try:
        return os.stat(f"/proc/{pid}/ns/net").st_ino
    except OSError:
        return None


def processes_beside(holders: Collection[int]) -> set[int]:
    """The other live processes in the network namespaces of `holders`."""
    networks = {network_of(pid) for pid in holders} - {None}
    everyone = (int(name) for name in os.listdir("/proc") if name.isdigit())
    return {pid for pid in everyone if network_of(pid) in networks}.difference(holders)


def signal_beside(holders: Collection[int], signum: int) -> None:
    signalled: set[int] = set()
    while fresh := processes_beside(holders) - signalled:  # again, in case one forked meanwhile
        for pid in fresh:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signum)
        signalled |= fresh


def kill_beside(holders: Collection[int]) -> None:
    while processes_beside(holders):
        signal_beside(holders, signal.SIGKILL)


def _replace_name_service(hosts: int) -> None:
    subprocess.run(["mount", "-n", "-t", "tmpfs", "names", "/dev/shm"], check=True)
    files = {
        "hosts": "127.0.0.1 localhost\n" + "".join(f"{address(i)} {hostname(i)}\n" for i in range(hosts)),
        "resolv.conf": "nameserver 127.0.0.1\n",  # nothing listens there: look-ups fail at once
    }
    for name, text in files.items():
        Path("/dev/shm", name).write_text(text)
        if Path("/etc", name).exists():
            subprocess.run(["mount", "-n", "--bind", f"/dev/shm/{name}", f"/etc/{name}"], check=True)


def main(hosts: int) -> None:
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    _replace_name_service(hosts)
    lifeline, _ = os.pipe()  # the holders read it, so they cannot outlive this process
    ready, announce = os.pipe()
    hold = ["unshare", "--net", "--uts", "--mount", "sh", "-c", f"{_HOLD_HOST} >/dev/null", "sh"]
    holders = [subprocess.Popen([*hold, hostname(i)], stdin=lifeline, stdout=announce) for i in range(hosts)]
    os.close(announce)
    with open(ready) as lines:
        if len(lines.readlines()) != hosts:
            sys.exit("could not make every host's namespaces")
    pids = [holder.pid for holder in holders]
    try:
        print(*pids, flush=True)
        sys.stdin.readline()
    finally:
        kill_beside(pids)
        for holder in holders:
            holder.kill()
        for holder in holders:
            holder.wait()


if __name__ == "__main__":
    main(int(sys.argv[1]))
