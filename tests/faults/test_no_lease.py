"""With no lease an item changes only its own temporary files, and one that has lost its item gets none again."""

import contextlib
import ctypes
import errno
import fcntl
import functools
import gzip
import importlib
import mmap
import operator
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
import pytest

import treefold
from tests.faults.test_leases import (  # noqa: F401
    cluster,
    has_long_lapsed,
    is_at_the_fence,
    is_traced,
    mark,
    node_of,
    until,
)
from tests.usercode.test_probes import states, tries  # noqa: F401
from tests.usercode.test_upgrades import start_node  # noqa: F401
from treefold._engine.core.position import IS_A_REPEAT, LEASE, TASK, new_position
from treefold._engine.supervision.lease import UNDO, Lease
from treefold._system.spared_locks import opened


def in_c(name, *arguments):
    return getattr(ctypes.CDLL(None), name)(*(bytes(it) if isinstance(it, Path) else it for it in arguments))


def through_output(folder):
    with treefold.output(folder / "new") as path:
        path.write_text("rows")


PYTHONS = {
    "a new file": lambda folder, kept: (folder / "new").write_text("rows"),
    "an empty one": lambda folder, kept: (folder / "empty").write_text("rows"),
    "an append": lambda folder, kept: os.write(os.open(folder / "old", os.O_WRONLY | os.O_APPEND), b"rows"),
    "a rename away": lambda folder, kept: os.rename(folder / "old", folder / "new"),
    "a removal": lambda folder, kept: os.remove(folder / "empty"),
    "a folder": lambda folder, kept: os.mkdir(folder / "new"),
    "a link": lambda folder, kept: os.symlink("old", folder / "new"),
    "output": lambda folder, kept: through_output(folder),
}
OTHERS = {
    "C's new file": lambda folder, kept: in_c("creat", folder / "new", 0o666),
    "C's rename of a folder": lambda folder, kept: in_c("rename", folder / "case", folder / "new"),
    "a program's append": lambda folder, kept: subprocess.run("echo rows >> old", shell=True, cwd=folder),
    "an open log": lambda folder, kept: kept.write(b"rows"),
    "a new map": lambda folder, kept: mmap.mmap(kept.fileno(), 0).write(b"rows"),
}


def pause_while_items_change_files(address, top, names):
    """In a process of its own."""

    def fn(name):
        with open((folder := top / "out" / name) / "old", "a+b", buffering=0) as kept:
            until(lambda: not address or is_traced())
            mark(top / f"{name}'s own", tempfile.gettempdir())
            mark(top / name, os.getpid())
            until((top / "lapsed").is_symlink)
            with tempfile.NamedTemporaryFile("w") as own:
                print("free", file=own, flush=True)
            Path(tempfile.gettempdir(), "goes on").touch()
            (PYTHONS | OTHERS)[name](folder, kept)
        return 1

    with treefold.Cluster(address) if address else treefold.Cluster.local(1, len(names)) as cluster:  # noqa: F811
        assert cluster.map_reduce(fn, operator.add, names) == len(names)


@pytest.mark.parametrize("has_a_tracer", [True, False])
def test_every_change_waits_for_a_paused_caller(start_node, tmp_path, has_a_tracer):  # noqa: F811
    names = [*PYTHONS, *OTHERS] if has_a_tracer else [*PYTHONS]
    for folder in (tmp_path / "out" / name for name in names):
        (folder / "case").mkdir(parents=True)
        (folder / "old").write_text("earlier"), (folder / "empty").touch()
    address = start_node(tmp_path / "site", workers=len(names)).address if has_a_tracer else ""
    script = f"from {Path(__file__).stem} import *; pause_while_items_change_files({address!r}, Path.cwd(), {names})"
    script = f"import sys; sys.path[:0] = {[str(Path(__file__).parents[at]) for at in (0, 2)]}; {script}"
    with subprocess.Popen([sys.executable, "-c", script], cwd=tmp_path) as caller:
        try:
            until(lambda: all((tmp_path / name).is_symlink() for name in names))
            caller.send_signal(signal.SIGSTOP)
            workers = {name: os.readlink(tmp_path / name) for name in names}
            until(lambda: all(map(has_long_lapsed, workers.values())))
            before = {name: states(tmp_path / "out" / name) for name in names}
            mark(tmp_path / "lapsed")

            def changed():
                return [name for name in names if states(tmp_path / "out" / name) != before[name]]

            until(lambda: all((tmp_path / f"{name}'s own" / "goes on").exists() for name in names) or changed())
            until(lambda: all(map(is_at_the_fence, workers.values())) or changed())
            assert changed() == []
        finally:
            caller.send_signal(signal.SIGCONT)
    assert caller.returncode == 0 and changed() == names


