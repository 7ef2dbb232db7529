"""`from_dask` and `from_ray` on real clusters of a head and two hosts of four cores, which have no route out."""

import concurrent.futures
import contextlib
import functools
import operator
import os
import secrets
import signal
import socket
import sys
import tempfile
import threading
import time

import numpy as np
import psutil
import pytest

import treefold
from benchmarks.systems import fresh_site, on_dask, on_ray
from testbed.driver import kept
from tests.memory.gauge import wait_until
from tests.nodes.test_connections import free_address
from tests.sharing.gates import Gates
from treefold._launch.group import NodeGroup
from treefold._launch.hosted import NodeRequest, checked_request
from treefold._launch.launch import Launch
from treefold._launch.supervised import LOOPBACK, NodeOptions

KEY = "0123456789abcdef" * 4


class Dask:
    """Two workers a host, under nannies."""

    module = "distributed"

    def start(self, site):
        self.address = on_dask.start_cluster(site, [0, 2, 2], "--nworkers", 2, "--memory-limit", "2GB")

    def join(self):
        kept()["client"] = on_dask.join_cluster(self.address, 4)

    def cluster(self, **options):
        return treefold.Cluster.from_dask(kept()["client"], **options)

    def runs_a_task(self, timeout_s):
        with contextlib.suppress(TimeoutError):
            return kept()["client"].submit(abs, -1, pure=False).result(timeout_s) == 1
        return False


class Ray:
    module = "ray"

    def start(self, site):
        self.address = on_ray.start_cluster(site, [0, 4, 4], 0)

    def join(self):
        kept()["ray"] = on_ray.join_cluster(self.address)

    def cluster(self, **options):
        return treefold.Cluster.from_ray(**options)

    def runs_a_task(self, timeout_s):
        ray = kept()["ray"]
        return bool(ray.wait([ray.remote(lambda: 1).remote()], timeout=timeout_s)[0])


def nodes_on(bed, host):
    found = []
    for pid in bed.pids(host):
        with contextlib.suppress(psutil.NoSuchProcess):
            if "--supervised" in (process := psutil.Process(pid)).cmdline():
                found.append(process)
    return found


def open_cluster(system, **options):
    secrets.token_hex = functools.partial(lambda usual, size: KEY if size == 32 else usual(size), secrets.token_hex)
    kept()["cluster"] = system.cluster(**options)
    return sorted(node["workers"] for node in kept()["cluster"].status())


def run_a_job():
    model = np.random.default_rng(0).normal(size=300_000)

    def shot(index):
        time.sleep(0.02)
        return {"image": model * index, "hosts": treefold.Collect(socket.gethostname())}

    result = kept()["cluster"].map_reduce(shot, treefold.add, range(64))
    expected = treefold.serial_map_reduce(lambda index: model * index, operator.add, range(64))
    assert result["image"].tobytes() == expected.tobytes()
    return set(result["hosts"])


def meet_on_two_hosts(folder):
    def meet(_):
        (folder / socket.gethostname()).touch()
        while len(os.listdir(folder)) < 2:
            time.sleep(0.05)
        return {socket.gethostname()}

    hosts = kept()["cluster"].map_reduce(meet, operator.or_, range(64), timeout=100)
    return hosts, [node["workers"] for node in kept()["cluster"].status() if "workers" in node]


def leave_the_block():
    with kept()["cluster"]:
        pass


