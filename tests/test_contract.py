"""The contract through real node processes: the tree's bits, errors that leave the cluster usable, and futures."""

import concurrent.futures
import contextlib
import hashlib
import operator
import secrets
import socket
import threading

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

import treefold
from tests.memory.gauge import wait_until
from tests.samples import chain, label, rough_floats
from tests.sharing.gates import Gates
from treefold._launch.local import LocalNodes
from treefold._system.interpreter import this_interpreter

KEY = secrets.token_hex(32)
WORKERS = (1, 2, 3, 1, 5)

seeded = settings(max_examples=40, derandomize=True, deadline=None, database=None)
counts = st.sampled_from([1, 2, 3, 5, 7, 13, 17, 33, 65, 97, 257, 1025, 1279]) | st.integers(1, 300)
layouts = st.sets(st.sampled_from(range(len(WORKERS))), min_size=1).map(sorted)


def reference(fn, op, items):
    """The tree as the docs define it, sharing no code with the library."""
    if len(items) == 1:
        return fn(items[0])
    left = 1
    while 2 * left < len(items):
        left *= 2
    return op(reference(fn, op, items[:left]), reference(fn, op, items[left:]))


def bits(value):
    return type(value), np.asarray(value).dtype, np.shape(value), np.asarray(value).tobytes()


def assert_usable(cluster):
    assert cluster.map_reduce(label, chain, range(37), check_op=False) == reference(label, chain, range(37))


@pytest.fixture(scope="module")
def addresses():
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(contextlib.closing(LocalNodes(1, n, 10**9, KEY))).address for n in WORKERS]


@pytest.fixture(scope="module")
def connect(addresses):
    return lambda layout: treefold.Cluster([addresses[i] for i in layout], min_nodes=len(layout), key=KEY)


@pytest.fixture
def cluster(connect):
    with contextlib.closing(connect([0, 1])) as cluster:
        yield cluster


# The tree


def test_the_samples_can_tell_one_grouping_from_another():
    fn = rough_floats(50)
    assert bits(reference(fn, operator.add, range(7))) != bits(sum(map(fn, range(7))))


@seeded
@given(counts, layouts, st.sampled_from([None, 50, 20_001]), st.booleans())
@example(1, [0, 1, 2, 3, 4], 20_001, True)
@example(3, [4], 50, True)
@example(257, [0, 1, 2, 3, 4], 20_001, False)
def test_a_float_sum_has_the_trees_bits(connect, count, layout, size, rebalance):
    fn = rough_floats(size)
    with connect(layout) as cluster:
        result = cluster.map_reduce(fn, operator.add, range(count), rebalance=rebalance)
    assert bits(result) == bits(reference(fn, operator.add, range(count)))


@seeded
@given(counts, layouts, st.sampled_from([range, lambda count: [f"shot {i}" for i in range(count)]]), st.booleans())
@example(1025, [0, 1, 2, 3, 4], range, True)
def test_an_order_sensitive_op_has_the_trees_bits(connect, count, layout, make_items, rebalance):
    items = make_items(count)
    with connect(layout) as cluster:
        result = cluster.map_reduce(label, chain, items, initial=b"first", rebalance=rebalance, check_op=False)
    assert result == chain(b"first", reference(label, chain, items))


@seeded
@given(counts)
def test_the_call_with_no_cluster_and_the_serial_call_have_the_trees_bits(count):
    for call in (treefold.map_reduce, treefold.serial_map_reduce):
        fn = rough_floats(50)
        assert bits(call(fn, operator.add, range(count))) == bits(reference(fn, operator.add, range(count)))
        assert call(label, chain, iter(range(count)), check_op=False) == reference(label, chain, range(count))


# Bad input


def test_a_fn_that_cannot_be_pickled_is_refused(cluster):
    lock = threading.Lock()
    with pytest.raises(treefold.NotSerializable, match="lock"):
        cluster.map_reduce(lambda item: lock.locked(), operator.add, range(4))
    assert_usable(cluster)


def test_a_result_that_cannot_be_pickled_is_named(cluster):
    with pytest.raises(treefold.NotSerializable, match="lock"):
        cluster.map_reduce(lambda item: threading.Lock(), operator.add, range(1))
    assert_usable(cluster)


def test_empty_items_need_an_initial(cluster):
    with pytest.raises(TypeError, match="initial"):
        cluster.map_reduce(label, chain, [])
    assert cluster.map_reduce(label, chain, [], initial=b"none") == b"none"
    assert_usable(cluster)


