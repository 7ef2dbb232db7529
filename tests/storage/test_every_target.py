"""Each kind of target gets exactly its result, for good, whatever the layout and whichever file call fails."""

import asyncio
import builtins
import contextlib
import errno
import fcntl
import itertools
import operator
import os
import shutil
import subprocess
import sys
import threading
import traceback
import tracemalloc
import warnings

import numpy as np
import pytest
from msgspec.structs import replace
from test_failed_calls import MARK, Remote, never
from test_out import SHOTS, window

import treefold
from treefold._driver import storer
from treefold._stores.out import file_marks, in_file, out, target, zarr_folder

SHAPE, CHUNKS = (8, 6), (4, 6)
FILE_CALLS = ["stat", "lstat", "open", "listdir", "listxattr", "mkdir", "rename", "replace", "unlink"]
FILE_CALLS += ["fsync", "fdatasync", "pwritev", "preadv"]
KINDS = ["map", "view", "h5py", "netCDF4", "tables", "zarr", "wrapped zarr"]


@contextlib.contextmanager
def opened(array, is_in_an_item=False):
    with contextlib.closing(out.Out(array)) as call:
        call.open(is_submitted=False, is_in_an_item=is_in_an_item)
        yield call


def store(value, array):
    with opened(array) as call:
        return call.finish(value)


def made(kind, folder, dtype="f4", **options):
    """A target full of sevens, and a function that reads a copy of its files, as they would be after a kill."""
    folder.mkdir()
    path, old = folder / "a.npy", np.full(SHAPE, 7, dtype)
    library = np if kind in ("map", "view") else pytest.importorskip(kind.split()[-1])
    if library is np:
        np.save(path, old)
        array = np.load(path, mmap_mode="r+").view(np.ndarray if kind == "view" else np.memmap)
    elif kind == "h5py":
        array = library.File(path, "w").create_dataset("a", data=old, chunks=CHUNKS, compression="gzip")
    elif kind == "netCDF4":
        file = library.Dataset(path, "w")
        array = file.createVariable("a", old.dtype.name, [*map(file.createDimension, "xz", SHAPE)], zlib=True)
        array[...] = old
    elif kind == "tables":
        array = library.open_file(path, "w").create_carray("/", "a", obj=old)
    else:
        store = library.storage.LocalStore(path)
        store = store if kind == "zarr" else library.storage.WrapperStore(store)
        array = library.create_array(store, data=old, **{"chunks": CHUNKS} | options)

    def read():
        copy = shutil.copytree(folder, folder.with_suffix(".copy")) / path.name
        if library is np or "zarr" in kind:
            return np.load(copy) if library is np else library.open_array(copy)[...]
        with pytest.importorskip("h5py").File(copy) as file:
            assert MARK not in file["a"].attrs
            return file["a"][...]

    return array, read


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("seed", range(56))
def test_stored_values_never_depend_on_the_layout(cluster, tmp_path, seed):
    random, kind, options = np.random.default_rng(seed), KINDS[seed % len(KINDS)], {}
    code = str(random.choice(["i2", "i4", "f4", "f8"]))
    ours, theirs = (str(random.choice([*"<>"])) + code for _ in range(2))
    value = np.asarray(random.integers(0, 99, SHAPE), ours, order=str(random.choice([*"CF"])))
    if "zarr" in kind and random.random() < 0.8:
        options = {"filters": [pytest.importorskip("zarr.codecs.numcodecs").Delta(dtype=code)], "chunks": SHAPE}
        theirs = code
    (array, read), count = made(kind, tmp_path / "a", theirs, **options), int(random.choice([1, 3]))
    assert cluster.map_reduce(lambda _: value.copy("K"), operator.iadd, range(count), out=array) is array
    assert np.array_equal(read(), count * value) and os.listdir(tmp_path / "a") == ["a.npy"]