def pause_its_node(worker):
    (node := node_of(worker)).suspend()
    until(functools.partial(has_long_lapsed, worker))
    return node


def test_an_attempt_that_is_back_adds_no_rows_to_its_repeats_file(cluster, tmp_path):  # noqa: F811
    def migrate(item):
        shot.write_text("header,")
        if mark(tmp_path / "first", os.getpid()):
            until((tmp_path / "repeated").is_symlink)
        else:
            mark(tmp_path / "repeated")
            until((tmp_path / "over").is_symlink)
        with open(shot, "a") as file:
            file.write("row")
        return item

    shot = tmp_path / "shot"
    job = cluster.submit(migrate, operator.add, range(1))
    until((tmp_path / "first").is_symlink)
    node = pause_its_node(worker := int(os.readlink(tmp_path / "first")))
    until(lambda: (tmp_path / "repeated").is_symlink() and is_at_the_fence(worker))
    node.resume()
    until(lambda: not psutil.pid_exists(worker) or shot.read_text() != "header,")
    assert shot.read_text() == "header,"
    mark(tmp_path / "over")
    job.result()
    assert shot.read_text() == "header,row"


def test_compiled_code_on_a_paused_local_node_waits_too(tmp_path):
    def migrate(item):
        if mark(tmp_path / "first", os.getpid()):
            until(is_traced)
            node_of(os.getpid()).suspend()
            until((tmp_path / "over").is_symlink)
            in_c("creat", shot, 0o666)
        shot.write_text("rows")
        return item

    shot = tmp_path / "shot"
    with treefold.Cluster.local(2, 1) as local:
        local.map_reduce(migrate, max, [0])
        worker = int(os.readlink(tmp_path / "first"))
        try:
            mark(tmp_path / "over")
            until(lambda: is_at_the_fence(worker) or not shot.read_text())
            assert shot.read_text() == "rows"
        finally:
            node_of(worker).resume()


def test_nor_to_one_that_its_repeat_has_finished(start_node, tmp_path):  # noqa: F811
    def migrate(item):
        if item:
            return until((tmp_path / "over").is_symlink) or item
        shot.write_text("header,")
        if mark(tmp_path / "first", os.getpid()):
            until(lambda: shot.read_text() == "header,row")
        with open(shot, "a") as file:
            file.write("row")
        return item

    shot = tmp_path / "shot"
    with treefold.Cluster([start_node(tmp_path / "site").address for _ in range(3)], min_nodes=3) as three:
        job = three.submit(migrate, operator.add, range(2), rebalance=False)
        until((tmp_path / "first").is_symlink)
        node = pause_its_node(worker := int(os.readlink(tmp_path / "first")))
        try:
            members = three._session.runs[job.id].coordinator.members.values()
            until(lambda: any(each.heard.done for each in members) and is_at_the_fence(worker))
        finally:
            node.resume()
        until(lambda: not psutil.pid_exists(worker))
        mark(tmp_path / "over")
        assert job.result() == 1 and shot.read_text() == "header,row"


def test_a_repeat_that_is_cut_off_stores_nothing_more_into_its_map(start_node, tmp_path):  # noqa: F811
    def migrate(item):
        if mark(tmp_path / "first"):
            node_of(os.getpid()).kill()
            signal.pause()
        with open(tmp_path / "volume", "r+b") as file:
            volume = mmap.mmap(file.fileno(), 0)
        if mark(tmp_path / "second", os.getpid()):
            while volume[0] != ord("n"):  # It makes no system call.
                pass
        volume[1:] = b"image"
        return item

    (tmp_path / "volume").write_bytes(bytes(6))
    with treefold.Cluster([start_node(tmp_path / "site").address for _ in range(3)], min_nodes=3) as three:
        job = three.submit(migrate, operator.add, range(1))
        until((tmp_path / "second").is_symlink)
        node = pause_its_node(worker := int(os.readlink(tmp_path / "second")))
        try:
            job.result()
            with open(tmp_path / "volume", "r+b") as file:
                file.write(b"next 2")
            until(lambda: is_at_the_fence(worker) or (tmp_path / "volume").read_bytes() != b"next 2")
            assert (tmp_path / "volume").read_bytes() == b"next 2"
        finally:
            node.resume()