@pytest.mark.parametrize(
    ("change", "kind", "words"),
    [
        ({"fn": 3}, TypeError, "fn"),
        ({"op": None}, TypeError, "op"),
        ({"items": 3}, TypeError, "iterable"),
        ({"timeout": -1}, ValueError, "timeout"),
        ({"threads_per_worker": 0}, ValueError, "threads_per_worker"),
    ],
)
def test_a_bad_argument_is_named(cluster, change, kind, words):
    for call in (cluster.map_reduce, cluster.submit):
        with pytest.raises(kind, match=words):
            call(**{"fn": label, "op": chain, "items": range(4)} | change)
    assert_usable(cluster)


def test_a_wrong_key_is_named(cluster):
    with pytest.raises(treefold.AuthenticationFailed, match="another cluster key"):
        treefold.Cluster(cluster.address, key="another key " * 4)
    assert_usable(cluster)


def test_an_address_where_nothing_listens_is_named():
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{deaf.getsockname()[1]}"
        with pytest.raises(treefold.ClusterUnreachable, match=f"{address}.*refused"):
            treefold.Cluster(address, key=KEY, connect_timeout=10**6)


def test_an_exception_in_fn_keeps_its_type_and_names_the_item_and_the_node(cluster):
    with pytest.raises(ZeroDivisionError) as raised:
        cluster.map_reduce(lambda item: 1 / (item - 41), operator.add, range(100))
    notes = "\n".join(raised.value.__notes__)
    assert "item 41" in notes
    assert any(address in notes for address in cluster.address.split(","))
    assert_usable(cluster)


@pytest.mark.parametrize("fails_at", [2, 64], ids=["inside a node", "between nodes"])
def test_an_exception_in_op_keeps_its_type(cluster, fails_at):
    def op(left, right):
        if left + right == fails_at:
            raise KeyError("no such sum")
        return left + right

    with pytest.raises(KeyError, match="no such sum") as raised:
        cluster.map_reduce(lambda item: 1, op, range(64))
    assert "op on" in "\n".join(raised.value.__notes__)
    assert_usable(cluster)


