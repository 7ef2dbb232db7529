"""Hosts as network namespaces, joined by throttled links, with faults.

    with Testbed(hosts=5, mbit=1000) as bed:        # host 0 is the driver's
        bed.popen(1, ["python3", "server.py", bed.address(1)])
        bed.popen(0, ["python3", "client.py", bed.address(1)]).wait()
        received, sent = bed.bytes(0)

Each host has one interface, ``eth0``, whose other end is in a router's namespace. (A bridge would
need ARP, and a few hundred hosts overflow the kernel's one neighbour table.) There is no default
route and no name server, so nothing can leave the test bed. Each host has its own hostname
(``host0``, ``host1``, ..., which all hosts resolve), mounts and ``/dev/shm``, so software can't
mistake two hosts for one. Files, CPUs and the clock are shared. Loopback is neither throttled nor counted.

Needs iproute2, util-linux and nftables, and either root or leave to make a user namespace.
"""

from __future__ import annotations

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from testbed import delay_line, keeper

MAX_HOSTS = 1001
BURST_SECONDS = 0.002  # what an idle link may send at once ...
MIN_BURST_BYTES = 72 * 1024  # ... but at least one offloaded TCP segment with its headers
QUEUE_SECONDS = 0.02  # what a link buffers before it drops ...
MIN_QUEUE_BYTES = 256 * 1024  # ... but at least a few such segments
SMALL_PACKET_BYTES = 1400  # what passes a black hole
ROUTER_ADDRESS = "10.99.255.254"
ROUTER_MAC = "02:00:00:01:00:00"
SPINE_TABLE, RACK_TABLES, DELAY_TABLES = 999, 1000, 3000  # the numbers of routing tables

Undo = Callable[[], None]
"""Ends one fault of the network, and leaves the others."""


class Unavailable(RuntimeError):
    """This machine, or this user, cannot do what the test bed needs."""


def _tool(name: str) -> str:
    path = shutil.which(name, path=f"{os.environ.get('PATH', os.defpath)}:/usr/sbin:/sbin")
    if path is None:
        raise Unavailable(f"the test bed needs `{name}`: install iproute2, nftables and util-linux")
    return path


def _mac(i: int) -> str:
    return "02:00:00:00:{:02x}:{:02x}".format(*divmod(i, 256))


def _throttle(device: str, mbit: int | None, brake: tuple[int, int] | None = None) -> str:
    """A line for `tc` that limits what `device` sends. `brake`: after how many bytes it falls to what rate."""
    if mbit is None:
        return f"qdisc replace dev {device} root noqueue"
    rate = mbit * 125_000
    burst = max(int(rate * BURST_SECONDS), MIN_BURST_BYTES)
    limit = max(int(rate * QUEUE_SECONDS), MIN_QUEUE_BYTES)
    tbf = f"qdisc replace dev {device} root tbf limit {limit}"
    if brake:
        return f"{tbf} peakrate {mbit}mbit minburst {burst} burst {brake[0]} rate {brake[1]}mbit"
    return f"{tbf} rate {mbit}mbit burst {burst}"


