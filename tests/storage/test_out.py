"""`out=` leaves the bits that the call would have returned."""

import dataclasses
import operator
import os

import numpy as np
import pytest

import treefold
from treefold._driver import storer
from treefold._engine.core.job import storing
from treefold._values.add import ADD, combine

SHAPE, SHOTS = (3, 96, 1500), range(24)


def window(shot):
    """Rows 75 and up are never touched."""
    patch = np.random.default_rng(shot).standard_normal((3, 6, 900), np.float32)
    return treefold.Window(patch, (0, 3 * shot, 25 * shot), SHAPE)


def dense(shot):
    return np.random.default_rng(shot).standard_normal(SHAPE, np.float32)


def expected(fn=window, op=operator.add, items=SHOTS, **options):
    return treefold.serial_map_reduce(fn, op, items, **options)


def assert_holds(target, value):
    assert np.asarray(target[...], value.dtype).tobytes() == value.tobytes()


def files_in(folder):
    return sorted(
        os.path.relpath(os.path.join(at, name), folder) for at, *names in os.walk(folder) for name in names[1]
    )


def new_array(zarr, path, **options):
    array = zarr.create_array(path, **{"shape": SHAPE, "chunks": (2, 10, 700), "dtype": "f4"} | options)
    array[...] = 7
    return array


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"shards": (4, 20, 1400)},
        {"fill_value": float("nan"), "compressors": None},
        {"zarr_format": 2, "order": "F", "dtype": ">f4", "fill_value": None},
    ],
    ids=str,
)
def test_nodes_write_a_zarr_array_and_nothing_passes_through_the_caller(cluster, zarr, tmp_path, options):
    target = new_array(zarr, tmp_path, attributes={"survey": "north"}, **options)
    assert cluster.map_reduce(window, operator.add, SHOTS, out=target) is target
    assert_holds(zarr.open_array(tmp_path), expected())
    assert dict(zarr.open_array(tmp_path).attrs) == {"survey": "north"}
    assert not [*tmp_path.glob(".treefold*")]
    assert cluster.last_report.driver_partial_bytes_received == 0
    assert cluster.last_report.result_bytes >= target.nbytes


@pytest.mark.parametrize(
    ("bytes_a_node", "callers_memory", "is_striped"),
    [(4 << 20, 1 << 30, True), (1000, 1 << 30, False), (4 << 20, 4 << 20, False)],
)
def test_on_many_nodes_a_small_result_is_striped_if_the_caller_has_room(
    cluster, zarr, tmp_path, monkeypatch, bytes_a_node, callers_memory, is_striped
):
    monkeypatch.setattr(storing, "MANY_NODES", 1)
    monkeypatch.setattr(storing, "BYTES_A_NODE", bytes_a_node)
    monkeypatch.setattr(storer, "memory_bytes", lambda: callers_memory)
    cluster.map_reduce(window, operator.add, SHOTS, out=new_array(zarr, tmp_path))
    assert_holds(zarr.open_array(tmp_path), expected())
    assert (cluster.last_report.driver_partial_bytes_received > 0) == is_striped


def test_chunks_of_zeros_are_left_out_and_those_of_negative_zeros_are_not(cluster, zarr, tmp_path):
    value = np.zeros((4, 8), np.complex64)
    value[2:] = complex(-0.0, -0.0)
    target = new_array(zarr, tmp_path, shape=(4, 8), chunks=(2, 8), dtype="c8")
    cluster.map_reduce(lambda _: value.copy(), operator.add, range(6), out=target)
    assert_holds(target, value)
    assert files_in(tmp_path) == ["c/1/0", "zarr.json"]


def test_the_caller_writes_a_zarr_array_in_another_store(cluster, zarr):
    target = new_array(zarr, zarr.storage.MemoryStore(), attributes={"survey": "north"})
    assert cluster.map_reduce(window, operator.add, SHOTS, out=target) is target
    assert_holds(target, expected())
    assert dict(zarr.open_array(target.store).attrs) == {"survey": "north"}


def test_the_caller_writes_an_hdf5_dataset(cluster, tmp_path):
    with pytest.importorskip("h5py").File(tmp_path / "a.h5", "w") as file:
        target = file.create_dataset("image", SHAPE, ">f4", chunks=(1, 10, 700), fillvalue=7)
        assert cluster.map_reduce(window, operator.add, SHOTS, out=target) is target
        assert_holds(target, expected())


@pytest.mark.parametrize(
    ("fn", "op"),
    [
        (window, operator.add),
        (dense, np.maximum),
        (lambda shot: np.asfortranarray(dense(shot)), operator.add),
        (lambda shot: window(shot) if shot in (3, 20) else None, treefold.add),
        (dense, lambda a, b: np.where(abs(a) > abs(b), a, b)),
    ],
    ids=["windows", "dense", "in Fortran's order", "mostly None", "not striped"],
)
def test_the_caller_writes_a_memory_map(cluster, tmp_path, fn, op):
    target = np.lib.format.open_memmap(tmp_path / "a.npy", "w+", np.float32, SHAPE)
    target[...] = 7
    assert cluster.map_reduce(fn, op, SHOTS, out=target) is target
    assert_holds(np.load(tmp_path / "a.npy"), expected(fn, op))


