"""A call with `out=` that fails says so, leaves nothing staged, and never looks finished."""

import errno
import operator
import os
import signal
import subprocess
import sys
import threading

import numpy as np
import pytest
from test_out import SHAPE, SHOTS, assert_holds, dense, expected, new_array, window

import treefold
from treefold._driver import call, storer
from treefold._driver.job import fail
from treefold._engine.partials import staging
from treefold._shipping.call import packed_job
from treefold._stores.out import locks, out, target, zarr_folder, zarr_store

UNTOUCHED, MARK = "out= is as it was before the call.", "treefold_unfinished"


@pytest.fixture(autouse=True)
def no_pauses(monkeypatch):
    monkeypatch.setattr(target, "PAUSES_S", (0, 0))


def never(item):
    raise AssertionError("an item ran")


def assert_untouched(error, array, folder):
    assert UNTOUCHED in error.__notes__
    assert (array[...] == 7).all() and not [*folder.glob(".treefold*")]


class Remote:
    """A store whose writes raise what `faults` lists, in turn."""

    shape, dtype = SHAPE, np.dtype("f4")

    def __init__(self, *faults):
        self.numbers, self.faults = np.full(SHAPE, 7, np.float32), list(faults)

    def __setitem__(self, box, numbers):
        if self.faults and (fault := self.faults.pop(0)):
            raise fault
        self.numbers[box] = numbers


@pytest.mark.parametrize(
    ("given", "error", "words"),
    [
        ("image.zarr", TypeError, "out must have a shape"),
        ((None, [1.0]), TypeError, r"out\[1\]\[0\] must have a shape"),
        ((None, None), ValueError, "names no target"),
        (np.empty(3, object), TypeError, "fixed size"),
        (np.broadcast_to(1.0, SHAPE), ValueError, "out is read-only"),
        ({"a": (twice := np.ones(4)), "b": twice[1:]}, ValueError, "same target"),
    ],
)
def test_what_is_no_target_is_refused_before_the_job(cluster, given, error, words):
    with pytest.raises(error, match=words) as raised:
        cluster.map_reduce(never, operator.add, SHOTS, out=given)
    assert raised.value.__notes__ == [UNTOUCHED]


def test_stores_that_were_opened_to_read_are_refused(cluster, zarr, tmp_path):
    new_array(zarr, tmp_path / "a")
    h5py = pytest.importorskip("h5py")
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["image"] = np.ones(3)
    with h5py.File(tmp_path / "a.h5") as file:
        for given in (zarr.open_array(tmp_path / "a", mode="r"), file["image"]):
            with pytest.raises(ValueError, match="read-only"):
                cluster.map_reduce(never, operator.add, SHOTS, out=given)