class Testbed:
    """`hosts` hosts, each with a link of `mbit` Mbit/s each way (None: not throttled).

    With `rack_size`, every so many hosts from host 1 on share an uplink of `uplink_mbit`. Host 0 is in the first rack.
    """

    __test__ = False  # not a pytest test class

    def __init__(self, hosts: int, mbit: int | None = None, rack_size: int = 0, uplink_mbit: int | None = None) -> None:
        if not 1 <= hosts <= MAX_HOSTS:
            raise ValueError(f"hosts must be between 1 and {MAX_HOSTS}, not {hosts}")
        self.hosts = hosts
        self.mbit = mbit
        self.rack_size, self.uplink_mbit = rack_size, uplink_mbit
        self._cores: dict[int, Sequence[int]] = {}
        self._rates: dict[int, int | None] = {}
        self._as_root = os.geteuid() == 0
        self._tools = {name: _tool(name) for name in ("ip", "tc", "nft", "nsenter", "unshare")}
        self._keeper: subprocess.Popen[str] | None = None
        self._holders: list[int] = []
        self._children: list[subprocess.Popen[Any]] = []
        self._delay_lines: list[subprocess.Popen[Any]] = []
        self._fault_numbers = itertools.count()

    def __enter__(self) -> Testbed:
        try:
            self._make_namespaces()
            self._connect_hosts()
            if self.rack_size:
                self._connect_racks()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Kill every process in the test bed and remove it. Safe to call twice."""
        if self._keeper is not None:
            self._keeper.communicate("\n")
        self._keeper, self._holders = None, []
        while self._children:
            self._children.pop().wait()
        while self._delay_lines:
            self._delay_lines.pop().communicate()

    # Hosts

    def address(self, i: int) -> str:
        """The IPv4 address of host i."""
        return keeper.address(self._checked(i))

    def hostname(self, i: int) -> str:
        return keeper.hostname(self._checked(i))

    def set_domain_name(self, i: int, name: str) -> None:
        subprocess.run([*self._enter(self._holder(i)), "--uts", "domainname", name], check=True)

    def rack(self, i: int) -> int:
        return max(self._checked(i) - 1, 0) // (self.rack_size or self.hosts)

    def set_cores(self, i: int, cores: Sequence[int]) -> None:
        """What starts on host i from now on runs only on these."""
        self._cores[self._checked(i)] = cores

    def command(self, i: int, argv: Sequence[Any], *, from_inside: bool = False) -> list[str]:
        """A command line that runs `argv` on host i. `from_inside`: it will be run on another host.

        Every step execs, so the process's id is that of `argv`.
        """
        enter = [*self._enter(self._holder(i), from_inside), "--uts", "--mount"]
        if i in self._cores:
            enter += ["taskset", "--cpu-list", ",".join(map(str, self._cores[i]))]
        # Entering a mount namespace resets the working directory.
        return ["sh", "-c", f'exec {" ".join(enter)} env -C "$PWD" "$@"', "sh", *map(str, argv)]

    def popen(self, i: int, argv: Sequence[Any], **kw: Any) -> subprocess.Popen[Any]:
        """Start `argv` on host i, in a process group of its own. `kw` goes to Popen."""
        child = subprocess.Popen(self.command(i, argv), **{"start_new_session": True, **kw})
        self._children.append(child)
        # Wait until it is inside, so that kill(i) or pause(i) straight afterwards finds it.
        while keeper.network_of(child.pid) != keeper.network_of(self._holder(i)) and child.poll() is None:
            time.sleep(0.001)
        return child

    def pids(self, i: int) -> list[int]:
        """Every live process on host i, however it was started."""
        return sorted(keeper.processes_beside([self._holder(i)]))

    def bytes(self, i: int) -> tuple[int, int]:
        """(received, sent) on host i's link so far, from the kernel's interface counters."""
        counters = Path(f"/proc/{self._holder(i)}/net/dev").read_text().partition("eth0:")[2].split()
        return int(counters[0]), int(counters[8])

    def uplink_bytes(self, rack: int) -> tuple[int, int]:
        """(received, sent) on a rack's uplink so far."""
        devices = Path(f"/proc/{self._running_keeper().pid}/net/dev").read_text()
        counters = devices.partition(f"rise{rack}:")[2].split()
        return int(counters[0]), int(counters[8])

    # Faults

    def kill(self, *hosts: int) -> None:
        """SIGKILL everything on these hosts. Their kernels still reset the connections, so for a
        loss of power call isolate(i) first."""
        self._signal_children(hosts, signal.SIGKILL)
        keeper.kill_beside([*map(self._holder, hosts)])

    def pause(self, i: int) -> None:
        """SIGSTOP everything on host i. Its kernel still accepts connections and fills buffers."""
        self._signal_children([i], signal.SIGSTOP)
        keeper.signal_beside([self._holder(i)], signal.SIGSTOP)

    def resume(self, i: int) -> None:
        keeper.signal_beside([self._holder(i)], signal.SIGCONT)

    def cut(self, i: int, j: int) -> Undo:
        """Silently drop everything between hosts i and j, both ways, until heal()."""
        return self._add_rules(f"{self._match(i, j)} drop", f"{self._match(j, i)} drop")

    def isolate(self, i: int) -> Undo:
        """Silently drop everything to and from host i until heal()."""
        return self._add_rules(f"{self._match(i, None)} drop", f"{self._match(None, i)} drop")

    def lose(self, source: int | None, target: int | None, rate: float = 1.0) -> Undo:
        """Drop this share of the packets from `source` to `target` (None: any host) until heal()."""
        return self._add_rules(f"{self._match(source, target, rate)} drop")

    def black_hole(self, source: int | None, target: int | None) -> Undo:
        """Drop the full-size packets from `source` to `target` (None: any host) until heal(), as a wrong MTU does."""
        return self._add_rules(f"{self._match(source, target)} meta length > {SMALL_PACKET_BYTES} drop")

    def reset(self, i: int) -> Undo:
        """Answer each TCP packet to or from host i with a reset until heal(), as a firewall that lost its state."""
        matches = self._match(i, None), self._match(None, i)
        return self._add_rules(*(f"{match} tcp flags & rst == 0 reject with tcp reset" for match in matches))

    def corrupt(
        self, source: int | None, target: int | None, rate: float = 1.0, *, min_bytes: int = 128, every: int = 1
    ) -> Undo:
        """Invert one payload byte in this share of the TCP packets from `source` to `target`
        (None: any host), unnoticed by TCP, until heal().

        Packets under `min_bytes` are spared. One packet carries up to 64 KiB, as links offload segmentation,
        so a low `rate` may hit none. `every` picks the first and each so many after it.
        """
        if not self._as_root:
            raise Unavailable("corrupting packets needs root: Linux forbids it in a user namespace")
        byte = "@th,800,8"  # past the longest TCP header, and inside a packet of 128 bytes
        packets = f"ip protocol tcp ip length >= {max(min_bytes, 128)} {self._match(source, target, rate)}"
        packets += f" numgen inc mod {every} == 0"
        return self._add_rules(f"{packets} {byte} set {byte} ^ 0xff counter name corrupted")

    def corrupted(self) -> int:
        """How many packets corrupt() has changed so far."""
        self._change_faults()
        return self._counter("corrupted")["packets"]

    def count_from(self, source: int) -> None:
        """From now on, count the bytes that `source` sends to each host, delivered or not."""
        counters = (f"add counter ip faults from{source}to{i}" for i in range(self.hosts))
        rules = (
            f"add rule ip faults counting {self._match(source, i)} counter name from{source}to{i}"
            for i in range(self.hosts)
        )
        self._change_faults("add chain ip faults counting { type filter hook forward priority -1; }", *counters, *rules)

    def counted(self, source: int, target: int) -> int:
        return self._counter(f"from{source}to{target}")["bytes"]

    def heal(self) -> None:
        """Undo every fault of the network. Rates stay as they are."""
        self._change_faults("flush chain ip faults forward")

    def set_rate(self, i: int, mbit: int | None) -> None:
        """Throttle host i's link to `mbit` Mbit/s each way (None: not throttled)."""
        self._rates[i] = mbit
        self._run(self._holder(i), "tc", "-batch", "-", lines=[_throttle("eth0", mbit)])
        self._in_router("tc", "-batch", "-", lines=[_throttle(f"port{i}", mbit)])

    def brake(self, hosts: Sequence[int], after_bytes: int, mbit: int) -> Undo:
        """Each of these throttled hosts receives at only `mbit`, once it is `after_bytes` ahead of that rate.

        The kernel does it, so a transfer still lasts when a test is late to strike. set_rate() also ends it.
        """

        def throttle(brake: tuple[int, int] | None = None) -> None:
            self._in_router("tc", "-batch", "-", lines=[_throttle(f"port{i}", self._rates[i], brake) for i in hosts])

        throttle((after_bytes, mbit))
        return throttle

    def delay(self, near: Iterable[int], far: Iterable[int], round_trip_ms: float) -> None:
        """Set two groups of hosts this far apart for good. It needs /dev/net/tun, and carries a few Gbit/s in all."""
        name, seconds = f"delay{len(self._delay_lines)}", str(round_trip_ms / 2000)
        argv = [*self._enter(self._running_keeper().pid), sys.executable, "-I", delay_line.__file__, name, seconds]
        self._delay_lines.append(line := subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not line.stdout.readline():
            raise Unavailable("delaying packets needs /dev/net/tun")
        lines, groups = [f"link set {name} txqueuelen 10000 up"], (list(near), list(far))
        for way, (sources, targets) in enumerate((groups, groups[::-1])):
            table = DELAY_TABLES + 2 * len(self._delay_lines) + way
            lines += [f"route add {self.address(i)} dev {name} table {table}" for i in targets]
            lines += [f"rule add iif port{i} priority 1 table {table}" for i in sources]
        self._in_router("ip", "-batch", "-", lines=lines)

    # Internals

    def _signal_children(self, hosts: Iterable[int], number: int) -> None:
        """At once, since a search of all processes takes long on a busy machine."""
        networks = {keeper.network_of(self._holder(i)) for i in hosts}
        for child in self._children:
            if keeper.network_of(child.pid) in networks:
                child.send_signal(number)

    def _checked(self, i: int) -> int:
        if not 0 <= i < self.hosts:
            raise IndexError(f"no host {i} in a test bed of {self.hosts}")
        return i

    def _running_keeper(self) -> subprocess.Popen[str]:
        if self._keeper is None:
            raise RuntimeError("the test bed is not running; use it in a `with` block")
        return self._keeper

    def _holder(self, i: int) -> int:
        self._running_keeper()
        return self._holders[self._checked(i)]

    def _enter(self, pid: int, from_inside: bool = False) -> list[str]:
        user = [] if self._as_root or from_inside else ["--user", "--preserve-credentials"]
        return [self._tools["nsenter"], "--target", str(pid), *user, "--net"]

    def _run(self, pid: int, tool: str, *arguments: str, lines: Iterable[str] = ()) -> str:
        """Run a tool in the network namespace of `pid`, with `lines` as its input."""
        argv = [*self._enter(pid), self._tools[tool], *arguments]
        done = subprocess.run(argv, input="".join(f"{line}\n" for line in lines), capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"{tool} failed: {done.stderr.strip()}")
        return done.stdout

    def _in_router(self, tool: str, *arguments: str, lines: Iterable[str] = ()) -> str:
        return self._run(self._running_keeper().pid, tool, *arguments, lines=lines)

    def _make_namespaces(self) -> None:
        user = [] if self._as_root else ["--user", "--map-root-user"]
        argv = [self._tools["unshare"], *user, "--net", "--mount", sys.executable, "-I", keeper.__file__]
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        self._keeper = subprocess.Popen([*argv, str(self.hosts)], text=True, start_new_session=True, **pipes)
        self._holders = [int(pid) for pid in self._keeper.stdout.readline().split()]
        if not self._holders:
            reason, self._keeper = self._keeper.communicate()[1].strip(), None
            raise Unavailable(f"the test bed needs root or a user namespace: {reason}")

    def _connect_hosts(self) -> None:
        hosts = range(self.hosts)
        self._in_router("ip", "-batch", "-", lines=(line for i in hosts for line in self._link(i)))
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self._configure_host, hosts))

    def _connect_racks(self) -> None:
        """A packet for another rack rises through one pair of devices and falls through another, in the router."""
        lines, racks = ["link set lo up"], range(self.rack(self.hosts - 1) + 1)
        for rack in racks:
            lines.append(
                f"link add rise{rack} address {ROUTER_MAC} type veth peer name fall{rack} address {ROUTER_MAC}"
            )
            for device in (f"rise{rack}", f"fall{rack}"):
                lines += [f"link set {device} addrgenmode none", f"link set {device} up"]
                lines.append(f"neighbour add {ROUTER_ADDRESS} lladdr {ROUTER_MAC} dev {device} nud permanent")
            lines.append(f"route add default via {ROUTER_ADDRESS} dev rise{rack} onlink table {RACK_TABLES + rack}")
            lines.append(f"rule add iif fall{rack} priority 2 table {SPINE_TABLE}")
        for i in range(self.hosts):
            address, rack = self.address(i), self.rack(i)
            lines.append(f"route add {address} dev port{i} table {RACK_TABLES + rack}")
            lines.append(f"route add {address} via {ROUTER_ADDRESS} dev fall{rack} onlink table {SPINE_TABLE}")
            lines.append(f"rule add iif port{i} priority 3 table {RACK_TABLES + rack}")
        self._in_router("ip", "-batch", "-", lines=lines)
        devices = (f"{way}{rack}" for rack in racks for way in ("rise", "fall"))
        self._in_router("tc", "-batch", "-", lines=(_throttle(device, self.uplink_mbit) for device in devices))

    def _link(self, i: int) -> list[str]:
        return [
            f"link add port{i} address {ROUTER_MAC} type veth peer name eth0 address {_mac(i)} netns {self._holder(i)}",
            f"link set port{i} addrgenmode none",  # no IPv6 chatter in the counters
            f"link set port{i} up",
            f"neighbour add {self.address(i)} lladdr {_mac(i)} dev port{i} nud permanent",
            f"route add {self.address(i)} dev port{i}",
        ]

    def _configure_host(self, i: int) -> None:
        lines = [
            "link set lo up",
            "link set eth0 addrgenmode none",
            f"address add {self.address(i)}/16 dev eth0 noprefixroute",
            "link set eth0 up",
            f"neighbour add {ROUTER_ADDRESS} lladdr {ROUTER_MAC} dev eth0 nud permanent",
            # Linux's default congestion control, whatever this machine is set to.
            f"route add 10.99.0.0/16 via {ROUTER_ADDRESS} dev eth0 onlink congctl cubic",
        ]
        self._run(self._holder(i), "ip", "-batch", "-", lines=lines)
        if self.mbit is not None:
            self.set_rate(i, self.mbit)

    def _match(self, source: int | None, target: int | None, rate: float = 1.0) -> str:
        if not 0 <= rate <= 1:
            raise ValueError(f"rate must be between 0 and 1, not {rate}")
        ends = (("saddr", source), ("daddr", target))
        terms = [f"ip {end} {self.address(i)}" for end, i in ends if i is not None]
        if self.rack_size or self._delay_lines:  # a packet may pass the router several times
            terms.append('iifname "port*"')
        if rate < 1:
            terms.append(f"numgen random mod 1000000 < {round(rate * 1_000_000)}")
        return " ".join(terms)

    def _counter(self, name: str) -> dict[str, int]:
        listing = json.loads(self._in_router("nft", "--json", "list", "counter", "ip", "faults", name))
        return listing["nftables"][-1]["counter"]

    def _add_rules(self, *rules: str) -> Undo:
        name = f"fault{next(self._fault_numbers)}"
        added = (f"add rule ip faults {name} {rule}" for rule in rules)
        self._change_faults(f"add chain ip faults {name}", *added, f"add rule ip faults forward jump {name}")
        return lambda: self._change_faults(f"flush chain ip faults {name}")

    def _change_faults(self, *changes: str) -> None:
        # Made on first use, so that a healthy test bed's packets pass no filter.
        table = [
            "add table ip faults",
            "add counter ip faults corrupted",
            "add chain ip faults forward { type filter hook forward priority 0; }",
        ]
        self._in_router("nft", "-f", "-", lines=[*table, *changes])
