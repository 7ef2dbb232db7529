"""A shared library that `fn` loads is built again, while some workers have the old build."""

import ctypes
import importlib
import operator
import os
import shutil
import subprocess
import sys
import tempfile
import warnings

import pytest

import treefold
from tests.memory.gauge import wait_until
from tests.usercode.test_kinds_of_nodes import nodes

pytestmark = pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
IN_CODE, IN_DATA = "int version(void) { return %d; }", "int number = %d; int version(void) { return number; }"


@pytest.fixture
def cluster():
    with treefold.Cluster.local(1, 2) as cluster:
        yield cluster


def build(path, version, source=IN_CODE):
    with tempfile.TemporaryDirectory(dir=path.parent) as folder:
        command = ["cc", "-g", "-shared", "-fPIC", "-xc", "-", "-o", "new.so"]
        subprocess.run(command, input=source % version, text=True, cwd=folder, check=True)
        os.replace(f"{folder}/new.so", path)


def build_with_other_data(path, version):
    build(path, version, IN_DATA)


def build_and_link(path, version):
    build(target := path.with_suffix(f".so.{version}"), version)
    path.unlink(missing_ok=True)
    path.symlink_to(target)


def by_ctypes(path):
    return ctypes.CDLL(str(path)).version()


def by_cffi(path):
    (ffi := importlib.import_module("cffi").FFI()).cdef("int version(void);")
    return ffi.dlopen(str(path), os.RTLD_NODELETE | os.RTLD_NOW).version()


def on_both_workers(cluster, folder, fn, **options):
    def meet(item):
        (folder / str(item)).mkdir(parents=True, exist_ok=True)
        wait_until((folder / str(1 - item)).exists)
        return {fn()}

    return cluster.map_reduce(meet, operator.or_, range(2), **options)


@pytest.mark.parametrize(
    ("load", "make"),
    [(by_ctypes, build), (by_cffi, build), (by_ctypes, build_with_other_data), (by_ctypes, build_and_link)],
)
def test_the_next_call_has_only_the_new_build(cluster, tmp_path, load, make):
    if load is by_cffi:
        pytest.importorskip("cffi")
    make(path := tmp_path / "libk.so", 1)
    assert cluster.map_reduce(load, max, [path]) == 1
    make(path, 2)
    assert on_both_workers(cluster, tmp_path / "met", lambda: load(path)) == {2}


def test_a_worker_that_starts_after_the_rebuild_adds_nothing_to_the_call(tmp_path):
    def fn(item):
        if item and not (tmp_path / "rebuilt").exists():
            (tmp_path / "rebuilt").mkdir()
            build(path, 2)
            os._exit(1)
        return {by_ctypes(path)}

    build(path := tmp_path / "libk.so", 1)
    with treefold.Cluster.local(1, 1) as cluster, pytest.raises(treefold.EnvironmentMismatch, match="built again"):
        print(cluster.map_reduce(fn, operator.or_, range(2)))


def test_the_caller_has_the_old_build(cluster, tmp_path):
    build(path := tmp_path / "libk.so", 1)
    assert by_ctypes(path) == 1
    build(path, 2)
    with pytest.raises(treefold.EnvironmentMismatch, match="Restart"):
        cluster.map_reduce(by_ctypes, max, [path])
    assert cluster.map_reduce(abs, operator.add, range(4)) == 6


def test_each_worker_may_compile_the_same_source_to_one_path(cluster, tmp_path):
    def setup():
        build(path, version)

    path = tmp_path / "libk.so"
    for call, version in enumerate([1, 1, 2]):
        assert on_both_workers(cluster, tmp_path / str(call), lambda: by_ctypes(path), setup=setup) == {version}


def test_builds_may_differ_in_their_sources_folder(cluster, tmp_path):
    def compile_and_call():
        build(path := tmp_path / "libk.so", 1, f'const char source[] = "{os.getpid():09}/k.c"; {IN_CODE}')
        version = by_ctypes(path)
        (tmp_path / "loaded").mkdir(exist_ok=True)
        return version

    def in_turn():
        try:
            (tmp_path / "first").mkdir()
        except FileExistsError:
            wait_until((tmp_path / "loaded").exists)
        return compile_and_call()

    assert on_both_workers(cluster, tmp_path / "met", in_turn) == {1}


