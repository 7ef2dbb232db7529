"""A small cluster on the test bed with one traced job, and the phases at which a test can catch that job."""

import contextlib
import os
import signal
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil
from traced_job import MB, Trace, TracedJob, wait_until

import treefold
from testbed.cluster import BedCluster

MBIT = 80
BULK = 20 * MB  # two seconds on a link
DRIVER = 0
SEED = 1


class Stage:
    def __init__(self, bed, folder, nodes, workers):
        self.bed, self.trace = bed, Trace(folder)
        self.hosts = list(range(1, nodes + 1))
        self.cluster = BedCluster(bed, folder, workers=workers, hosts=self.hosts)
        self.ended = set()
        """Hosts whose first node the test has ended."""
        self.paused = set()
        self.check_usable()

    def check_usable(self):
        """This also leaves warm workers and pooled connections, as any job but a driver's first finds them."""
        job, trace = TracedJob(model_bytes=1000, item_s=0.01), Trace(self.trace.folder / "other job")
        trace.folder.mkdir(exist_ok=True)
        assert self.cluster.run(job.run, trace)[0] == job.expected()

    def start(self, job, **options):
        self.job, self._bytes_before = job, self._counters()
        self.call = self.cluster.submit(job.run, self.trace, **options)

    def wait_for(self, condition):
        """Fails if the job ends first."""
        wait_until(lambda: condition() or self.call.done())
        assert condition(), f"the job ended too soon: {self.call.exception() or self.call.result()[1]}"

    def finish(self):
        """Check the bits, and that the fault brought down nothing else. Returns the report."""
        self.trace.note("gate")
        digest, report = self.call.result()
        assert digest == self.job.expected()
        assert [host for host in self.survivors() if self.cluster.processes[host].poll() is not None] == []
        for log in self.trace.folder.glob("*.log"):
            assert "Traceback" not in log.read_text(), log.read_text()
        return report

    def survivors(self):
        return [host for host in self.hosts if host not in self.ended]

    def others(self, victim):
        return [host for host in self.hosts if host != victim]

    def received(self):
        """Bytes by host since the job began, from the kernel's counters."""
        return (self._counters() - self._bytes_before)[:, 0]

    def sent(self):
        return (self._counters() - self._bytes_before)[:, 1]

    def node_report(self, report, host):
        return next(node for node in report.nodes if node.address == self.cluster.address(host))

    def zygote(self, host):
        (zygote,) = _children(self.cluster.processes[host])
        return zygote

    def workers(self, host):
        return [*filter(is_a_worker, _children(self.zygote(host)))]

    def kill(self, *hosts):
        self.ended.update(hosts)
        self.bed.kill(*hosts)

    def pause(self, host):
        self.paused.add(host)
        self.bed.pause(host)

    def resume(self, host):
        self.paused.discard(host)
        self.bed.resume(host)

    def _counters(self):
        return np.array([self.bed.bytes(host) for host in range(self.bed.hosts)])


def is_a_worker(process):
    """A zygote's other children, such as tracers, are in a worker's group."""
    with contextlib.suppress(ProcessLookupError):
        return os.getpgid(process.pid) == process.pid
    return False


