# One of three nodes has a 2 Mbit/s link. Frames are made and summed in place. Control: plain arrays.
"""Nodes in network namespaces of their own, on throttled links. It needs root, iproute2 and util-linux.

The script is the caller. `enter()` moves it into a new namespace with no route out, so any port is free.
"""

import contextlib
import operator
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time

import numpy as np
import pandas as pd

import treefold


def enter():
    if not os.environ.get("ENGINE_RIG"):
        os.environ.update(ENGINE_RIG="1", TREEFOLD_KEY=secrets.token_hex(32), OPENBLAS_NUM_THREADS="1")
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    sh("ip link set lo up; ip link add hub type bridge; ip address add 10.77.0.1/24 dev hub; ip link set hub up")


def sh(line, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", line], check=True)


class Node:
    count = 1

    def __init__(self, mbit, workers, memory, variables):
        Node.count += 1
        self.number = n = Node.count
        self.address = f"10.77.0.{n}:7420"
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.holder.stdout.readline()
        self.inside = ["nsenter", "--net", "--target", str(self.holder.pid)]
        sh(f"ip link add port{n} type veth peer name eth0 netns {self.holder.pid}; ip link set port{n} master hub up")
        sh(f"ip link set lo up; ip address add 10.77.0.{n}/24 dev eth0; ip link set eth0 up", self.inside)
        self.set_rate(mbit)
        self.options = ["--listen", self.address, "--workers", str(workers), "--memory", memory]
        self.variables = variables
        self.start()

    def start(self):
        os.makedirs(folder := os.path.abspath(f"tmp{self.number}"), exist_ok=True)
        with open(f"node{self.number}.log", "a") as log:
            self.process = subprocess.Popen(
                [
                    *self.inside,
                    "setpriv",
                    "--pdeathsig",
                    "KILL",
                    sys.executable,
                    "-m",
                    "treefold",
                    "node",
                    *self.options,
                ],
                env={**os.environ, "TMPDIR": folder, **self.variables},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def set_rate(self, mbit):
        limit = f"root tbf rate {int(mbit * 1000)}kbit burst {72 << 10} limit {max(int(mbit * 5000), 512 << 10)}"
        sh(f"tc qdisc replace dev port{self.number} {limit}")
        sh(f"tc qdisc replace dev eth0 {limit}", self.inside)

    def received_bytes(self):
        with open(f"/proc/{self.holder.pid}/net/dev") as table:
            return int(table.read().partition("eth0:")[2].split()[0])

    def close(self):
        for process in (self.process, self.holder):
            process.kill()
            process.wait()


@contextlib.contextmanager
def cluster_of(count, mbit=200, workers=2, memory="1GB", variables=()):
    """Gives a connected cluster and its nodes. `variables` has further ones for the first nodes, a dict for each."""
    nodes = []
    try:
        for extra in [*variables, *[{}] * count][:count]:
            nodes.append(Node(mbit, workers, memory, extra))
        with contextlib.closing(treefold.Cluster([node.address for node in nodes], min_nodes=count)) as cluster:
            yield cluster, nodes
    finally:
        for node in nodes:
            node.close()


def drain(*nodes):
    """Starts the operator's command, which ends with the nodes."""
    argv = [sys.executable, "-m", "treefold", "drain"]
    addresses = ",".join(node.address for node in nodes)
    return subprocess.Popen([*argv, addresses], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.02)
    return condition()


def verdict(holds, text):
    print(("ok: " if holds else "FAILED: ") + text)
    sys.exit(0 if holds else 1)


enter()
os.chdir(tempfile.mkdtemp())
CONTROL = "--control" in sys.argv


def load(shot):
    time.sleep(0.5)
    data = np.random.default_rng(shot).random(1_000_000)
    return data if CONTROL else pd.DataFrame({"amplitude": data})


with cluster_of(3, mbit=1000, workers=1) as (cluster, nodes):
    nodes[2].set_rate(2)
    began = time.monotonic()
    records = cluster.persist(load, range(24), timeout=100)
    got = cluster.map_reduce(len, operator.add, records, timeout=60)
    verdict(got == 24_000_000, f"{got} after {time.monotonic() - began:.0f} s")