@pytest.mark.parametrize("system", [Dask(), Ray()], ids=["dask", "ray"])
@pytest.mark.usefixtures("usual_patience")
def test_nodes_hold_the_cores_until_the_block_ends_or_the_caller_dies(system, tmp_path):
    pytest.importorskip(system.module)
    with fresh_site(3) as site:
        bed = site.bed
        site.env["CUDA_VISIBLE_DEVICES"] = "0,1"  # Ray is told of none, and so gives none out.
        system.start(site)
        caller, other = site.driver(), site.driver()
        for joining in [driver.submit(system.join) for driver in (caller, other)]:
            joining.result()

        assert caller.run(open_cluster, system) == [4, 4]
        nodes = [node for host in range(3) for node in nodes_on(bed, host)]
        assert len(nodes) == 2
        assert {node.environ()["CUDA_VISIBLE_DEVICES"] for node in nodes} == {"" if system.module == "ray" else "0,1"}
        assert caller.run(run_a_job) == {bed.hostname(1), bed.hostname(2)}
        assert not any(KEY in str((node.cmdline(), node.environ())) for node in nodes)
        assert not other.run(system.runs_a_task, 1)
        with pytest.raises(treefold.ClusterUnreachable, match="cores did not come free"):
            other.run(system.cluster, connect_timeout=0.5)
        caller.run(leave_the_block)
        assert not nodes_on(bed, 1) + nodes_on(bed, 2)
        assert other.run(system.runs_a_task, 60)

        with pytest.raises(treefold.ClusterUnreachable, match="leaves none for jobs"):
            caller.run(open_cluster, system, memory=1000)

        assert caller.run(open_cluster, system, workers=3) == [3, 3]
        assert other.run(system.runs_a_task, 60)
        lost, _ = nodes = nodes_on(bed, 1) + nodes_on(bed, 2)
        lost.parent().kill()
        assert psutil.wait_procs([lost], 60)[1] == []
        assert bed.hostname(2) in caller.run(run_a_job)  # The other host may have a new node by its end.
        assert caller.run(meet_on_two_hosts, tmp_path) == ({bed.hostname(1), bed.hostname(2)}, [3, 3])
        assert len(nodes_on(bed, 1)) == 1 and nodes_on(bed, 2) == nodes[1:]

        started = [each for node in (*nodes_on(bed, 1), nodes[1]) for each in (node, *node.children(recursive=True))]
        caller.process.kill()
        assert psutil.wait_procs(started, 60)[1] == []
        assert 4 in other.run(open_cluster, system)

        bed.pause(2)
        other.submit(leave_the_block).result(120)  # Dask itself would wait for five minutes

        logs = [path for path in site.scratch.rglob("*") if path.is_file()]
        assert logs and not [path for path in logs if KEY.encode() in path.read_bytes()]


def firsts_of(client):
    return [*{address.rpartition(":")[0]: address for address in sorted(client.nthreads(), reverse=True)}.values()]


def occupy_the_first_worker_of_each_host():
    firsts = firsts_of(client := kept()["client"])
    kept()["tasks"] = [client.submit(time.sleep, 600, workers=[address], pure=False) for address in firsts]
    while sum(map(len, client.processing().values())) < len(firsts):
        time.sleep(0.01)


def take_a_turn(system):
    with system.cluster(connect_timeout=120) as cluster:
        assert len(cluster.status()) == 2
        return cluster.map_reduce(abs, operator.add, range(10))


@pytest.mark.usefixtures("usual_patience")
def test_dask_gives_what_is_free_to_one_caller_at_a_time():
    pytest.importorskip("distributed")
    with fresh_site(3) as site:
        (system := Dask()).start(site)
        callers = site.driver(), site.driver()
        for joining in [driver.submit(system.join) for driver in callers]:
            joining.result()
        for _ in range(3):
            assert [turn.result() for turn in [each.submit(take_a_turn, system) for each in callers]] == [45, 45]

        callers[0].run(occupy_the_first_worker_of_each_host)
        assert callers[0].run(open_cluster, system, workers=2) == [2, 2]
        callers[0].run(leave_the_block)

        site.bed.pause(2)
        assert callers[0].run(open_cluster, system, workers=1, connect_timeout=10) == [1]


def afflict_the_first_worker_of_each_host(trouble):
    def pause(dask_worker):
        dask_worker.memory_manager.memory_pause_fraction = 1e-9

    def lose_treefold():
        sys.modules["treefold._launch.dask"] = None

    def die_once_a_hold_waits(dask_worker):
        def watch():
            while not any(str(key).startswith("treefold-") for key in [*dask_worker.state.tasks]):
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGKILL)

        threading.Thread(target=watch, daemon=True).start()

    client = kept()["client"]
    workers = firsts_of(client)
    if trouble == "killed":
        kept()["tasks"] = [client.submit(time.sleep, 600, workers=[each], pure=False) for each in workers * 2]
        wait_until(lambda: sum(map(len, client.processing().values())) == 4)
    client.run({"paused": pause, "lacking": lose_treefold, "killed": die_once_a_hold_waits}[trouble], workers=workers)
    if trouble == "paused":
        wait_until(
            lambda: all(client.run(lambda dask_worker: dask_worker.status.name == "paused", workers=workers).values())
        )