def _children(process):
    """psutil's own way reads every process of the machine, and a phase may be over by then."""
    found = []
    for listing in Path(f"/proc/{process.pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):  # That thread has ended.
            for pid in listing.read_text().split():
                with contextlib.suppress(psutil.NoSuchProcess):
                    found.append(psutil.Process(int(pid)))
    return found


@dataclass(frozen=True)
class Phase:
    job: TracedJob
    catch: Callable
    """Starts the job and yields a node that it depends on just then. Afterwards, proves that the phase lasts."""

    def __call__(self, stage, **options):
        return contextlib.contextmanager(self.catch)(stage, lambda: stage.start(self.job, **options))


@contextlib.contextmanager
def _braking(stage, receivers, size=BULK):
    """The last quarter of their transfers takes ten seconds, so that the phase waits for a test that is late."""
    release = stage.bed.brake(receivers, int(0.7 * size), mbit=4 * size // BULK)
    yield
    release()


def _busiest(stage, counts):
    return max(stage.hosts, key=counts.__getitem__)


def _admission(stage, start):
    """The job has been offered to a node, which is stopped so that it cannot answer before the fault."""
    victim = stage.hosts[-1]
    daemon = stage.cluster.processes[victim]
    daemon.send_signal(signal.SIGSTOP)
    start()
    stage.wait_for(lambda: stage.trace.has("broadcast"))
    yield victim
    assert stage.received()[victim] < 0.01 * BULK
    if victim not in stage.paused:
        daemon.send_signal(signal.SIGCONT)


def _broadcast(stage, start):
    with _braking(stage, stage.hosts):
        start()
        stage.wait_for(lambda: stage.received()[stage.hosts].min() > 0.15 * BULK)
        victim = _busiest(stage, stage.sent())
        assert stage.sent()[victim] > 0.05 * BULK  # it is a relay
        yield victim
        assert stage.received()[victim] < BULK


def _map(stage, start):
    start()
    stage.wait_for(lambda: all(stage.trace.items("held", host) for host in stage.hosts))
    yield stage.hosts[-1]
    assert not stage.trace.has("reduce")


def _item_stream(stage, start):
    with _braking(stage, stage.hosts, BULK // len(stage.hosts)):
        start()
        stage.wait_for(lambda: stage.sent()[DRIVER] > 0.2 * BULK)
        victim = _busiest(stage, -stage.received())
        yield victim
        assert stage.received()[victim] < BULK / len(stage.hosts)


def _striped_round(stage, start):
    """Stripes reach the driver as they are combined, so this is also their last hop."""
    with _braking(stage, [DRIVER]):
        start()
        stage.wait_for(lambda: stage.received()[DRIVER] > 0.15 * BULK)
        victim = _busiest(stage, stage.sent())
        yield victim
        assert stage.received()[DRIVER] < BULK


def _whole_round(stage, start):
    with _braking(stage, stage.hosts):
        start()
        stage.wait_for(lambda: stage.trace.has("reduce") and stage.sent()[stage.hosts].max() > 0.15 * BULK)
        victim = _busiest(stage, stage.sent())
        assert stage.received()[DRIVER] < 0.05 * BULK  # it is sending to a node, so this is not the last hop
        yield victim
        assert stage.received()[stage.hosts].max() < BULK  # None has another's partial yet, so none has the root.
        # In a timeout's many seconds the driver also gets the padded answers of nodes that it has suspected.
        if not (stage.call.done() and isinstance(stage.call.exception(), treefold.JobTimeout)):
            assert stage.received()[DRIVER] < 0.05 * BULK


def _last_hop(stage, start):
    with _braking(stage, [DRIVER]):
        start()
        stage.wait_for(lambda: stage.received()[DRIVER] > 0.05 * BULK)
        before, so_far = stage.sent(), stage.received()[DRIVER]
        stage.wait_for(lambda: stage.received()[DRIVER] > so_far + 0.1 * BULK)
        yield _busiest(stage, stage.sent() - before)
        assert stage.received()[DRIVER] < BULK


PHASES = {
    "admission": Phase(TracedJob(model_bytes=BULK), _admission),
    "broadcast": Phase(TracedJob(model_bytes=BULK), _broadcast),
    "map": Phase(TracedJob(model_bytes=BULK // 2, gated=True, item_s=0.02), _map),
    "striped_round": Phase(TracedJob(partial_bytes=BULK, items=16), _striped_round),
    "whole_round": Phase(TracedJob(partial_bytes=BULK, items=16, whole=True), _whole_round),
    "last_hop": Phase(TracedJob(partial_bytes=BULK, items=16, whole=True), _last_hop),
}
ITEM_STREAM = Phase(TracedJob(model_bytes=1000, item_bytes=BULK // 64), _item_stream)