@pytest.fixture(params=["cloudpickle", "psutil"])
def odd_node(request, addresses, tmp_path, monkeypatch):
    """A library, and the address of a node with another version of it. The usual nodes have to start first."""
    library = request.param
    record = tmp_path / "site" / f"{library}-0.0.1.dist-info"
    record.mkdir(parents=True)
    (record / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {library}\nVersion: 0.0.1\n")
    monkeypatch.setenv("PYTHONPATH", str(record.parent), prepend=":")
    monkeypatch.setattr(this_interpreter(), "executable", bytes(tmp_path / "python"))  # or the node would start ours
    with contextlib.closing(LocalNodes(1, 1, 10**9, KEY)) as odd:
        yield __import__(library), odd.address


def test_a_node_with_another_version_is_named_and_sits_the_job_out(addresses, odd_node):
    module, odd = odd_node
    with treefold.Cluster([addresses[0], odd], min_nodes=2, key=KEY) as cluster:
        with pytest.warns(Warning, match=f"{odd}: {module.__name__} is 0.0.1 there") as warned:
            job = cluster.submit(lambda item: item + len(module.__name__), operator.add, range(8))
        assert job.result() == sum(range(8)) + 8 * len(module.__name__)
    assert not any(addresses[0] in str(warning.message) for warning in warned)
    assert {node.address: node.outcome for node in job.report.nodes} == {addresses[0]: "ok", odd: "sat out"}


def test_a_job_that_no_node_fits_is_refused_before_any_work(odd_node, tmp_path):
    (module, odd), gates = odd_node, Gates(tmp_path)
    gates.open_all()
    with (
        treefold.Cluster(odd, key=KEY) as cluster,
        pytest.raises(treefold.EnvironmentMismatch, match=f"{odd}: {module.__name__} is 0.0.1 there"),
    ):
        cluster.submit(lambda item: gates.enter(item) + len(module.__name__), operator.add, range(8))
    assert not gates.arrived()


# Inputs as they were at the call


def test_submit_uses_its_inputs_as_they_were_at_the_call(cluster, tmp_path):
    gates = Gates(tmp_path)
    model, settings, initial = np.ones(4_000_000), {"scale": 2}, np.zeros(3)
    items = [(index, np.full(300_000, float(index))) for index in range(40)]

    def fn(item):
        gates.enter(item[0])
        return settings["scale"] * (model[-3:] + item[1][-3:])

    job = cluster.submit(fn, operator.add, items, initial=initial)
    model[:], initial[:], settings["scale"] = -1, 100, 7
    while items:
        items.pop()[1][:] = -1
    gates.open_all()
    assert job.result().tolist() == [2 * (40 + sum(range(40)))] * 3


@contextlib.contextmanager
def scribbling(model):
    """Yields a function that changes the model, and then has another thread keep changing it."""
    began, stop = threading.Event(), threading.Event()

    def scribble():
        began.wait()
        while not stop.is_set():
            model[::1000] += 1

    def begin():
        model[::1000] += 1
        began.set()

    scribbler = threading.Thread(target=scribble)
    scribbler.start()
    try:
        yield begin
    finally:
        stop.set()
        began.set()
        scribbler.join()


def test_submit_gives_one_version_of_an_input_that_another_thread_changes(cluster):
    model = np.zeros(4_000_000)

    def fn(item):
        return {hashlib.sha256(model).hexdigest()}

    with scribbling(model) as begin:
        begin()
        assert [len(cluster.submit(fn, operator.or_, range(8)).result()) for _ in range(5)] == [1] * 5
    assert cluster.map_reduce(fn, operator.or_, range(8)) == fn(0)


@pytest.mark.parametrize("since", ["it was hashed", "every worker has it"])
def test_a_blocking_call_never_uses_an_input_as_another_thread_changed_it(cluster, tmp_path, since):
    gates, model = Gates(tmp_path), np.random.default_rng().random(12_000_000)
    original = {hashlib.sha256(model).hexdigest()}

    def fn(item):
        gates.enter(item)
        return {hashlib.sha256(model).hexdigest()}

    def change(progress):  # the call reports only once it has hashed its inputs
        if since == "it was hashed" or len(gates.arrived()) >= sum(WORKERS[:2]):
            begin()
            gates.open_all()

    with scribbling(model) as begin:
        try:
            ending = cluster.map_reduce(fn, operator.or_, range(8), progress=change)
        except treefold.InputChanged:
            ending = "refused"
    assert ending in ([original, "refused"] if since == "it was hashed" else [original])
    assert cluster.map_reduce(fn, operator.or_, range(8)) == fn(0) != original


def test_bytes_that_changed_after_they_were_hashed_do_not_enter_the_cache(tmp_path):
    gates, original = Gates(tmp_path), np.random.default_rng(0).random(15_000_000)
    model, in_the_way = original.copy(), np.random.default_rng(1).random(15_000_000)

    def fn(item):
        return hashlib.sha256(model).digest()

    def spoil(progress):
        # The blocking call reports only once it has hashed its inputs, and this job cannot fetch them yet.
        model[:] = 0
        gates.open_all()

    with treefold.Cluster.local(1, 1, "330MB") as cluster:
        cluster.submit(lambda item: in_the_way[gates.enter(item)], operator.add, range(1))
        wait_until(gates.arrived)
        with pytest.raises(treefold.InputChanged):
            cluster.map_reduce(fn, chain, range(1), progress=spoil)
        model[:] = original
        assert cluster.map_reduce(fn, chain, range(1)) == fn(0)


# Futures


def test_a_job_is_a_standard_future(connect, tmp_path):
    gates, called = Gates(tmp_path), concurrent.futures.Future()
    with contextlib.closing(connect([1])) as cluster:
        held = cluster.submit(gates.enter, operator.add, range(1))
        held.add_done_callback(called.set_result)
        failing = cluster.submit(lambda item: 1 / item, operator.add, range(1))
        assert next(concurrent.futures.as_completed([held, failing])) is failing
        assert isinstance(failing.exception(), ZeroDivisionError)
        with pytest.raises(TimeoutError):
            held.result(timeout=0.01)
        assert held.running()
        gates.open_all()
        assert called.result() is held
        assert (held.result(), held.report.items, held.cancel()) == (0, 1, False)


def test_cancel_stops_a_running_job_and_wakes_its_waiters(cluster, tmp_path):
    gates = Gates(tmp_path)
    job = cluster.submit(gates.enter, operator.add, range(50))
    wait_until(gates.arrived)
    assert job.cancel()
    assert concurrent.futures.wait([job]).done == {job}
    with pytest.raises(concurrent.futures.CancelledError):
        job.result()
    assert_usable(cluster)


def test_a_timeout_says_how_far_the_job_got(cluster, tmp_path):
    with pytest.raises(treefold.JobTimeout, match="0 of 50 items"):
        cluster.map_reduce(Gates(tmp_path).enter, operator.add, range(50), timeout=0.2)
    assert_usable(cluster)


def test_leaving_the_block_waits_for_submitted_jobs(connect):
    with connect([1, 2]) as cluster:
        job = cluster.submit(label, chain, range(500), check_op=False)
    assert job.result(timeout=0) == reference(label, chain, range(500))
    with pytest.raises(RuntimeError, match="closed"):
        cluster.submit(label, chain, range(5))