def test_thin_windows_which_are_stored_transposed(cluster):
    def depth_slice(depth):
        return treefold.Window(np.random.default_rng(depth).random((200, 180, 1)), (0, 0, depth // 2), (200, 180, 9))

    target = cluster.map_reduce(depth_slice, operator.add, range(12), out=np.ones((200, 180, 9)))
    assert_holds(target, expected(depth_slice, items=range(12)))


@pytest.mark.parametrize("dead", [0, None])
def test_a_sum_of_windows_that_comes_to_the_caller_is_not_made_dense(cluster, monkeypatch, dead):
    def fn(shot):
        return (0.0, dead) if shot == 4 else (1.0, treefold.Window(np.full((3, 4), shot + 1.0), (shot, 2), (99, 99)))

    wanted = treefold.serial_map_reduce(fn, treefold.add, range(5))[1]
    monkeypatch.setattr("treefold._values.window.paint", None)
    misfit, target = cluster.map_reduce(fn, treefold.add, range(5), out=(None, np.ones((99, 99))))
    assert misfit == 4 and np.array_equal(target, wanted)


def test_a_dead_items_zero_leaves_a_sum_of_windows_sparse():
    window = treefold.Window(np.ones(3, "f"), 5, 1 << 50)
    assert combine(ADD, True, 0, window) is combine(ADD, True, window, 0.0) is window
    assert combine(ADD, True, treefold.Window([1], 0, 2), 0.0).dtype == float


@dataclasses.dataclass
class Parts:
    misfit: float
    gradient: object
    others: dict


def test_only_the_named_parts_are_stored(cluster):
    def evaluate(shot):
        others = {"rms": {shot: 0.5}, "light": dense(shot), "small": np.full(3, 0.1 * shot), "kept": window(shot + 1)}
        return Parts(0.1 * shot, window(shot), others)

    gradient, light, small = np.ones(SHAPE, np.float32), np.ones(SHAPE, np.float32), np.ones(3)
    out = Parts(None, gradient, {"light": light, "small": small})
    result, right = cluster.map_reduce(evaluate, treefold.add, SHOTS, out=out), expected(evaluate, treefold.add)
    assert result.gradient is gradient and result.others["light"] is light and result.others["small"] is small
    assert (result.misfit, result.others["rms"]) == (right.misfit, right.others["rms"])
    assert_holds(gradient, right.gradient)
    for name in ("light", "small", "kept"):
        assert_holds(result.others[name], right.others[name])


def test_a_tuple_under_the_users_own_op(cluster):
    def evaluate(shot):
        return 0.1 * shot, dense(shot), np.full(1, 0.1 * shot)

    def op(a, b):
        return a[0] + b[0], a[1] + b[1], a[2] + b[2]

    target, right = np.ones(SHAPE, np.float32), expected(evaluate, op)
    misfit, gradient, one = cluster.map_reduce(evaluate, op, SHOTS, out=(None, target, None))
    assert (misfit, one) == (right[0], right[2]) and gradient is target
    assert_holds(target, right[1])


def test_an_overflow_in_a_box_is_reported(cluster):
    target = np.ones(1000, np.float16)
    with pytest.warns(RuntimeWarning, match="overflow"):
        cluster.map_reduce(lambda _: np.full(1000, 25000, np.float16), operator.add, range(3), out=target)
    assert np.isinf(target).all()


def test_submit_and_accumulate(cluster):
    def kernel(shot, image):
        image[:, shot] += 0.1 * shot

    target = np.ones(SHAPE, np.float32)
    assert cluster.submit(window, operator.add, SHOTS, out=target).result() is target
    assert_holds(target, expected())
    assert treefold.accumulate(kernel, SHOTS, shape=SHAPE, dtype="f4", cluster=cluster, out=target) is target
    assert_holds(target, treefold.accumulate(kernel, SHOTS, shape=SHAPE, dtype="f4", cluster=cluster))
    assert treefold.accumulate(kernel, [], shape=SHAPE, dtype="f4", cluster=cluster, out=target) is target
    assert not target.any()


def test_initial_and_no_items_and_a_number(cluster):
    target, start = np.ones(SHAPE, np.float32), dense(99)
    assert cluster.map_reduce(window, operator.add, SHOTS, initial=start, out=target) is target
    assert_holds(target, expected(initial=start))
    assert cluster.submit(window, operator.add, [], initial=start, out=target).result() is target
    assert_holds(target, start)
    assert cluster.map_reduce(float, operator.add, SHOTS, out=np.ones(())) == sum(SHOTS)


def test_a_checkpointed_call(cluster, zarr, tmp_path):
    target = new_array(zarr, tmp_path / "image")
    assert cluster.map_reduce(window, operator.add, SHOTS, checkpoint=tmp_path / "saves", out=target) is target
    assert_holds(target, expected())


def test_a_call_inside_fn(cluster):
    def outer(count):
        target = np.ones(5)
        treefold.map_reduce(lambda item: np.full(5, float(item)), operator.add, range(count), out=target)
        return target

    assert_holds(cluster.map_reduce(outer, operator.add, [3, 4]), np.full(5, 9.0))


def test_sums_that_outgrow_a_node_wait_on_its_disk(tmp_path):
    shape = (200, 1_000_000)

    def strip(shot):
        return treefold.Window(np.full((2, shape[1]), shot + 1, np.float32), (2 * shot, 0), shape)

    target = np.lib.format.open_memmap(tmp_path / "a.npy", "w+", np.float32, shape)
    with treefold.Cluster.local(workers=1, memory="400MB") as cluster:
        cluster.map_reduce(strip, operator.add, range(48), out=target)
        (node,) = cluster.last_report.nodes
    assert (np.pad(np.repeat(np.arange(1, 49), 2), (0, 104)) == target[:, ::9999].T).all()
    assert node.partials > 1 and node.spilled_bytes
