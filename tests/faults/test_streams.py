"""`treefold.stream` on links so slow that items run while it travels. A byte that is read early changes a checksum."""

import contextlib
import math
import operator
import os
import pickle
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest
from excuses import family, wants_the_processor
from stage import BULK, DRIVER, MBIT
from streamed_job import APERTURE, ROWS, StreamedJob, read_rows
from traced_job import Trace, wait_until

import treefold
from testbed.cluster import BedCluster, connection
from testbed.driver import kept
from tests.patience import long_patience
from treefold._driver.run import Run

SHORT = BULK // 4
TRICKLE_RATE = 500_000  # bytes a second, to each of the two trees


@contextlib.contextmanager
def held_back(cluster, trace, may_pass=None):
    """The driver lets a stream trickle, and stops it short of BULK / 2. Or it asks `may_pass(bytes sent so far)`.

    A slow link would not do: each of a worker's questions would wait in its queue while 256 KB of the stream passed.
    """

    def hold():
        def count_and_wait(run, nbytes, count=Run._count_model):
            count(run, nbytes)
            sent = run.tally.model_sent
            due = time.monotonic() + nbytes / TRICKLE_RATE if sent < 0.45 * BULK else math.inf
            wait_until(lambda: not trace.has("held back") or (may_pass(sent) if may_pass else time.monotonic() > due))

        kept()["hold"] = patch = mock.patch.object(Run, "_count_model", count_and_wait)
        patch.start()

    trace.note("held back")
    cluster.driver.run(hold)
    yield
    (trace.folder / "held back").unlink()
    cluster.driver.run(lambda: kept().pop("hold").stop())


@contextlib.contextmanager
def mapping_early(stage, job, **options):
    """Gives the busiest relay. All nodes have begun items, and none gets half of the model before the block ends."""
    with held_back(stage.cluster, stage.trace):
        stage.start(job, **options)
        stage.wait_for(lambda: stage.trace.has("finished"))
        stage.wait_for(lambda: all(stage.trace.items("started", host) for host in stage.hosts))
        assert stage.received()[stage.hosts].max() < BULK / 2
        yield max(stage.hosts, key=stage.sent().__getitem__)


@pytest.mark.parametrize("is_backwards", [False, True])
def test_items_run_while_the_model_travels_once(new_stage, is_backwards):
    with long_patience():  # or the children of a relay that is stalled would turn to the driver
        stage = new_stage()
    with mapping_early(stage, StreamedJob(is_backwards=is_backwards)):
        pass
    report = stage.finish()
    assert stage.sent()[DRIVER] < 1.1 * BULK and stage.received()[stage.hosts].max() < 1.15 * BULK
    assert all(node.model_bytes_received <= report.model_bytes for node in report.nodes)
    assert len(stage.trace.read("started")) == ROWS