@pytest.mark.parametrize("kind", KINDS)
def test_each_file_call_fails_in_turn(tmp_path, monkeypatch, kind):
    value, left = np.zeros(SHAPE, "f4"), [0]
    value[:4] = 4
    monkeypatch.setattr(target, "PAUSES_S", (0,))

    def failing(real):
        def call(*arguments, **options):
            modules = (frame.f_globals["__name__"] for frame, _ in traceback.walk_stack(sys._getframe(1)))
            caller = next(name for name in modules if name not in ("os", "posixpath", "genericpath"))
            if caller.startswith(("treefold._stores.out", "treefold._system.durable")):
                left[0] -= 1
                if not left[0]:
                    raise OSError(errno.EIO, "injected")
            return real(*arguments, **options)

        return call

    for turn in itertools.count(1):
        (array, read), left[0] = made(kind, tmp_path / str(turn)), turn
        call = out.Out(array)
        try:
            with monkeypatch.context() as patch:
                for name in FILE_CALLS:
                    patch.setattr(os, name, failing(getattr(os, name)))
                patch.setattr(builtins, "open", failing(open))
                call.open(is_submitted=False, is_in_an_item=False)
                call.finish(value)
        except OSError as error:
            assert error.strerror == "injected"
        else:
            assert np.array_equal(read(), value)
        finally:
            call.close()
        if left[0] > 0:
            break
    assert turn > 10


def ones(item):
    return np.ones(SHAPE, "f4")


@pytest.mark.parametrize("kind", ["netCDF4", "tables", "unknown"])
def test_submit_refuses_what_is_not_safe_in_threads(cluster, tmp_path, kind):
    with pytest.raises(ValueError, match="Use map_reduce"):
        cluster.submit(never, np.add, SHOTS, out=Remote() if kind == "unknown" else made(kind, tmp_path / "a")[0])


def test_an_unknown_class_gets_no_retry(cluster):
    with pytest.raises(ConnectionResetError):
        cluster.map_reduce(window, operator.add, SHOTS, out=Remote(ConnectionResetError()))


def test_what_would_not_reach_its_store_is_refused(cluster, tmp_path):
    with pytest.raises(ValueError, match="copy-on-write"):
        cluster.map_reduce(never, np.add, SHOTS, out=np.load(made("map", tmp_path / "a")[0].filename, mmap_mode="c"))
    lazy = pytest.importorskip("dask.array").ones(SHAPE)
    for given in (lazy, pytest.importorskip("xarray").DataArray(lazy)):
        with pytest.raises(ValueError, match="would not reach its store"):
            cluster.map_reduce(never, np.add, SHOTS, out=given)


def test_a_slice_of_a_map_touches_neither_the_rest_nor_the_callers_lock(cluster, tmp_path):
    volume = np.memmap(tmp_path / "a", "f4", "w+", shape=(500_000, *SHAPE))
    probe = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+b'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    with open(tmp_path / "a", "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        blocks = os.fstat(file.fileno()).st_blocks
        assert (cluster.map_reduce(ones, np.add, range(2), out=volume[1]) == 2).all()
        assert (
            b"BlockingIOError" in subprocess.run([sys.executable, "-c", probe, file.name], capture_output=True).stderr
        )
        assert os.fstat(file.fileno()).st_blocks - blocks < 20_000


def test_a_map_is_locked_and_marked_by_the_part(cluster, tmp_path, monkeypatch):
    volume = np.memmap(tmp_path / "a", "f4", "w+", shape=(*SHAPE, 2))

    def meanwhile(self, check):
        monkeypatch.undo()
        monkeypatch.setattr(out, "_open", set())  # as in another process
        with pytest.raises(ValueError, match="another call is writing"):
            cluster.map_reduce(never, np.add, range(2), out=volume[..., 0])
        cluster.map_reduce(ones, np.add, range(3), out=volume[..., 1])
        raise KeyError

    monkeypatch.setattr(in_file.InMemory, "_assign", meanwhile)
    with pytest.raises(KeyError):
        cluster.map_reduce(ones, np.add, range(2), out=volume[..., 0])
    assert len([*tmp_path.glob(f"a.{MARK}-*")]) == 1
    cluster.map_reduce(ones, np.add, range(3), out=volume[..., 0])
    assert (volume == 3).all() and os.listdir(tmp_path) == ["a"]


