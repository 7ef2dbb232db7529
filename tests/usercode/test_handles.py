"""Files and C libraries that the caller has open. A worker has the same one, or the call is refused."""

import contextlib
import ctypes
import importlib
import operator
import os
import shutil
import subprocess
import sys
import sysconfig
import threading
import time

import numpy as np
import pytest

import treefold
from tests.memory.gauge import wait_until

C_SOURCE = """
#include <stdlib.h>
static int velocity = 1500;
static double *table;
struct point { char tag; double x; };
void set(int v) { velocity = v; }
void allocate(void) { table = calloc(1, 8); }
double depth(double t) { return SCALE * velocity * t + (table != 0); }
double total(const double *values, int n) { return n ? values[n - 1] + total(values, n - 1) : 0; }
double x_of(struct point *p) { return p->x; }
double apply(double (*f)(double), double x) { return f(x); }
"""


def same_as_the_loop(cluster, fn, items=range(4), **options):
    def listed(item):
        return [np.asarray(fn(item)).tolist()]

    assert cluster.map_reduce(listed, operator.add, items, **options) == [listed(item)[0] for item in items]


def write_hdf5(path, scale=1):
    with pytest.importorskip("h5py").File(path, "w") as file:
        file["line/shots"] = scale * np.arange(12.0).reshape(4, 3)
        file["line"].attrs["gain"] = 3
    return path


def open_hdf5(path, mode="r"):
    return pytest.importorskip("h5py").File(path, mode)


def write_segy(path, scale=1):
    pytest.importorskip("segyio").tools.from_array(str(path), scale * np.arange(96, dtype="f4").reshape(4, 4, 6))
    return path


def open_segy(path, mode="r"):
    return pytest.importorskip("segyio").open(path, mode)


def write_netcdf(path, scale=1):
    with open_netcdf(path, "w") as file:
        file.createDimension("shot", 4)
        shots = file.createGroup("line").createVariable("shots", "f8", ["shot"])
        shots[:] = scale * np.arange(4.0)
        shots.scale_factor = 10
    return path


def open_netcdf(path, mode="r"):
    return pytest.importorskip("netCDF4").Dataset(path, mode)


KINDS = {
    "netcdf": (write_netcdf, open_netcdf, lambda file, i: file["line/shots"][i]),
    "hdf5": (write_hdf5, open_hdf5, lambda file, i: file["line/shots"][i]),
    "segy": (write_segy, open_segy, lambda file, i: file.trace[i]),
}


