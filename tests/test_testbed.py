"""The test bed itself, checked with raw sockets."""

import ctypes
import os
import select
import socket
import subprocess
import sys
import threading
from pathlib import Path

import psutil
import pytest

from testbed import Testbed
from testbed.driver import Driver, DriverExited, kept
from testbed.sickness import repeat
from tests.launch.users import is_running
from tests.memory.gauge import wait_until

PORT = 9000
REPOSITORY = Path(__file__).parent.parent


def listen():
    """Answer each TCP stream with how many of its bytes were not zero, and take datagrams."""
    server = socket.create_server(("", PORT))
    kept()["datagrams"] = socket.socket(type=socket.SOCK_DGRAM)
    kept()["datagrams"].bind(("", PORT))

    def serve():
        while True:
            with server.accept()[0] as link, link.makefile("rb") as stream:
                data = stream.read()
                link.sendall(b"%d" % (len(data) - data.count(0)))

    threading.Thread(target=serve, daemon=True).start()


def send_zeros(address, size=1, timeout=60):
    with socket.create_connection((address, PORT), timeout) as link:
        link.sendall(bytes(size))
        link.shutdown(socket.SHUT_WR)
        return int(link.recv(100))


def send_datagram(address, text):
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.sendto(text, (address, PORT))


def next_datagram():
    return kept()["datagrams"].recv(100)


@pytest.fixture
def bed(testbed):
    return testbed(3, mbit=1000)


@pytest.fixture
def hosts(bed, tmp_path):
    drivers = [Driver(bed, tmp_path / f"{i}.log", {}, host=i) for i in range(bed.hosts)]
    for driver in drivers:
        driver.run(listen)
    return drivers


def test_counters_see_what_crossed_each_link(bed, hosts):
    assert hosts[0].run(send_zeros, bed.address(1), 10**7) == 0
    assert 1e7 <= bed.bytes(0)[1] <= 1.1e7
    assert 1e7 <= bed.bytes(1)[0] <= 1.1e7
    assert bed.bytes(2) == (0, 0)


@pytest.mark.parametrize("slow", [0, 1])
def test_a_link_is_throttled_both_ways(bed, hosts, slow):
    bed.set_rate(slow, 1)
    with pytest.raises(TimeoutError):
        hosts[0].run(send_zeros, bed.address(1), 10**7, timeout=0.5)


def test_a_brake_lets_only_the_first_bytes_pass_quickly_until_it_is_released(bed, hosts):
    release = bed.brake([1], after_bytes=10**7, mbit=1)
    assert hosts[0].run(send_zeros, bed.address(1), 9 * 10**6) == 0
    with pytest.raises(TimeoutError):
        hosts[0].run(send_zeros, bed.address(1), 2 * 10**7, timeout=0.5)
    release()
    assert hosts[0].run(send_zeros, bed.address(1), 2 * 10**7) == 0


def test_cut_and_isolate_silence_only_their_links_until_healed(bed, hosts):
    bed.cut(0, 1)
    assert hosts[0].run(send_zeros, bed.address(2)) == 0
    bed.isolate(2)
    for source, target in [(0, 1), (1, 0), (0, 2), (2, 1)]:
        with pytest.raises(TimeoutError):
            hosts[source].run(send_zeros, bed.address(target), timeout=0.2)
    bed.heal()
    assert hosts[0].run(send_zeros, bed.address(1)) == hosts[2].run(send_zeros, bed.address(1)) == 0


def test_loss_is_one_way(bed, hosts):
    bed.lose(0, 1)
    hosts[0].run(send_datagram, bed.address(1), b"lost")
    hosts[1].run(send_datagram, bed.address(0), b"back")
    assert hosts[0].run(next_datagram) == b"back"
    bed.heal()
    hosts[0].run(send_datagram, bed.address(1), b"healed")
    assert hosts[1].run(next_datagram) == b"healed"


def test_a_black_hole_swallows_only_large_packets_one_way(bed, hosts):
    bed.black_hole(0, None)
    assert hosts[0].run(send_zeros, bed.address(1), 1000) == hosts[1].run(send_zeros, bed.address(0), 10**6) == 0
    with pytest.raises(TimeoutError):
        hosts[0].run(send_zeros, bed.address(2), 10**6, timeout=0.5)


def test_resets_refuse_connections_both_ways(bed, hosts):
    bed.reset(0)
    for source, target in [(0, 1), (1, 0)]:
        with pytest.raises(ConnectionError):
            hosts[source].run(send_zeros, bed.address(target))
    assert hosts[1].run(send_zeros, bed.address(2)) == 0