@pytest.mark.parametrize("form", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_a_netcdf_variable_is_refused_only_if_it_was_opened_to_read(cluster, tmp_path, form):
    netcdf = pytest.importorskip("netCDF4")
    with netcdf.Dataset(tmp_path / "a.nc", "w", format=form) as file:
        file.createDimension("x", 5)
        image = file.createVariable("image", "f4", ("x",))
        cluster.map_reduce(lambda _: np.ones(5, "f4"), operator.add, range(4), out=image)
    with netcdf.Dataset(tmp_path / "a.nc") as file:
        assert file["image"][:].tolist() == [4] * 5
        with pytest.raises(ValueError, match="read-only"):
            cluster.map_reduce(never, operator.add, SHOTS, out=file["image"])


def test_a_target_that_an_input_holds_is_refused(cluster):
    image = np.ones(SHAPE, np.float32)
    state = {"last": image[1]}
    with pytest.raises(ValueError, match="fn holds out"):
        cluster.map_reduce(lambda shot: never(state), operator.add, SHOTS, out=image)
    with pytest.raises(ValueError, match=r"initial holds out\[1\]"):
        cluster.map_reduce(never, treefold.add, SHOTS, initial=(0.0, image), out=(None, image))
    with pytest.raises(ValueError, match="kernel holds out"):
        treefold.accumulate(lambda *_: never(state), SHOTS, shape=SHAPE, dtype="f4", cluster=cluster, out=image)


def test_so_is_a_zarr_array_that_fn_has_opened_too(cluster, zarr, tmp_path):
    array, again = new_array(zarr, tmp_path), zarr.open_array(tmp_path, mode="r")
    with pytest.raises(ValueError, match="fn holds out"):
        cluster.map_reduce(lambda shot: never(again), operator.add, SHOTS, out=array)


@pytest.mark.parametrize(
    ("fn", "given", "error", "words"),
    [
        (window, np.ones((3, 96, 1501), "f4"), ValueError, r"out has the shape \(3, 96, 1501\)"),
        (dense, np.ones(SHAPE, "f8"), TypeError, "out has the dtype float64"),
        (window, np.ones(SHAPE, "i4"), TypeError, "out has the dtype int32"),
        (lambda shot: (0.5, window(shot)), np.ones(SHAPE, "f4"), TypeError, r"as in out=\(None, target\)"),
        (lambda shot: (0.5, window(shot)), (np.ones(SHAPE, "f4"),), ValueError, "a tuple with 2 parts"),
    ],
)
def test_a_target_that_does_not_fit_is_refused_at_the_first_item(cluster, fn, given, error, words):
    with pytest.raises(error, match=words) as raised:
        cluster.map_reduce(fn, treefold.add, range(2), out=given)
    assert "the result" not in str(raised.value) and cluster.last_report.rounds == 0
    assert UNTOUCHED in raised.value.__notes__


def test_by_accumulate_before_the_job_and_under_other_ops_at_the_end(cluster):
    with pytest.raises(TypeError, match="out has the dtype float32"):
        treefold.accumulate(lambda *_: never(0), SHOTS, shape=SHAPE, cluster=cluster, out=np.ones(SHAPE, "f4"))
    for fn, op in ((lambda shot: np.ones(5), operator.add), (lambda shot: np.ones((1, 5)), np.append)):
        with pytest.raises(ValueError, match=r"out has the shape \(2, 5\)"):
            cluster.map_reduce(fn, op, range(4), out=np.ones((2, 5)))


def test_items_may_be_numbers_or_broadcast(cluster):
    values = [0, np.ones(5), np.ones((2, 5)), 0]
    assert (cluster.map_reduce(values.__getitem__, operator.add, range(4), out=np.ones((2, 5))) == 2).all()


def test_what_would_have_to_pass_through_a_small_caller_is_refused_by_name(cluster, monkeypatch, tmp_path):
    monkeypatch.setattr(call, "memory_bytes", lambda: 100_000)
    image = np.ones(SHAPE, "f4")
    for option in ({"initial": 0}, {"checkpoint": tmp_path}):
        with pytest.raises(treefold.OutOfMemory, match=f"with {min(option)}=, the result has to go through"):
            cluster.map_reduce(never, operator.add, SHOTS, out=image, **option)
    with pytest.raises(treefold.OutOfMemory, match="op is not known to be elementwise"):
        cluster.map_reduce(dense, lambda a, b: np.where(abs(a) > abs(b), a, b), SHOTS, out=image)
    assert_holds(cluster.map_reduce(window, operator.add, SHOTS, out=image), expected())


def test_an_error_of_fn_leaves_the_target_as_it_was(cluster, zarr, tmp_path):
    array = new_array(zarr, tmp_path)
    with pytest.raises(ZeroDivisionError) as raised:
        cluster.map_reduce(lambda shot: window(shot) if shot else 1 / 0, operator.add, SHOTS, out=array)
    assert_untouched(raised.value, array, tmp_path)
    job = cluster.submit(lambda shot: window(shot) if shot else 1 / 0, operator.add, SHOTS, out=array)
    assert_untouched(job.exception(), array, tmp_path)


def test_a_second_call_is_refused_until_the_first_is_cancelled(cluster, zarr, tmp_path):
    array = new_array(zarr, tmp_path)
    job = cluster.submit(lambda _: threading.Event().wait(), operator.add, range(1), out=array)
    with pytest.raises(ValueError, match="another call is writing"):
        cluster.map_reduce(never, operator.add, SHOTS, out=array)
    assert [*tmp_path.glob(".treefold*")] and job.cancel() and not [*tmp_path.glob(".treefold*")]
    assert_holds(cluster.map_reduce(window, operator.add, SHOTS, out=array), expected())


def test_neither_a_cancel_nor_a_timeout_stops_a_job_that_has_begun_to_publish(cluster):
    began, may_go_on = threading.Event(), threading.Event()

    class Slow(np.ndarray):
        def __setitem__(self, box, numbers):
            began.set()
            may_go_on.wait()
            super().__setitem__(box, numbers)

    job = cluster.submit(window, operator.add, SHOTS, out=Slow(SHAPE, "f4"))
    began.wait()
    fail(job, treefold.JobTimeout())
    assert not job.cancel()
    may_go_on.set()
    assert_holds(job.result(), expected())


def test_a_passing_fault_of_the_store_is_retried_and_a_lasting_one_is_told(cluster):
    def faulty(*faults):
        remote = Remote(*faults)
        return remote.numbers.view(type("Faulty", (np.ndarray,), {"__setitem__": remote.__setitem__}))

    store = faulty(ConnectionResetError(), KeyError(), None, TimeoutError())
    assert_holds(cluster.map_reduce(window, operator.add, SHOTS, out=store, retry_on=KeyError), expected())
    for faults in ([OSError(errno.ENOSPC, "full")], [ConnectionResetError()] * 3):
        with pytest.raises(type(faults[0])) as raised:
            cluster.map_reduce(window, operator.add, SHOTS, out=faulty(None, *faults))
        assert "may hold parts of both" in raised.value.__notes__[-1]


def test_two_calls_cannot_share_a_target_of_any_kind(cluster, tmp_path):
    first = np.lib.format.open_memmap(tmp_path / "a.npy", "w+", np.float32, (2, *SHAPE))
    second = np.load(tmp_path / "a.npy", mmap_mode="r+")
    job = cluster.submit(lambda _: threading.Event().wait(), operator.add, range(1), out=first[1])
    for same in (first[1], second[1]):
        with pytest.raises(ValueError, match="another call is writing"):
            cluster.map_reduce(never, operator.add, SHOTS, out=same)
    assert_holds(cluster.map_reduce(window, operator.add, SHOTS, out=second[0]), expected())
    assert job.cancel()


def test_two_handles_of_one_target_are_told_apart_from_two_targets(cluster, zarr, tmp_path, monkeypatch):
    class Files(dict):
        def __iter__(self):
            """fsspec goes through them in one of zarr's threads while another adds one."""
            return iter([*self.keys()])

    monkeypatch.setattr(pytest.importorskip("fsspec.implementations.memory").MemoryFileSystem, "store", Files())
    url = f"memory://{tmp_path}"
    pairs = [(new_array(zarr, f"{url}/a"), zarr.open_array(url, path="a"), new_array(zarr, f"{url}/b"))]
    with pytest.importorskip("h5py").File(tmp_path / "a.h5", "w") as file:
        file["a"] = file["b"] = np.ones(SHAPE, "f4")
        for one, same, other in [*pairs, (file["a"], file["a"], file["b"])]:
            with pytest.raises(ValueError, match="same target"):
                cluster.map_reduce(never, treefold.add, SHOTS, out=(one, same))
            cluster.map_reduce(lambda shot: (window(shot), dense(shot)), treefold.add, SHOTS, out=(one, other))
            assert_holds(same, expected())


def test_all_targets_stay_marked_if_any_is_unfinished_and_so_do_their_handles(cluster, zarr, tmp_path):
    arrays = [new_array(zarr, tmp_path), new_array(zarr, zarr.storage.MemoryStore())]
    with pytest.raises(KeyError):
        targets = (arrays[0], Remote(KeyError()), arrays[1])
        cluster.map_reduce(lambda shot: (window(shot), window(0), window(1)), treefold.add, SHOTS, out=targets)
    for array in arrays:
        array.attrs["note"] = "a handle writes all its attributes"
        assert MARK in zarr.open_array(array.store).attrs


def test_a_call_that_was_overtaken_in_a_store_with_no_lock_marks_it_again(cluster, zarr, monkeypatch):
    array, publish = new_array(zarr, zarr.storage.MemoryStore()), zarr_store.ZarrStore.publish

    def overtaken(self, check):
        monkeypatch.setattr(zarr_store.ZarrStore, "publish", publish)
        monkeypatch.setattr(out, "_open", set())  # as in another process
        del zarr.open_array(array.store).attrs[MARK]  # by a user who takes the first call for dead
        cluster.map_reduce(dense, operator.add, SHOTS, out=zarr.open_array(array.store))
        publish(self, check)

    monkeypatch.setattr(zarr_store.ZarrStore, "publish", overtaken)
    with pytest.raises(treefold.JobError, match="at the same time"):
        cluster.map_reduce(window, operator.add, SHOTS, out=array)
    assert MARK in zarr.open_array(array.store).attrs


def test_under_initial_a_wrong_shape_is_early_too_and_the_dtype_may_widen(cluster):
    with pytest.raises(ValueError, match="a partial result has"):
        cluster.map_reduce(window, operator.add, SHOTS, initial=0, out=np.ones((3, 96, 7), "f4"))
    wide = cluster.map_reduce(window, operator.add, SHOTS, initial=np.ones(SHAPE), out=np.ones(SHAPE))
    assert_holds(wide, expected(initial=np.ones(SHAPE)))


def hide_the_folder_from_nodes(monkeypatch):
    def elsewhere(request, stage, **others):
        return replace(request, stage=replace(stage, prefix=b"/nowhere" + stage.prefix), **others)

    replace = storer.replace
    monkeypatch.setattr(storer, "replace", elsewhere)


def test_the_caller_stages_for_nodes_that_do_not_see_the_folder(cluster, zarr, tmp_path, monkeypatch):
    hide_the_folder_from_nodes(monkeypatch)
    assert_holds(cluster.map_reduce(window, operator.add, SHOTS, out=new_array(zarr, tmp_path)), expected())
    assert cluster.last_report.driver_partial_bytes_received > 0


def test_a_full_disk_names_the_path(cluster, zarr, tmp_path, monkeypatch):
    array, write = new_array(zarr, tmp_path), staging.write_new
    hide_the_folder_from_nodes(monkeypatch)

    def write_to_a_full_disk(path, data):
        with open("/dev/full", "wb", buffering=0) as full:
            os.close(write(path, data))
            full.writelines(data)

    monkeypatch.setattr(staging, "write_new", write_to_a_full_disk)
    with pytest.raises(OSError, match=f"No space left on device: '{tmp_path}'") as raised:
        cluster.map_reduce(window, operator.add, SHOTS, out=array)
    assert_untouched(raised.value, array, tmp_path)


def test_an_array_that_is_resized_during_the_job_is_left_alone(cluster, zarr, tmp_path):
    def items():
        zarr.open_array(tmp_path).resize((3, 90, 1500))
        yield from SHOTS

    with pytest.raises(ValueError, match="has been resized or made anew") as raised:
        cluster.map_reduce(window, operator.add, items(), out=new_array(zarr, tmp_path))
    assert_untouched(raised.value, zarr.open_array(tmp_path), tmp_path)


def test_a_call_whose_stage_a_later_one_has_swept_changes_nothing_more(cluster, zarr, tmp_path, monkeypatch):
    """As where a lock does not reach across machines."""
    array, rename, later = new_array(zarr, tmp_path), zarr_folder.ZarrFolder._rename, []
    monkeypatch.setattr(locks.fcntl, "flock", lambda *_: None)

    def overtaken(self, source, path):
        if "/c/" in path and not later:
            later.append(None)
            monkeypatch.setattr(out, "_open", set())  # as in another process
            cluster.map_reduce(dense, operator.add, SHOTS, out=zarr.open_array(tmp_path))
        rename(self, source, path)

    monkeypatch.setattr(zarr_folder.ZarrFolder, "_rename", overtaken)
    with pytest.raises(treefold.JobError, match="a later call is writing"):
        cluster.map_reduce(window, operator.add, SHOTS, out=array)
    assert_holds(array, expected(dense))
    assert MARK not in zarr.open_array(tmp_path).attrs


KILLED = """
import os, signal, sys, numpy as np, treefold, zarr
replace = os.replace
def replace_and_die(source, path):
    replace(source, path)
    if "/c/" in path:
        os.kill(os.getpid(), signal.SIGKILL)
os.replace = replace_and_die
with treefold.Cluster.local(workers=1) as cluster:
    cluster.map_reduce(lambda _: np.ones((3, 96, 1500), "f4"), np.add, range(2), out=zarr.open_array(sys.argv[1]))
"""


def test_a_caller_that_is_killed_while_it_publishes_leaves_a_mark_and_the_next_sweeps_up(cluster, zarr, tmp_path):
    new_array(zarr, tmp_path)
    assert subprocess.run([sys.executable, "-c", KILLED, tmp_path]).returncode == -signal.SIGKILL
    array = zarr.open_array(tmp_path)
    assert array.attrs[MARK] and {*np.unique(array[...])} == {2, 7} and [*tmp_path.glob(".treefold*/*")]
    assert_holds(cluster.map_reduce(window, operator.add, SHOTS, out=array), expected())
    assert not (array.attrs or zarr.open_array(tmp_path).attrs or [*tmp_path.glob(".treefold*")])


def test_ctrl_c_while_a_call_lets_go_of_its_inputs(cluster, monkeypatch):
    def interrupted(part):
        if type(part).__name__ == "Delivery":
            monkeypatch.delattr(packed_job, "vars")
            raise KeyboardInterrupt
        return vars(part)

    monkeypatch.setattr(packed_job, "vars", interrupted, raising=False)
    with pytest.raises(KeyboardInterrupt):
        cluster.map_reduce(window, operator.add, SHOTS, out=np.empty(SHAPE, "f4"))