def test_a_group_shows_the_mark_and_an_attribute_set_meanwhile_stays(cluster, zarr, tmp_path, monkeypatch):
    array = zarr.create_group(tmp_path).create_array("a", shape=SHAPE, dtype="f4")
    zarr.consolidate_metadata(tmp_path)

    def meanwhile(self, check):
        assert MARK in zarr.open_group(tmp_path)["a"].attrs
        array.attrs["survey"] = "north"

    monkeypatch.setattr(out.ZarrFolder, "publish", meanwhile)
    cluster.map_reduce(ones, np.add, range(2), out=array)
    assert dict(zarr.open_array(tmp_path / "a").attrs) == {"survey": "north"}
    assert MARK not in zarr.open_group(tmp_path)["a"].attrs


def test_close_waits_for_a_job_that_is_publishing():
    began, refused = threading.Event(), threading.Event()

    class Slow(np.ndarray):
        def __setitem__(self, box, numbers):
            began.set()
            refused.wait()
            super().__setitem__(box, numbers)

    cluster = treefold.Cluster.local(workers=1)
    job = cluster.submit(ones, np.add, range(2), out=Slow(SHAPE, "f4"))
    began.wait()
    wait = job._ended.wait
    job._ended.wait = lambda *timeout: refused.set() or wait(*timeout)
    cluster.close()
    assert job.done() and (job.result() == 2).all()


EXITS_WHILE_PUBLISHING = """
import sys, threading, numpy as np, treefold
began, exiting = threading.Event(), threading.Event()

class Slow(np.memmap):
    def __setitem__(self, box, numbers):
        began.set()
        exiting.wait()
        threading.Event().wait(0.5)
        super().__setitem__(box, numbers)

cluster = treefold.Cluster.local(workers=1)
cluster.submit(np.ones, np.add, [(8, 6)] * 2, out=np.load(sys.argv[1], mmap_mode="r+").view(Slow))
began.wait()
threading._register_atexit(exiting.set)
"""


def test_so_does_the_scripts_exit(tmp_path):
    array, read = made("map", tmp_path / "a", "f8")
    subprocess.run([sys.executable, "-c", EXITS_WHILE_PUBLISHING, array.filename], check=True)
    assert (read() == 2).all() and os.listdir(tmp_path / "a") == ["a.npy"]


def test_a_retry_writes_again_what_a_cache_has_dropped():
    class Cached(np.ndarray):
        writes = itertools.count()

        def __setitem__(self, box, numbers):
            if next(self.writes) == 1:
                self.fill(7)
                raise OSError(errno.EIO, "an earlier box was dropped")
            super().__setitem__(box, numbers)

    assert (store(np.ones((1000, 1000)), Cached((1000, 1000))) == 1).all()


def test_no_write_of_a_failed_call_is_still_on_its_way(zarr):
    flying = set()

    class Uneven(zarr.storage.WrapperStore):
        async def set(self, key, value):
            if key == "c/0/0":
                while not flying:
                    await asyncio.sleep(0.01)
                raise KeyError(key)
            if key == "c/1/0":
                flying.add(key)
                await asyncio.sleep(0.5)
            await super().set(key, value)
            flying.discard(key)

    array = zarr.create_array(Uneven(zarr.storage.MemoryStore()), shape=SHAPE, chunks=CHUNKS, dtype="f4")
    with pytest.raises(KeyError):
        store(ones(0), array)
    assert not flying


@pytest.mark.parametrize("kind", ["h5py", "netCDF4", "tables"])
def test_a_file_that_was_closed_meanwhile_is_not_taken_for_the_next(tmp_path, kind):
    with opened(array := made(kind, tmp_path / "a")[0]) as call:
        (array.file if kind == "h5py" else array.group() if kind == "netCDF4" else array._v_file).close()
        other, _ = made(kind, tmp_path / "b")
        with pytest.raises(ValueError, match="has been closed"):
            call.finish(ones(0))
    assert (other[...] == 7).all()