@pytest.mark.parametrize(
    ("kind", "part_of", "read"),
    [
        ("hdf5", lambda file: file, lambda file, i: file["line/shots"][i] * file["line"].attrs["gain"]),
        ("hdf5", lambda file: file["line"], lambda group, i: group["shots"][i]),
        ("hdf5", lambda file: file["line/shots"].astype("i2"), lambda shots, i: shots[i] // 2),
        ("hdf5", lambda file: file["line"].attrs, lambda header, i: header["gain"] * i),
        ("hdf5", lambda file: [file.attrs, file["line/shots"].attrs], lambda headers, i: len(headers[i % 2])),
        ("netcdf", lambda file: file["line"], lambda group, i: group["shots"][i]),
        ("netcdf", lambda file: file.set_auto_scale(False) or file["line/shots"], lambda shots, i: shots[i]),
        ("segy", lambda file: file, lambda file, i: file.iline[file.ilines[i]] * file.header[i][193]),
        ("segy", lambda file: file.trace, lambda traces, i: traces[i]),
        ("segy", lambda file: file.mmap() and file.xline, lambda lines, i: lines[i + 1]),
    ],
)
def test_a_read_only_file_and_its_parts(cluster, tmp_path, kind, part_of, read):
    write, opened, _ = KINDS[kind]
    with opened(write(tmp_path / "a")) as file:
        part = part_of(file)
        same_as_the_loop(cluster, lambda i: read(part, i))


def link_to(part, file, how):
    """Gives the function that writes it."""
    h5py = pytest.importorskip("h5py")
    if how == "raw":
        file.create_dataset("shots", (4, 3), "f8", external=str(part))
        return lambda path, scale=1: (scale * np.arange(12.0)).tofile(path) or path
    if how == "virtual":
        (layout := h5py.VirtualLayout((4, 3), "f8"))[:] = h5py.VirtualSource(part.name, "line/shots", (4, 3))
        file.create_virtual_dataset("shots", layout)
    elif how == "link":
        file["shots"] = h5py.ExternalLink(part.name, "line/shots")
    else:
        file["shots"] = h5py.ExternalLink("/moved/between", "shots")
        with open_hdf5(part.with_name("between"), "w") as between:
            link_to(part, between, "virtual")
    return write_hdf5


@pytest.mark.parametrize("how", ["link", "virtual", "raw", "through another"])
def test_a_file_that_an_hdf5_file_links_to_may_not_be_replaced(one_worker, tmp_path, how):
    def fn(i):
        (tmp_path / "begun").touch()
        wait_until((tmp_path / "go").exists)
        return file["shots"][i]

    with open_hdf5(tmp_path / "whole", "w") as file:
        write = link_to(tmp_path / "part", file, how)
    write(tmp_path / "part")
    with open_hdf5(tmp_path / "whole") as file:
        job = one_worker.submit(fn, operator.add, range(4))
        wait_until((tmp_path / "begun").exists)
        write(tmp_path / "next", 2).replace(tmp_path / "part")
        (tmp_path / "go").touch()
        with pytest.raises(treefold.InputChanged, match="part, which the job has open"):
            job.result()
        same_as_the_loop(one_worker, fn)


def test_a_part_of_an_hdf5_file_that_cannot_be_opened_again(cluster, tmp_path):
    with open_hdf5(write_hdf5(tmp_path / "a")) as file:
        axes = file["line/shots"].dims
        with pytest.raises(treefold.NotSerializable, match="axes"):
            cluster.map_reduce(lambda i: len(axes), max, range(4))


@pytest.mark.parametrize("old_name", [None, "kept.nc"])
@pytest.mark.parametrize(
    ("engine", "form"), [("netcdf4", "NETCDF4"), ("netcdf4", "NETCDF3_64BIT"), ("scipy", "NETCDF3_64BIT")]
)
def test_xarray_never_reads_the_file_that_replaced_its_own(cluster, tmp_path, old_name, engine, form):
    xr, path = pytest.importorskip("xarray"), tmp_path / "model.nc"
    pytest.importorskip("netCDF4")
    pytest.importorskip("scipy")
    xr.Dataset({"v": ("x", np.arange(4.0))}).to_netcdf(path, format=form)
    xr.Dataset({"v": ("x", np.arange(4.0) + 10)}).to_netcdf(tmp_path / "next.nc", format=form)
    with xr.open_dataset(path, engine=engine) as reopened, xr.open_dataset(path, engine=engine) as old:
        same_as_the_loop(cluster, lambda i: old["v"][i])
        reopened.close()
        if old_name:
            os.rename(path, tmp_path / old_name)
        os.replace(tmp_path / "next.nc", path)
        for _ in range(2):  # The second time, the new file is open too.
            with pytest.raises(treefold.NotSerializable, match="replaced"):
                same_as_the_loop(cluster, lambda i: old["v"][i])
            same_as_the_loop(cluster, lambda i: reopened["v"][i])
        with xr.open_dataset(path, engine=engine) as new:
            same_as_the_loop(cluster, lambda i: new["v"][i] + reopened["v"][i])
            with pytest.raises(treefold.NotSerializable, match="replaced"):
                same_as_the_loop(cluster, lambda i: old["v"][i])
            old.load()
            same_as_the_loop(cluster, lambda i: new["v"][i] - old["v"][i])


OPEN_TWICE = """
import os, netCDF4, pytest, treefold
first, second = netCDF4.Dataset("a"), netCDF4.Dataset("a")
with treefold.Cluster.local(workers=1) as cluster:
    read = lambda i: float(first["line/shots"][i])
    assert cluster.map_reduce(read, max, range(4)) == 30
    os.replace("b", "a")
    third = netCDF4.Dataset("a")
    with pytest.raises(treefold.NotSerializable, match="replaced"):
        cluster.map_reduce(read, max, range(4))
"""


def test_a_netcdf_file_that_is_open_twice(tmp_path):
    """In a process of its own, where no other test has left an HDF5 file open."""
    write_netcdf(tmp_path / "a")
    write_netcdf(tmp_path / "b", 2)
    subprocess.run([sys.executable, "-c", OPEN_TWICE], cwd=tmp_path, check=True)


@pytest.mark.parametrize("kind", KINDS)
def test_handles_in_an_object_and_in_its_class(cluster, tmp_path, kind):
    write, opened, read = KINDS[kind]
    files = [opened(write(tmp_path / str(scale), scale)) for scale in range(4)]

    class Survey:
        def __init__(self):
            self.first, self.lines = files[1], [{"file": file} for file in files]

        def __call__(self, line):
            return read(self.lines[line]["file"], 1) + read(self.first, 2)

    same_as_the_loop(cluster, Survey())


@pytest.mark.parametrize("kind", KINDS)
def test_files_as_items_with_one_relative_name(cluster, tmp_path, monkeypatch, kind):
    (write, opened, read), files = KINDS[kind], []
    for scale in (1, 2):
        (tmp_path / str(scale)).mkdir()
        monkeypatch.chdir(tmp_path / str(scale))
        files.append(opened(write("a", scale)))
    if kind != "hdf5":  # It keeps only the name.
        with pytest.raises(treefold.NotSerializable, match="sure to open the same file"):
            same_as_the_loop(cluster, lambda file: read(file, 1), files)
        for file in files:
            file.close()
        files = [opened(tmp_path / name) for name in ("1/a", "2/a")]
    same_as_the_loop(cluster, lambda file: read(file, 1), files)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("trouble", ["writable", "closed", "replaced"])
def test_what_a_worker_could_not_repeat_is_refused(cluster, tmp_path, kind, trouble):
    write, opened, read = KINDS[kind]
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(opened(write(tmp_path / "a"), "r+" if trouble == "writable" else "r"))
        if trouble == "closed":
            stack.close()
        elif trouble == "replaced":
            os.replace(write(tmp_path / "b", 2), tmp_path / "a")
            other = opened(tmp_path / "a")  # noqa: F841
        with pytest.raises(treefold.NotSerializable, match="for writing" if trouble == "writable" else "same file"):
            cluster.map_reduce(lambda i: read(file, i), operator.add, range(4))


@pytest.mark.parametrize("kind", KINDS)
def test_the_caller_can_rewrite_the_file_between_calls(one_worker, tmp_path, kind):
    write, opened, read = KINDS[kind]
    for scale in range(1, 6):
        with opened(write(tmp_path / "a", scale)) as file:
            same_as_the_loop(one_worker, lambda i, file=file: read(file, i))


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("when", ["before", "during"])
def test_a_submitted_job_never_reads_a_newer_file(one_worker, tmp_path, kind, when):
    write, opened, read = KINDS[kind]

    def wait(_):
        (tmp_path / "began").touch()
        while not (tmp_path / "go").exists():
            time.sleep(0.01)

    write(tmp_path / "a")  # Without the library, this skips before any job waits.
    if when == "before":
        one_worker.submit(wait, max, [0])
        while not (tmp_path / "began").exists():
            time.sleep(0.01)
    with opened(tmp_path / "a") as file:
        job = one_worker.submit(lambda i: wait(i) or read(file, i), operator.add, range(4))
    while not (tmp_path / "began").exists():
        time.sleep(0.01)
    time.sleep(0.02)  # A file's times are coarse.
    write(tmp_path / "a", 2)
    (tmp_path / "go").touch()
    with pytest.raises(OSError if when == "before" else treefold.InputChanged, match="changed"):
        job.result()


def test_a_modules_archive_and_compiled_function(cluster, write_module, tmp_path):
    pytest.importorskip("torch")
    write_module("archived.py", "import torch\ndouble = torch.jit.CompilationUnit('def f(x):\\n  return 2 * x\\n').f")
    archived = importlib.import_module("archived")
    for scale in (1, 2):
        np.savez(tmp_path / "a.npz", shots=scale * np.arange(4))
        with np.load(tmp_path / "a.npz") as archived.file:
            same_as_the_loop(cluster, lambda i: archived.double(archived.torch.tensor(archived.file["shots"][i])))


@pytest.fixture
def build(tmp_path):
    def build(scale=1):
        if not shutil.which("cc"):
            pytest.skip("needs a C compiler")
        command = ["cc", "-shared", "-fPIC", f"-DSCALE={scale}", "-xc", "-", "-o", tmp_path / "libk.so"]
        subprocess.run(command, input=C_SOURCE, text=True, check=True)
        library = ctypes.CDLL(str(tmp_path / "libk.so"))
        library.depth.argtypes, library.depth.restype = [ctypes.c_double], ctypes.c_double
        return library

    return build


def test_a_library_keeps_its_declarations(cluster, build):
    class Point(ctypes.Structure):
        _fields_ = (("tag", ctypes.c_char), ("x", ctypes.c_double))

    class Packed(ctypes.Structure):
        _pack_, _layout_, _fields_ = 1, "ms", Point._fields_

    library, callback = build(), ctypes.CFUNCTYPE(ctypes.c_double, ctypes.c_double)
    depth, total = library.depth, library["total"]
    total.argtypes, total.restype = [np.ctypeslib.ndpointer("f8", flags="C"), ctypes.c_int], ctypes.c_double
    total.errcheck = lambda result, *_: -result
    same_as_the_loop(cluster, lambda i: (library.depth(i), depth(i), total(np.arange(4.0), i)))
    same_as_the_loop(cluster, lambda i: depth(i))
    library.x_of.argtypes, library.x_of.restype = [ctypes.POINTER(Point)], ctypes.c_double
    same_as_the_loop(cluster, lambda i: library.x_of(Point(b"a", i)))
    assert cluster.map_reduce(lambda _: ctypes.sizeof(Packed), max, range(2)) == ctypes.sizeof(Packed) == 9
    library.apply.argtypes, library.apply.restype = [callback, ctypes.c_double], ctypes.c_double
    same_as_the_loop(cluster, lambda i: library.apply(callback(lambda x: -x), i))


@pytest.mark.parametrize("prepare", [lambda library: library.set(3000), lambda library: library.allocate()])
def test_state_that_the_caller_put_in_a_library_needs_a_setup(cluster, build, prepare):
    library = build()
    same_as_the_loop(cluster, lambda i: library.depth(i))
    prepare(library)
    with pytest.raises(treefold.NotSerializable, match="setup="):
        same_as_the_loop(cluster, lambda i: library.depth(i))
    same_as_the_loop(cluster, lambda i: library.depth(i), setup=lambda: prepare(library))


def test_a_modules_library_has_the_callers_declarations(cluster, write_module):
    write_module("roots.py", "import ctypes\nlibm = ctypes.CDLL('libm.so.6')\nsqrt = libm['sqrt']")
    roots = importlib.import_module("roots")
    for function in (roots.libm.cbrt, roots.sqrt):
        function.argtypes, function.restype = [ctypes.c_double], ctypes.c_double
    same_as_the_loop(cluster, lambda i: (roots.libm.cbrt(i), roots.sqrt(i)))


def test_a_library_that_was_built_again_is_refused(cluster, build):
    library = build()
    build(scale=2)
    with pytest.raises(treefold.NotSerializable, match="built again"):
        same_as_the_loop(cluster, lambda i: library.depth(i))


def test_a_checkpoint_knows_an_open_file(cluster, tmp_path):
    for scale in (1, 2):
        with open_segy(write_segy(tmp_path / "a", scale)) as file:
            same_as_the_loop(cluster, lambda i, file=file: file.trace[i], checkpoint=tmp_path / "saved")


@pytest.mark.parametrize(
    ("make", "advice"),
    [
        (threading.Lock, "Leave it out"),
        (lambda: pytest.importorskip("filelock").FileLock("done.lock"), "make a lock on a file"),
        (lambda: (each for each in ()), "Pass it as the items"),
        (lambda: open(os.devnull), "Pass a path"),  # noqa: SIM115
        (lambda: pytest.importorskip("scipy.sparse.linalg").splu(np.eye(2)), "what it is made from"),
    ],
)
@pytest.mark.filterwarnings("ignore:splu")
def test_advice_fits_what_cannot_travel(cluster, make, advice):
    thing = make()
    with pytest.raises(treefold.NotSerializable, match=advice):
        cluster.map_reduce(lambda i: id(thing), max, range(2))


def test_a_compiled_module_brings_the_libraries_beside_it(tmp_path, monkeypatch, build):
    build()
    source = """
    #include <Python.h>
    double depth(double);
    static PyObject *call(PyObject *self, PyObject *t) { return PyFloat_FromDouble(depth(PyFloat_AsDouble(t))); }
    static PyMethodDef methods[] = {{"depth", call, METH_O}, {0}};
    static PyModuleDef module = {PyModuleDef_HEAD_INIT, "linked_module", 0, -1, methods};
    PyObject *PyInit_linked_module(void) { return PyModule_Create(&module); }
    """
    (folder := tmp_path / "python").mkdir()
    command = ["cc", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}", "-xc", "-", "-o", "linked_module.so"]
    subprocess.run([*command, "-L..", "-lk", "-Wl,-rpath,$ORIGIN/.."], input=source, text=True, cwd=folder, check=True)
    monkeypatch.syspath_prepend(folder)
    module = importlib.import_module("linked_module")
    with treefold.Cluster.local(1, 1) as cluster:
        assert cluster.map_reduce(module.depth, operator.add, range(4)) == 9000
    (tmp_path / "libk.so").unlink()
    with treefold.Cluster.local(1, 1) as cluster:
        assert cluster.map_reduce(module.depth, operator.add, range(4)) == 9000