KERNEL = "void store(volatile char *record) { while (*record != 's'); record[0] = 'r'; }"


@pytest.mark.parametrize("by", ["a write", "a map", "a kernel"])
def test_a_worker_that_is_ending_finishes_its_log_and_changes_no_other_file(cluster, tmp_path, by):  # noqa: F811
    def migrate(item):
        (path := tmp_path / f"shot {item}").write_text("------")
        with open(path, "r+b") as file:
            record = mmap.mmap(file.fileno(), 0) if by != "a write" else None
        if log.cache_info().currsize and mark(tmp_path / "first", f"{os.getpid()} {item}"):
            until(lambda: by != "a kernel" or is_traced())
            node_of(os.getpid()).suspend()
            if by == "a kernel":  # It stores as soon as it sees what the loop has written.
                ctypes.PyDLL(tmp_path / "kernel.so").store(ctypes.byref(ctypes.c_char.from_buffer(record)))
            until((tmp_path / "yielded").is_symlink)
        record.write(b"raw") if record else path.write_text("raw")
        print(item, file=log())
        time.sleep(0.2)  # Each task has one item.
        return item

    subprocess.run(["cc", "-shared", "-xc", "-", "-o", tmp_path / "kernel.so"], input=KERNEL, text=True, check=True)
    log = functools.cache(lambda: gzip.open(tmp_path / f"{os.getpid()}.gz", "at"))  # noqa: SIM115
    for item in cluster.imap(migrate, range(8), scratch=[log]):
        (tmp_path / f"shot {item}").write_text("scaled")
        if (tmp_path / "first").is_symlink() and os.readlink(tmp_path / "first").endswith(f" {item}"):
            node_of(worker := int(os.readlink(tmp_path / "first").split()[0])).resume()
            mark(tmp_path / "yielded")
            until(lambda: not psutil.pid_exists(worker))
    assert [(tmp_path / f"shot {item}").read_text() for item in range(8)] == ["scaled"] * 8
    assert gzip.decompress((tmp_path / f"{worker}.gz").read_bytes())


@pytest.mark.parametrize("where", ["in a file", "on a server", "in a map in memory"])
def test_a_loser_that_is_stopped_with_nothing_open_is_mapped_once_more(cluster, tmp_path, tries, where):  # noqa: F811
    def note(step):
        if where == "in a map in memory":
            with open(in_memory, "r+b") as file, mmap.mmap(file.fileno(), 0) as rows:
                return rows.write(b"%d" % step)
        return tries("rows", step) if where == "on a server" else (tmp_path / "rows").write_text(f"{step}")

    def migrate(item):
        if item and mark(in_memory.with_name("first")):
            until(in_memory.with_name("written").is_symlink)
            note(0)
            mark(in_memory.with_name("begun again"))
            signal.pause()
        if item:
            note(1)
            mark(in_memory.with_name("written"))
            until(in_memory.with_name("begun again").is_symlink)
        return item

    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        (in_memory := Path(folder, "rows")).write_text("-")
        cluster.map_reduce(migrate, operator.add, range(2), speculate=True)
        rows = tmp_path / "rows" if where == "in a file" else in_memory
        assert tries("rows", 0) == 2 if where == "on a server" else rows.read_text() == "1"


@pytest.mark.parametrize("empty", [lambda path: path.write_text(""), lambda path: in_c("creat", path, 0o666)])
def test_a_repeat_that_cannot_keep_its_copy_does_not_empty_the_file(cluster, tmp_path, empty):  # noqa: F811
    def convert(item):
        if not shot.exists():
            shot.write_text("rows")
            node_of(os.getpid()).suspend()
            return item
        os.symlink("/dev/full", tempfile.gettempdir() + UNDO)
        with contextlib.suppress(OSError):
            empty(shot)
        os.unlink(tempfile.gettempdir() + UNDO)
        return [shot.read_text()]

    shot = tmp_path / "shot"
    assert cluster.map_reduce(convert, operator.add, range(1)) == ["rows"]