KILLED_AFTER_A_FORK = """
import os, sys, zarr
from treefold._stores.out.out import Out
Out(zarr.open_array(sys.argv[1])).open(is_submitted=False, is_in_an_item=False)
if not os.fork():
    print(flush=True)
    sys.stdin.read()
os._exit(0)
"""


def test_neither_a_dead_callers_child_nor_an_items_paused_attempt_keeps_the_lock(tmp_path, monkeypatch):
    array, read = made("zarr", tmp_path / "a")
    command = [sys.executable, "-c", KILLED_AFTER_A_FORK, array.store.root]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller:
        assert caller.stdout.readline() and caller.wait() == 0
        with opened(array, is_in_an_item=True) as paused:
            monkeypatch.setattr(out, "_open", set())  # as in another process
            store(ones(0), array)
            with pytest.raises(OSError, match="a later call"):
                paused.finish(3 * ones(0))
    assert (read() == 1).all()


def test_a_boxs_earlier_attempts_make_way(tmp_path):
    with opened(made("zarr", tmp_path / "a")[0]) as call:
        for _ in range(3):
            call.targets[()].stage(call.targets[()].grid[0], ones(0))
        assert len([*tmp_path.glob("a/a.npy/.treefold-*/[0-9]*")]) == 2


def test_a_node_that_stages_into_a_copy_of_the_folder_has_refused(cluster, tmp_path, monkeypatch):
    def to_a_copy(request, stage, **others):
        prefix = os.path.join(os.fsencode(tmp_path), os.path.basename(stage.prefix))
        return replace(request, stage=replace(stage, prefix=prefix), **others)

    array, read = made("zarr", tmp_path / "a")
    monkeypatch.setattr(storer, "replace", to_a_copy)
    cluster.map_reduce(ones, np.add, range(12), out=array)
    assert (read() == 12).all() and [*tmp_path.glob("[0-9]*")]


# The fault is in C, because h5py goes on calling a Python file object while that object's exception is pending.
FAILING_DISK = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int writes_left;
ssize_t pwrite(int file, const void *data, size_t size, off_t offset) {
    return --writes_left ? syscall(SYS_pwrite64, file, data, size, offset) : (errno = EIO, -1);
}
ssize_t pwrite64(int, const void *, size_t, off_t) __attribute__((alias("pwrite")));
"""
FAILING_HDF5 = """
import ctypes, io, itertools, os, pathlib, h5py, numpy as np
from treefold._stores.out import out, target

left = ctypes.c_int.in_dll(ctypes.CDLL(None), "writes_left")
old, files, target.PAUSES_S = np.random.default_rng(0).random((8, 2000)).round(3), [], (0,)
for compression, cache_bytes in itertools.product([None, "gzip"], [0, 20_000, 1 << 20]):
    for turn in itertools.count(1):
        files.append(file := h5py.File(path := pathlib.Path(f"{len(files)}.h5"), "w", rdcc_nbytes=cache_bytes))
        call = out.Out(file.create_dataset("a", data=old, chunks=(1, 2000), compression=compression), RuntimeError)
        call.open(is_submitted=False, is_in_an_item=False)
        file.flush()
        left.value = turn
        try:
            call.finish(old.round(1))
        except (OSError, RuntimeError, SystemError):
            continue
        assert np.array_equal(h5py.File(io.BytesIO(path.read_bytes()))["a"], old.round(1))
        if left.value > 0:
            left.value = 0
            break
        print("retried", flush=True)