@pytest.mark.parametrize("trouble", ["paused", "lacking", "killed"])
def test_a_dask_worker_in_trouble_costs_only_its_own_threads(trouble):
    pytest.importorskip("distributed")
    with fresh_site(3) as site:
        (system := Dask()).start(site)
        (caller := site.driver()).run(system.join)
        caller.run(afflict_the_first_worker_of_each_host, trouble)
        assert caller.run(open_cluster, system, workers=2 if trouble == "paused" else None) == [2, 2]


def resume_the_paused_once_holds_wait_elsewhere():
    def resume(dask_worker):
        dask_worker.memory_manager.memory_pause_fraction = 0.99

    def watch():
        wait_until(lambda: sum(map(len, client.processing().values())) > len(kept()["tasks"]))
        client.run(resume)

    client = kept()["client"]
    others = {*client.nthreads()} - {*firsts_of(client)}
    kept()["tasks"] = [client.submit(time.sleep, 600, workers=[each], pure=False) for each in [*others] * 2]
    wait_until(lambda: sum(map(len, client.processing().values())) == len(kept()["tasks"]))
    threading.Thread(target=watch, daemon=True).start()


def test_a_dask_worker_is_used_once_its_pause_is_over():
    pytest.importorskip("distributed")
    with fresh_site(3) as site:
        (system := Dask()).start(site)
        (caller := site.driver()).run(system.join)
        caller.run(afflict_the_first_worker_of_each_host, "paused")
        caller.run(resume_the_paused_once_holds_wait_elsewhere)
        assert caller.run(open_cluster, system, workers=1) == [1, 1]


def take_turns_from_two_threads(system):
    """Each asks for another machine first, and is slow to ask for the second."""
    machines = sorted(kept()["ray"].nodes(), key=operator.itemgetter("NodeID"))
    orders, on = [machines, machines[::-1]], NodeRequest.on
    NodeRequest.on = lambda *arguments: time.sleep(1) or on(*arguments)
    kept()["ray"].nodes = orders.pop
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        return [*pool.map(take_a_turn, [system] * 2)]


def test_ray_gives_what_is_free_to_one_caller_at_a_time():
    pytest.importorskip("ray")
    with fresh_site(3) as site:
        (system := Ray()).start(site)
        (caller := site.driver()).run(system.join)
        assert caller.run(take_turns_from_two_threads, system) == [45, 45]


def queue_long_tasks():
    kept()["tasks"] = [kept()["client"].submit(time.sleep, 5 + index % 4, pure=False) for index in range(400)]


def test_dask_holds_are_not_lost_to_a_backlog():
    pytest.importorskip("distributed")
    with fresh_site(3) as site:
        (system := Dask()).start(site)
        (caller := site.driver()).run(system.join)
        caller.run(queue_long_tasks)
        assert caller.run(open_cluster, system) == [4, 4]


def start_nodes_slowly(seconds):
    def slow_down():
        start = NodeRequest.start
        NodeRequest.start = lambda request: time.sleep(seconds) or start(request)

    kept()["client"].run(slow_down)


def test_a_dask_worker_that_has_free_threads_is_not_left_out_for_being_slow():
    """As it is when another of its tasks holds the GIL for seconds at a time."""
    pytest.importorskip("distributed")
    with fresh_site(3) as site:
        (system := Dask()).start(site)
        (caller := site.driver()).run(system.join)
        caller.run(start_nodes_slowly, 13)
        assert caller.run(open_cluster, system, connect_timeout=10) == [4, 4]


def test_a_machine_that_is_lost_after_its_node_has_started_costs_only_itself():
    with contextlib.closing(NodeGroup([Launch("node", NodeOptions(sys.executable, 1).command(LOOPBACK))], KEY)) as one:
        started = contextlib.nullcontext([*one.addresses, free_address()])
        with treefold.Cluster._owning(started, KEY, 20) as cluster:
            assert cluster.map_reduce(abs, operator.add, range(10)) == 45


@pytest.mark.parametrize(
    ("options", "message"), [((0, None, None), "workers"), ((1, "much", None), "much"), ((1, None, "9-7"), "ports")]
)
def test_bad_options_are_named(options, message):
    with pytest.raises(ValueError, match=message):
        checked_request(KEY, *options)


def test_a_logged_request_hides_the_key():
    assert KEY not in repr(checked_request(KEY, 2, "8GB", None).on("node1", 4, 0))