def test_one_that_has_no_room_in_its_temporary_folder_keeps_it_beside_the_file(tmp_path, monkeypatch):
    def copy(source, target, flags):
        if target.startswith(str(tmp_path / "tmp")):
            raise OSError(errno.ENOSPC, "No space left on device")
        shutil.copy(source, target)

    for name in ("tmp", "out"):
        (tmp_path / name).mkdir()
    (shot := tmp_path / "out/shot").write_text("rows")
    position = new_position()
    position[0], position[TASK], position[IS_A_REPEAT], position[LEASE] = 1, 1, True, 2**62
    monkeypatch.setattr(lease := Lease(position, str(tmp_path / "tmp/1"), opened), "_copy", copy)
    assert lease.allows(str(shot), is_emptying=True)
    shot.write_text("")
    assert not lease.settle([0]) and shot.read_text() == "rows" and os.listdir(shot.parent) == ["shot"]


def test_a_held_item_gives_its_core_to_another_caller(start_node, tmp_path):  # noqa: F811
    script = (
        "import os, signal, sys, time, treefold\n"
        "def fn(caller):\n"
        "    open('attempts', 'a').write('x')\n"
        "    os.kill(caller, signal.SIGSTOP)\n"
        "    while not os.path.exists('served'):\n"
        "        with treefold.output('shot') as path:\n"
        "            open(path, 'w').close()\n"
        "treefold.Cluster(sys.argv[1]).map_reduce(fn, max, [os.getpid()])\n"
    )
    address = start_node(tmp_path / "site").address
    with subprocess.Popen([sys.executable, "-c", script, address], cwd=tmp_path) as caller:
        try:
            until(lambda: psutil.Process(caller.pid).status() == psutil.STATUS_STOPPED)
            with treefold.Cluster(address) as other:
                assert other.map_reduce(int, operator.add, range(4), timeout=100) == 6
            (tmp_path / "served").touch()
            caller.send_signal(signal.SIGCONT)
            assert caller.wait(100) == 0 and (tmp_path / "attempts").read_text() == "x"  # It was not killed for that.
        finally:
            caller.kill()


@pytest.mark.parametrize("library", ["h5py", "netCDF4"])
def test_a_repeat_finishes_although_a_paused_attempt_has_its_files_lock(cluster, tmp_path, library):  # noqa: F811
    pytest.importorskip(library)

    def model(item):
        module = importlib.import_module(library)
        with (module.File if library == "h5py" else module.Dataset)(shot, "w"):
            if mark(tmp_path / "first"):
                node_of(os.getpid()).suspend()
                signal.pause()
        return item

    shot = tmp_path / "shot"
    assert cluster.map_reduce(model, operator.add, range(1), retries=0) == 0
    assert shot.read_bytes().startswith(b"\x89HDF")


def test_another_such_lock_counts_against_no_item(cluster, tmp_path):  # noqa: F811
    def model(item):
        with open(tmp_path / "shot", "a") as shot:
            try:
                fcntl.flock(shot, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                mark(tmp_path / "locked out")
                raise
            if mark(tmp_path / "first", os.getpid()):
                node_of(os.getpid()).suspend()
                signal.pause()
        return item

    job = cluster.submit(model, operator.add, range(1), retries=0)
    until((tmp_path / "locked out").is_symlink)
    until(lambda: not any(each["running"] for node in cluster.status() for each in node.get("jobs", ())))
    node_of(int(os.readlink(tmp_path / "first"))).kill()
    assert job.result() == 0


def test_an_item_that_its_dead_node_had_not_reported_is_a_repeat(cluster, tmp_path):  # noqa: F811
    def convert(item):
        time.sleep(0.6)  # Each task has one item.
        if item % 2 == 0:
            mark(tmp_path / f"first {item}", os.getpid())
            until((tmp_path / "may end").is_symlink)
        elif (tmp_path / f"shot {item}").exists():
            (tmp_path / f"shot {item}").write_text("")
            raise ValueError("the first attempt has removed its input")
        return item

    job = cluster.submit(convert, operator.add, range(4), rebalance=False)
    until(lambda: all((tmp_path / f"first {item}").is_symlink() for item in (0, 2)))
    members = cluster._session.runs[job.id].coordinator.members.values()
    until(lambda: all(each.heard.mapping and each.unstarted for each in members))
    (tmp_path / "shot 3").write_text("rows")  # as if it had gone on after its last report
    node_of(int(os.readlink(tmp_path / "first 2"))).kill()
    mark(tmp_path / "may end")
    with pytest.raises(ValueError, match="removed its input"):
        job.result()
    assert (tmp_path / "shot 3").read_text() == "rows"