os._exit(0)  # HDF5 cannot close a file whose flush has failed.
"""


def test_each_of_hdf5s_own_writes_fails_in_turn(tmp_path):
    pytest.importorskip("h5py")
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "disk.so"]
    subprocess.run(command, input=FAILING_DISK, text=True, check=True)
    variables = os.environ | {"LD_PRELOAD": str(tmp_path / "disk.so")}
    assert b"retried" in subprocess.check_output([sys.executable, "-c", FAILING_HDF5], cwd=tmp_path, env=variables)


@pytest.mark.parametrize("kind", ["zarr", "wrapped zarr"])
def test_the_users_own_lock_on_a_zarr_folder_is_no_rival(tmp_path, kind):
    array, read = made(kind, tmp_path / "a")
    fcntl.flock(folder := os.open(tmp_path / "a/a.npy", os.O_RDONLY), fcntl.LOCK_EX)
    store(ones(0), array)
    os.close(folder)
    assert (read() == 1).all() and not [*tmp_path.glob("a/a.npy/.treefold*")]


def skip_without_attributes(path):
    try:
        os.setxattr(path, "user.survey", b"north")
    except OSError:
        pytest.skip("this file system has no extended attributes")


def test_two_calls_do_not_mix_in_a_folder_that_they_cannot_write_to(tmp_path, monkeypatch):
    def forbid(*_):
        raise PermissionError(errno.EACCES, "not even for root")

    def overtaken(self, check):
        monkeypatch.setattr(in_file.InMemory, "_assign", assign)
        monkeypatch.setattr(out, "_open", set())  # as in another process
        store(ones(0), array)
        assign(self, check)

    (array, read), assign = made("map", tmp_path / "a"), in_file.InMemory._assign
    skip_without_attributes(array.filename)
    monkeypatch.setattr(file_marks.Lock, "take", forbid)
    monkeypatch.setattr(file_marks, "open", forbid, raising=False)
    monkeypatch.setattr(in_file.InMemory, "_assign", overtaken)
    with pytest.raises(treefold.JobError, match="at the same time"):
        store(2 * ones(0), array)
    assert any(MARK in name for name in os.listxattr(array.filename))
    store(3 * ones(0), array)
    assert (read() == 3).all() and not any(MARK in name for name in os.listxattr(array.filename))


def test_a_packed_netcdf_variable_is_refused_while_it_scales(tmp_path):
    array, read = made("netCDF4", tmp_path / "a", "i2")
    array.scale_factor, value = 0.01, np.full(SHAPE, 636, "i2")
    with pytest.raises(ValueError, match="set_auto_scale"):
        store(value, array)
    array.set_auto_scale(False)
    store(value, array)
    assert (read() == 636).all()


def test_a_target_that_is_a_keyword_only_default_is_held(cluster):
    image = ones(0)
    with pytest.raises(ValueError, match="fn holds out"):
        cluster.map_reduce(lambda _, *, start=image: start + 1, np.add, range(2), out=image)


@pytest.mark.parametrize(("dtype", "number"), [("f4", 1), ("f4", np.nan), ("c8", 1j), ("f2", 1), ("?", True)])
def test_any_tensor_is_stored_beside_a_loss_with_no_axes(cluster, dtype, number):
    torch, image = pytest.importorskip("torch"), np.zeros(SHAPE, dtype)

    def evaluate(shot):
        return torch.tensor(shot / 4), torch.from_numpy(np.full(SHAPE, number, dtype))

    loss, gradient = treefold.serial_map_reduce(evaluate, treefold.add, range(8))
    assert torch.equal(cluster.map_reduce(evaluate, treefold.add, range(8), out=(None, image))[0], loss)
    assert image.tobytes() == gradient.numpy().tobytes()


@pytest.mark.parametrize("index_location", ["start", "end"])
def test_staging_takes_one_copy_of_a_shard(zarr, tmp_path, index_location):
    value = np.random.default_rng(0).integers(0, 1 << 62, (900, 500, 20)).T
    shards = {"shape": (16, 512, 1024), "index_location": index_location}
    array = zarr.create_array(tmp_path, shape=value.shape, dtype="i8", shards=shards, chunks=(2, 256, 256))
    tracemalloc.start()
    try:
        store(value, array)
        assert tracemalloc.get_traced_memory()[1] < 1.4 * 8 * 16 * 512 * 1024
    finally:
        tracemalloc.stop()
    assert np.array_equal(array[...], value)


def test_a_node_with_no_room_for_a_shard_sends_its_sums_in_parts(zarr, tmp_path, monkeypatch):
    def plane(at):
        return treefold.Window(np.full((1, 1000, 1000), at + 1, "f4"), (at, 0, 0), (48, 1000, 1000))

    array = zarr.create_array(tmp_path, shape=plane(0).shape, dtype="f4", shards=plane(0).shape, chunks=(1, 500, 500))
    monkeypatch.setattr(storer, "lane_bytes", lambda _: 0)  # as if a larger node had been there at the start
    with treefold.Cluster.local(workers=1, memory="380MB") as small:
        small.map_reduce(plane, operator.add, range(0, 48, 6), out=array)
        assert small.last_report.driver_partial_bytes_received >= 8 * 4_000_000  # Zeros are not sent.
    assert all((array[at] == (at + 1) * (at % 6 == 0)).all() for at in range(48))


def in_a_group(zarr, folder, **options):
    array = zarr.create_group(folder, **options).create_array("a", shape=SHAPE, dtype="f4")
    with warnings.catch_warnings(action="ignore"):
        zarr.consolidate_metadata(folder)
    return array


def test_a_groups_attribute_that_is_set_at_the_last_moment_stays(zarr, tmp_path, monkeypatch):
    def read_and_be_overtaken(path):
        data = read(path)
        if path == str(tmp_path / "zarr.json") and (count := next(looks)) <= 6:
            zarr.open_group(tmp_path).attrs[f"look {count}"] = count
        return data

    array, read, looks = in_a_group(zarr, tmp_path), zarr_folder._read, itertools.count(1)
    for first in range(1, 7):
        looks = itertools.chain([9] * first, [first], itertools.repeat(9))
        monkeypatch.setattr(zarr_folder, "_read", read_and_be_overtaken)
        store(ones(0), array)
    assert sorted(zarr.open_group(tmp_path).attrs.values()) == [*range(1, 7)]
    assert MARK not in zarr.open_group(tmp_path)["a"].attrs


def test_a_groups_document_gets_its_bytes_back(zarr, tmp_path):
    array = in_a_group(zarr, tmp_path, zarr_format=2)
    before = (tmp_path / ".zmetadata").read_bytes()
    store(ones(0), array)
    assert (tmp_path / ".zmetadata").read_bytes() == before


def test_a_group_need_not_be_writable(zarr, tmp_path, monkeypatch):
    def guarded(move):
        def move_unless_forbidden(source, path):
            if path == str(tmp_path / "zarr.json"):
                raise PermissionError(errno.EACCES, "not even for root")
            move(source, path)

        return move_unless_forbidden

    array = in_a_group(zarr, tmp_path)
    monkeypatch.setattr(zarr_folder, "exchange", guarded(zarr_folder.exchange))
    monkeypatch.setattr(os, "replace", guarded(os.replace))
    assert (store(ones(0), array)[...] == 1).all() and MARK not in zarr.open_array(tmp_path / "a").attrs


def test_a_map_needs_no_room_for_its_mark(tmp_path, monkeypatch):
    array, read = made("map", tmp_path / "a")
    skip_without_attributes(array.filename)
    monkeypatch.setattr(file_marks, "open", lambda _, mode: open("/dev/full", mode), raising=False)  # noqa: SIM115
    store(ones(0), array)
    assert (read() == 1).all() and os.listdir(tmp_path / "a") == ["a.npy"]


@pytest.mark.filterwarnings("ignore")
def test_xarrays_in_memory_are_targets(cluster, tmp_path):
    xarray = pytest.importorskip("xarray")
    survey = xarray.Dataset({"vp": ("x", np.ones(9)), "image": ("x", np.zeros(9))})
    survey.to_netcdf(tmp_path / "a.nc")
    with xarray.open_dataset(tmp_path / "a.nc") as stored:
        (copy := stored["vp"].copy().load()).values[:] = 0
    for image in (survey["image"], copy):
        cluster.map_reduce(lambda _: survey.vp.values * 1, np.add, range(3), out=image)
    assert (survey.image == 3).all() and (copy == 3).all()