def grow_from_no_workers(folder):
    import distributed

    def meet(item):
        (folder / str(os.getpid())).touch()
        time.sleep(0.06)
        wait_until(lambda: len(os.listdir(folder)) == 3)
        return item

    with distributed.LocalCluster(n_workers=0, threads_per_worker=1, host=LOOPBACK, dashboard_address=None) as pool:
        pool.adapt(minimum=0, maximum=3, interval="200ms")
        with distributed.Client(pool) as client:
            with treefold.Cluster.from_dask(client) as cluster:
                total = cluster.map_reduce(meet, operator.add, range(32))
                workers = sum(node["workers"] for node in cluster.status())  # Those that arrive together share a node.
            wait_until(lambda: not client.nthreads())
    return total, workers


def test_an_adaptive_dask_cluster_grows_while_items_wait_and_shrinks_afterwards(tmp_path):
    pytest.importorskip("distributed")
    with fresh_site(1) as site:
        assert site.driver().run(grow_from_no_workers, tmp_path) == (496, 3)


def lose_the_only_node(fault, folder):
    import distributed

    def drop_the_clients(dask_scheduler):
        for stream in [*dask_scheduler.client_comms.values()]:
            stream.comm.abort()

    options = {"threads_per_worker": 1, "host": LOOPBACK, "dashboard_address": None}
    options |= {"worker_port": 9000} if fault == "worker restarted at its address" else {}
    gates, count = Gates(folder), 2 if fault == "worker killed" else 1
    with (
        distributed.LocalCluster(n_workers=count, **options) as pool,
        distributed.Client(pool) as client,
        treefold.Cluster.from_dask(client, workers=1 if count == 2 else None) as cluster,
    ):
        job = cluster.submit(gates.enter, operator.add, [7], timeout=100)
        wait_until(gates.arrived)
        [link] = cluster._session.links.by_node.values()
        workers = map(psutil.Process, client.run(os.getpid).values())
        [node] = [child for each in workers for child in each.children() if "--supervised" in child.cmdline()]
        if fault == "node frozen":
            node.suspend()
            pool.scale(2)
        elif fault == "client reconnected":
            pool.loop.add_callback(drop_the_clients, pool.scheduler)
        else:
            (node if fault == "node killed" else node.parent()).kill()
        wait_until(lambda: link.silent or not link.control)
        gates.open_all()
        result = job.result()
        if fault == "node frozen":
            node.resume()
    return result


@pytest.mark.parametrize(
    "fault", ["node killed", "node frozen", "worker killed", "worker restarted at its address", "client reconnected"]
)
@pytest.mark.usefixtures("usual_patience")
def test_a_job_finishes_on_dask_after_losing_its_only_node(fault, tmp_path):
    pytest.importorskip("distributed")
    with fresh_site(1) as site:
        assert site.driver().run(lose_the_only_node, fault, tmp_path) == 7


def lose_all_nodes_and_then_the_connection(system, folder):
    def end_the_node_once(item):
        if not (mark := folder / socket.gethostname()).exists():
            mark.touch()
            next(each for each in psutil.Process().parents() if "--supervised" in each.cmdline()).kill()
            signal.pause()
        return item

    with system.cluster(workers=1) as cluster:
        total = cluster.map_reduce(end_the_node_once, operator.add, range(8), timeout=100)
        kept()["ray"].shutdown()
        system.join()
    return total


def test_a_job_finishes_on_ray_after_losing_all_nodes(tmp_path):
    pytest.importorskip("ray")
    with fresh_site(3) as site:
        (system := Ray()).start(site)
        (caller := site.driver()).run(system.join)
        assert caller.run(lose_all_nodes_and_then_the_connection, system, tmp_path) == 28


def close_under_another_ray():
    import ray

    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        options = {"num_cpus": 1, "include_dashboard": False, "object_store_memory": 10**8, "_temp_dir": folder}
        ray.init("local", **options)
        with treefold.Cluster.from_ray() as cluster:
            total = cluster.map_reduce(abs, operator.add, range(8))
            ray.shutdown()
            ray.init("local", **options)
        ray.shutdown()
    return total


def test_a_cluster_closes_after_ray_has_been_started_anew():
    pytest.importorskip("ray")
    with fresh_site(1) as site:
        assert site.driver().run(close_under_another_ray) == 28
