"""The job with no bookkeeping, which shows what the test bed allows. It survives no fault, and hashes nothing.

A lane is a thread on each host that receives, opens, adds, seals and sends its share of the chunks. The model goes down
a chain, and each lane sums along its own tree. Every link has AES-GCM. Connections and the model's pages are kept.
"""

import hashlib
import pickle
import secrets
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from benchmarks.systems import Setup, set_runner
from testbed.driver import Driver, kept

VARIANTS = ("sealed",)
PORT, TAG_BYTES, JOB_BYTES = 7500, 16, 1024
CHUNK_BYTES = 512 << 10
LANES = {"job": 1, "down": 2, "up": 8}


def start(setup: Setup) -> Driver:
    site, secret = setup.site, secrets.token_hex(32)
    hosts = [Driver(site.bed, site.scratch / f"host{i}.log", site.env, i) for i in range(setup.nodes + 1)]
    addresses = [*map(site.bed.address, range(len(hosts)))]
    for host, address in zip(hosts, addresses, strict=True):
        host.run(listen, address)
    for joined in [host.submit(join, me, addresses, secret) for me, host in enumerate(hosts)]:
        joined.result()
    for me, host in enumerate(hosts[1:]):
        host.submit(work, me, setup.nodes, setup.workers, setup.job.model_bytes)
    hosts[0].run(set_runner, drive)
    return hosts[0]


def links(nodes):
    """Each one's lane, source and target. A lane's sums come in the order in which they are made."""
    for kind in ("job", "down"):
        yield from (((kind, lane), host, host + 1) for lane in range(LANES[kind]) for host in range(nodes))
    for lane in range(LANES["up"]):
        holders, level = [*range(1, nodes + 1)], 0
        while len(holders) > 1:
            pairs = [holders[k : k + 2][:: -1 if lane >> level & 1 else 1] for k in range(0, len(holders), 2)]
            yield from ((("up", lane), pair[1], pair[0]) for pair in pairs if len(pair) == 2)
            holders, level = [pair[0] for pair in pairs], level + 1
        yield ("up", lane), holders[0], 0


class Link:
    def __init__(self, plain, secret, number):
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket, self.aes, self.uses = plain, AESGCM(hashlib.sha256(f"{secret} {number}".encode()).digest()), 0
        self.scratch = np.ones(CHUNK_BYTES + TAG_BYTES, np.uint8).data

    def send(self, chunk):
        self.uses += 1
        sealed = self.scratch[: chunk.nbytes + TAG_BYTES]
        self.aes.encrypt_into(self.uses.to_bytes(12), chunk.view(np.uint8).data, None, sealed)
        self.socket.sendall(sealed)

    def receive(self, chunk):
        self.uses += 1
        rest = sealed = self.scratch[: chunk.nbytes + TAG_BYTES]
        while rest:
            if not (got := self.socket.recv_into(rest, 0, socket.MSG_WAITALL)):
                raise ConnectionError("the peer has gone")
            rest = rest[got:]
        self.aes.decrypt_into(self.uses.to_bytes(12), sealed, None, chunk.view(np.uint8).data)
        return chunk


class Lane:
    def __init__(self, kind, number):
        self.inbound, self.outbound, step = [], [], CHUNK_BYTES // 4
        self.cuts = lambda size: (slice(at, at + step) for at in range(number * step, size, LANES[kind] * step))
        self.total, self.other = np.ones((2, step), np.float32)

    def relay(self, array):
        for cut in self.cuts(len(array)):
            for link in self.inbound:
                link.receive(array[cut])
            for link in self.outbound:
                link.send(array[cut])

    def reduce(self, partials):
        for cut in self.cuts(len(partials[0])):
            total, *rest = (partial[cut] for partial in partials)
            room, other = self.total[: len(total)], self.other[: len(total)]
            for chunk in rest:
                total = np.add(total, chunk, out=room)
            for link in self.inbound:
                total = np.add(total, link.receive(other), out=room)
            self.outbound[0].send(total)


def listen(address):
    kept()["listener"] = socket.create_server((address, PORT), backlog=512)


def join(me, addresses, secret):
    kept().update({(kind, number): Lane(kind, number) for kind, count in LANES.items() for number in range(count)})
    plan = [*links(len(addresses) - 1)]
    for number, (lane, source, target) in enumerate(plan):
        if source == me:
            (plain := socket.create_connection((addresses[target], PORT))).sendall(number.to_bytes(4))
            kept()[lane].outbound.append(Link(plain, secret, number))
    accepted = [kept()["listener"].accept()[0] for _, _, target in plan if target == me]
    for number, plain in sorted((int.from_bytes(each.recv(4, socket.MSG_WAITALL)), each) for each in accepted):
        kept()[plan[number][0]].inbound.append(Link(plain, secret, number))


def in_lanes(kind, step, argument):
    """The threads are new, since the kernel spreads those over idle cores."""
    threads = [threading.Thread(target=step, args=(kept()[kind, lane], argument)) for lane in range(LANES[kind])]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def drive(job, model):
    kept()["job", 0].relay(np.frombuffer(pickle.dumps(job).ljust(JOB_BYTES), np.uint8))
    in_lanes("down", Lane.relay, model)
    in_lanes("up", Lane.relay, result := np.empty(job.result_bytes // 4, np.float32))
    return result


def work(node, nodes, workers, model_bytes):
    room, threads = np.ones(model_bytes // 4, np.float32), ThreadPoolExecutor(workers)
    while True:  # until the test bed is torn down
        kept()["job", 0].relay(pickled := np.empty(JOB_BYTES, np.uint8))
        job = pickle.loads(pickled)
        in_lanes("down", Lane.relay, model := room[: job.model_bytes // 4])
        blocks = [job.block(node * workers + worker, nodes * workers) for worker in range(workers)]
        in_lanes("up", Lane.reduce, [*threads.map(job.accumulate, [model] * workers, blocks)])