def test_one_fault_can_be_undone_alone(bed, hosts):
    undo = bed.isolate(1)
    bed.isolate(2)
    undo()
    assert hosts[0].run(send_zeros, bed.address(1)) == 0
    with pytest.raises(TimeoutError):
        hosts[0].run(send_zeros, bed.address(2), timeout=0.2)


def test_a_repeated_fault_is_undone_as_often_as_it_strikes():
    events, struck = [], threading.Semaphore(0)

    def strike():
        events.append("strike")
        struck.release()
        return lambda: events.append("undo")

    stop = repeat(strike, 0.01, 0.01)
    for _ in range(3):
        struck.acquire()
    stop()
    assert events == ["strike", "undo"] * max(len(events) // 2, 3)


def test_corrupted_bytes_pass_the_tcp_checksum(bed, hosts):
    bed.corrupt(0, 1, rate=0.25)
    changed = hosts[0].run(send_zeros, bed.address(1), 10**7)
    assert 0 < changed <= bed.corrupted()
    assert hosts[1].run(send_zeros, bed.address(0), 10**7) == 0
    bed.heal()
    assert hosts[0].run(send_zeros, bed.address(1), 10**7) == 0


def test_pause_resume_and_kill(bed, hosts):
    bed.pause(1)
    threads = psutil.Process(hosts[1].process.pid).threads  # They stop only once one of them has run.
    wait_until(lambda: {psutil.Process(it.id).status() for it in threads()} == {"stopped"})
    with pytest.raises(TimeoutError):
        hosts[0].run(send_zeros, bed.address(1), timeout=0.2)
    bed.resume(1)
    assert hosts[1].run(os.getpid) == hosts[1].process.pid
    assert bed.pids(1) == [hosts[1].process.pid]
    waiting = hosts[1].submit(next_datagram)
    bed.kill(1)
    assert bed.pids(1) == []
    assert isinstance(waiting.exception(), DriverExited)


def test_hosts_have_their_own_names_and_shared_memory_and_no_way_out(bed, tmp_path):
    def shell(i, script):
        return subprocess.check_output(bed.command(i, ["sh", "-c", script]), text=True, cwd=tmp_path).split()

    assert shell(1, "touch /dev/shm/mine; uname -n; pwd -P") == ["host1", str(tmp_path.resolve())]
    assert shell(2, "ls /dev/shm; getent hosts host1") == [bed.address(1), "host1"]
    assert shell(2, "tail -n +2 /proc/net/route | cut -f 2") == ["0000630A"]  # 10.99.0.0 alone
    nested = bed.command(0, bed.command(2, ["uname", "-n"], from_inside=True))
    assert subprocess.check_output(nested, text=True) == "host2\n"


def test_a_driver_raises_the_remote_error_and_runs_calls_at_once(bed, hosts):
    with pytest.raises(ZeroDivisionError):
        hosts[0].run(lambda: 1 / 0)
    waiting = hosts[0].submit(next_datagram)
    hosts[0].run(send_datagram, bed.address(0), b"hello")
    assert waiting.result() == b"hello"


def test_closing_ends_paused_and_detached_processes(bed):
    bed.popen(1, ["setsid", "--fork", "sleep", "1000"]).wait()
    bed.pause(1)
    (detached,) = map(psutil.Process, bed.pids(1))
    bed.close()
    assert not is_running(detached.pid)
    with pytest.raises(RuntimeError, match="not running"):
        bed.pids(1)


@pytest.mark.usefixtures("bed")  # for its skip
def test_nothing_outlives_a_killed_owner():
    script = """
from testbed import Testbed
with Testbed(2) as bed:
    bed.popen(1, ["sleep", "1000"])
    print(flush=True)
    input()
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], cwd=REPOSITORY, **pipes) as owner:
        owner.stdout.readline()
        processes = psutil.Process(owner.pid).children(recursive=True)
        assert len(processes) == 4
        pidfd_open = 434  # the system call, because conda-forge's Python has no os.pidfd_open
        exits = [ctypes.CDLL(None).syscall(pidfd_open, process.pid, 0) for process in processes]
        owner.kill()
    for exited in exits:
        assert select.select([exited], [], [], 60)[0]
        os.close(exited)


def test_bad_arguments_are_refused(bed):
    with pytest.raises(ValueError, match="hosts must be"):
        Testbed(0)
    with pytest.raises(IndexError, match="no host 3"):
        bed.kill(3)
    with pytest.raises(ValueError, match="rate must be"):
        bed.lose(0, 1, rate=5)