def test_every_node_maps_early_although_the_stream_fills_the_callers_link(stage):
    """The answers to workers' questions queue behind the stream.

    Past a quarter, it waits while the driver, or a node that has yet to begin, wants the processor.
    """
    trace, nodes = stage.trace, {host: stage.cluster.processes[host].pid for host in stage.hosts}

    def may_pass(sent):
        if sent < BULK / 4:
            return True
        late = [pid for host, node in nodes.items() if not trace.items("started", host) for pid in family(node)]
        return late and not any(map(wants_the_processor, [*late, os.getpid()]))

    stage.bed.set_rate(DRIVER, MBIT // 4)
    with held_back(stage.cluster, trace, may_pass):
        stage.start(StreamedJob())
        stage.wait_for(lambda: trace.has("finished"))
        stage.bed.set_rate(DRIVER, MBIT // 10)  # The other nodes need no further block to begin, only time to load.
        stage.wait_for(lambda: all(trace.items("started", host) for host in stage.hosts))
        assert stage.received()[stage.hosts].max() < BULK / 2
    stage.bed.set_rate(DRIVER, MBIT)
    stage.finish()


def test_a_wait_is_no_cost_and_whole_reads_get_no_waves(new_stage):
    """What is left of the stream once every node waits for it cannot come faster than the link.

    A node has one worker, so its wait and its items' costs fit in the call only if no moment counts for both.
    """

    def read_all(model, row):
        return read_rows(np.asarray(model), row)

    def have_all_waited(cluster):
        runs = [*cluster._session.runs.values()]
        members = [member for run in runs for member in [*run.coordinator.members.values()]]
        return bool(members) and all(member.heard.work.for_streams_s > 1 for member in members)

    with long_patience():  # or a stalled node's items would have two costs
        stage = new_stage()
    for seed in range(2):
        earlier = len(stage.trace.read("started"))
        with held_back(stage.cluster, stage.trace):
            # With no hint, the second call would be dealt by the first one's times, and so by any stall in that.
            stage.start(StreamedJob(seed, item_s=0.01), read=read_all, costs=[1] * ROWS)
            stage.wait_for(lambda n=earlier: {each[0] for each in stage.trace.read("started")[n:]} == {*stage.hosts})
            stage.wait_for(lambda: stage.cluster.run(have_all_waited))
            least_s = (BULK - stage.sent()[DRIVER]) * 8 / (MBIT * 1e6)
        report = stage.finish()
        call_s, started = report.wall_s - report.phases_s["prepare"], stage.trace.read("started")[earlier:]
        costs = {host: [report.item_costs[row] for where, row, _ in started if where == host] for host in stage.hosts}
        assert min(map(max, costs.values())) < 1  # All have waited for longer, but any one may have been stalled.
        for host, own in costs.items():
            assert least_s < stage.node_report(report, host).idle_s["streams on their way"] < call_s - sum(own)
    assert {row for _, row, _ in started[:4]} == {0, 16, 32, 48}


def kill_its_worker(stage, host):
    stage.workers(host)[0].kill()


def pause_until_missed(stage, host):
    stage.pause(host)
    stage.wait_for(lambda: stage.trace.has("missed"))
    stage.resume(host)


def restart(stage, host):
    stage.kill(host)
    stage.cluster.start_node(host, join=stage.others(host))


def leave_only_a_late_node(stage):
    stage.cluster.start_node(late := len(stage.hosts) + 1)
    stage.wait_for(lambda: stage.received()[late] > 100_000)
    stage.kill(*stage.hosts)


def terminate(stage, host):
    stage.ended.add(host)
    stage.cluster.processes[host].terminate()


def kill(stage, host):
    stage.kill(host)


@pytest.mark.parametrize("fault", [kill, kill_its_worker, pause_until_missed, restart, terminate])
def test_a_relay_fails_while_items_wait_for_its_blocks(stage, fault):
    with mapping_early(stage, StreamedJob(is_backwards=True)) as relay:
        fault(stage, relay)
    report = stage.finish()
    assert all(node.model_bytes_received <= report.model_bytes for node in report.nodes)


def test_a_node_that_joins_meanwhile_can_finish_the_job(stage):
    def read(model, row, trace=stage.trace):
        while row == ROWS - 1 and not trace.has("gate"):
            time.sleep(0.01)
        return read_rows(model, row)

    with mapping_early(stage, StreamedJob(item_s=0.01), read=read):
        pass
    leave_only_a_late_node(stage)
    stage.finish()


def test_a_node_is_lost_once_a_part_of_the_image_has_been_delivered(stage):
    def run(cluster, trace):
        model = treefold.stream(StreamedJob().model())

        def window(row):
            patch = np.sqrt(read_rows(model, row)[:, :8000] + np.float32(row))
            return treefold.Window(patch, (row, 0), (ROWS, 8000))

        def fn(row):
            time.sleep(0.1)
            wait_until(lambda: row < ROWS - 8 or trace.has("gate"))
            return window(row)

        image = cluster.map_reduce(fn, operator.add, range(ROWS))
        return image.tobytes() == treefold.serial_map_reduce(window, operator.add, range(ROWS)).tobytes()

    stage.start(StreamedJob(1, item_s=0))  # The caller learns the links' rate.
    stage.finish()
    before, stage.call = (
        stage.received()[DRIVER],
        stage.cluster.submit(run, trace := Trace(stage.trace.folder / "other job")),
    )
    stage.wait_for(lambda: stage.received()[DRIVER] - before > 1_000_000)  # half of the image
    stage.kill(stage.hosts[1])
    trace.note("gate")
    assert stage.call.result()


def test_items_do_not_wait_at_a_link_that_crawls(stage):
    with mapping_early(stage, StreamedJob()) as slow:
        stage.bed.set_rate(slow, 1)  # the model would take minutes
    stage.finish()
    assert stage.received()[slow] < 0.8 * BULK


def test_bytes_that_the_caller_changes_are_never_read(stage):
    def run(cluster, trace):
        array = StreamedJob().model()
        model, right = treefold.stream(array), [*map(zlib.crc32, array)]

        def fn(row):
            trace.note("right" if zlib.crc32(model[row]) == right[row] else "wrong")
            return 1

        def edit(progress):
            if progress.items_done:
                array[-2] = 7
                trace.note("edited")

        cluster.map_reduce(fn, operator.add, range(ROWS), progress=edit)

    with held_back(stage.cluster, stage.trace):
        stage.call = stage.cluster.submit(run, stage.trace)
        stage.wait_for(lambda: stage.trace.has("edited"))
    with pytest.raises(treefold.InputChanged):
        stage.call.result()
    assert stage.trace.has("right") and not stage.trace.has("wrong")


def through_a_file(model, row):
    with tempfile.TemporaryFile() as file:
        return os.pread(file.fileno(), os.write(file.fileno(), read_rows(model, row)), 0)


def in_a_fork(model, row):
    source, sink = os.pipe()
    if not (child := os.fork()):
        os.write(sink, read_rows(model, row))
        os._exit(0)
    os.close(sink)
    with open(source, "rb") as pipe:
        data = pipe.read()
    os.waitpid(child, 0)
    return data


def in_threads(model, row):
    with ThreadPoolExecutor() as threads:
        return b"".join(threads.map(model.__getitem__, range(ROWS)[row : row + APERTURE]))


def test_awkward_readers(new_stage):
    stage = new_stage(2)
    for seed, read in enumerate([through_a_file, in_a_fork, in_threads]):
        with held_back(stage.cluster, stage.trace):
            stage.start(StreamedJob(seed, True, 0, BULK // 2), read=read)
            stage.wait_for(lambda seed=seed: len(stage.trace.read("finished")) > seed * ROWS)
            assert stage.sent()[DRIVER] < BULK // 2
        stage.finish()


def ways_to_reach(array, other):
    """Each is `fn` and its items. They begin with the rows that would come last."""
    model, second, rows = treefold.stream(array), treefold.stream(other), range(ROWS)[::-1]
    held = {"models": [model]}
    return {
        "a plain reference": (lambda row: [zlib.crc32(array[row]), len(model)], rows),
        "items that are views": (lambda row: [zlib.crc32(row), len(model)], [*array[::-1]]),
        "items that hold it": (lambda item: [zlib.crc32(item[0][item[1]])], [(model, row) for row in rows]),
        "items that are streams": (lambda row: [zlib.crc32(row[:]), len(model)], [*map(treefold.stream, array[::-1])]),
        "a pickle": (lambda row: [zlib.crc32(pickle.loads(pickle.dumps(model))[row])], rows),
        "a container": (lambda row: [zlib.crc32(held["models"][0][row])], rows),
        "two streams": (lambda row: [zlib.crc32(model[row]), zlib.crc32(second[-row])], rows),
        "a view as the value": (lambda row: [model[row, :9]], rows),
        "itself as the value": (lambda row: [model], range(2)),
    }


def test_other_ways_to_reach_its_memory(new_stage):
    def run(cluster):
        wrong = []
        for seed, name in enumerate(ways_to_reach(np.ones((2, 2)), np.ones(2))):
            fn, items = ways_to_reach(*(StreamedJob(2 * seed + k, nbytes=SHORT).model() for k in (0, 1)))[name]
            right = [value for item in items for value in fn(item)]
            wrong += [name] * (not np.array_equal(cluster.map_reduce(fn, operator.add, items), right))
        return wrong

    assert new_stage(2).cluster.run(run) == []


def test_a_caller_behind_a_gateway(testbed, tmp_path):
    bed, job = testbed(4, MBIT), StreamedJob(is_backwards=True, item_s=0, nbytes=BULK // 2)
    bed.cut(DRIVER, 1), bed.cut(DRIVER, 2)
    with long_patience():
        nodes, trace = BedCluster(bed, tmp_path, hosts=[1, 2], head=3), Trace(tmp_path)
    with held_back(nodes, trace):
        call = nodes.submit(job.run, trace)
        wait_until(lambda: trace.has("finished") or call.done())
        assert bed.bytes(DRIVER)[1] < job.nbytes
    assert call.result()[0] == job.expected()
    assert bed.bytes(DRIVER)[1] < 1.1 * job.nbytes


def test_a_write_is_refused(new_stage):
    def write(model, row):
        model[row][0] += 1
        return b""

    stage = new_stage(2)
    with pytest.raises(treefold.ImpureFunction, match="`model`"):
        stage.cluster.run(StreamedJob().run, stage.trace, read=write)


def test_compression_changed_blocks_and_submit(new_stage):
    def run(cluster):
        array, reports = np.linspace(1500, 4500, BULK // 4, dtype=np.float32).reshape(ROWS, -1), []
        model = treefold.stream(array)
        for _ in range(2):
            right = [*map(zlib.crc32, array)]
            job = cluster.submit(lambda row: [zlib.crc32(model[row])], operator.add, range(ROWS))
            array[-8:] += 1
            assert job.result() == right
            reports.append(job.report)
        return reports

    stage = new_stage(2)
    before = stage.bed.bytes(DRIVER)[1]
    _, second = stage.cluster.run(run)
    assert stage.bed.bytes(DRIVER)[1] - before < 0.7 * BULK
    assert all(BULK / 8 <= node.model_bytes_received < BULK / 5 for node in second.nodes)


def test_a_checkpoint_resumes_only_with_the_same_model(new_stage, tmp_path):
    def run(seed):
        cluster = connection()
        model = treefold.stream(array := StreamedJob(seed, nbytes=SHORT).model())
        rows, folder = range(ROWS)[::-1], tmp_path / "saved"
        value = cluster.map_reduce(lambda row: [zlib.crc32(model[row])], operator.add, rows, checkpoint=folder)
        assert value == [*map(zlib.crc32, array[::-1])]
        return cluster.last_report.items_resumed

    stage = new_stage(2)
    assert [stage.cluster.start_driver().run(run, seed) for seed in (0, 0, 1)] == [0, ROWS, 0]