@pytest.mark.parametrize("is_young", [False, True])
@pytest.mark.parametrize("version", [1, 2])
def test_a_library_that_is_replaced_in_the_task_that_loaded_it_has_to_be_alike(cluster, tmp_path, version, is_young):
    def fn(item):
        if item:
            wait_until((tmp_path / "replaced").exists)
            return {by_ctypes(path)}
        if is_young:
            build_with_other_data(path, 1)
        loaded = by_ctypes(path)
        build_with_other_data(path, version)
        (tmp_path / "replaced").mkdir(exist_ok=True)
        return {loaded, by_ctypes(path)}

    build_with_other_data(path := tmp_path / "libk.so", 1)
    if version == 1:
        assert cluster.map_reduce(fn, operator.or_, range(2)) == {1}
    else:
        with pytest.raises(treefold.EnvironmentMismatch, match="built again"):
            print(cluster.map_reduce(fn, operator.or_, range(2)))


TWO_FOLDERS = """
import ctypes, os, treefold
for folder in "ab":
    os.chdir(folder)
    try:
        print(treefold.map_reduce(lambda name: ctypes.CDLL(name).version(), max, [f"lib{folder}.so"]))
    except treefold.EnvironmentMismatch as error:
        print(error)
    os.chdir("..")
"""


def test_a_relative_library_path_gives_no_build_of_an_earlier_folder(tmp_path):
    for version, folder in enumerate("ab", 1):
        (tmp_path / folder / "lib").mkdir(parents=True)
        for name in "ab":
            build(tmp_path / folder / f"lib/lib{name}.so", version)
    variables = os.environ | {"LD_LIBRARY_PATH": "lib"}
    output = subprocess.check_output([sys.executable, "-c", TWO_FOLDERS], cwd=tmp_path, env=variables, text=True)
    first, second = output.splitlines()
    assert first == "1" and (second == "2" or "$LD_LIBRARY_PATH absolute" in second)


@pytest.mark.parametrize("version", [1, 2])
def test_a_library_on_a_nodes_own_disk_must_be_the_callers_build(tmp_path, version):
    (folder := tmp_path / "scratch").mkdir()
    build(path := folder / "libk.so", 1)
    build(tmp_path / "libk.so", version)
    copying = 'mount -t tmpfs none "$0" && cp "$0/../libk.so" "$0" && exec "$@"'
    if subprocess.call([*(own_disk := ["unshare", "-r", "--mount", "sh", "-c", copying, str(folder)]), "true"]):
        pytest.skip("it needs mount namespaces")
    assert by_ctypes(path) == 1
    with nodes(own_disk) as (cluster, _):
        if version == 1:
            assert cluster.map_reduce(lambda _: ctypes.CDLL(str(path)).version(), max, [0]) == 1
        else:
            with pytest.raises(treefold.EnvironmentMismatch, match="its own disk has another build"):
                cluster.map_reduce(lambda _: ctypes.CDLL(str(path)).version(), max, [0])


@pytest.mark.parametrize(("versions", "is_unloaded"), [((1, 1), False), ((1, 2), False), ((1, 2), True)])
def test_so_must_one_that_fn_brings_in_from_the_systems_folders(tmp_path, versions, is_unloaded):
    def fn(item):
        version = (library := ctypes.CDLL("/usr/src/libk.so")).version()
        if is_unloaded:
            importlib.import_module("_ctypes").dlclose(library._handle)
        (tmp_path / str(os.getpid())).touch()
        wait_until(lambda: len([*tmp_path.glob("[0-9]*")]) > 1)
        return {version}

    copying = 'mount -t tmpfs none /usr/src && cp "$0" /usr/src/libk.so && exec "$@"'
    own_disks = [["unshare", "-r", "--mount", "sh", "-c", copying, f"{tmp_path}/lib{at}.so"] for at in range(2)]
    for at, version in enumerate(versions):
        build(tmp_path / f"lib{at}.so", version)
    if subprocess.call([*own_disks[0], "true"]):
        pytest.skip("it needs mount namespaces")
    with nodes(*own_disks) as (cluster, _), warnings.catch_warnings(action="ignore"):
        assert len(cluster.map_reduce(fn, operator.or_, range(2))) == 1
        assert sum(node.outcome == "ok" for node in cluster.last_report.nodes) == 3 - len({*versions})
