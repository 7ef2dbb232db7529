"""A finished item that is mapped again, to tell bad items from an outage, harms no file and misleads no verdict."""

import ctypes
import operator
import os
import shutil
import socket
import socketserver
import sqlite3
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pytest

import treefold
from tests.no_ptrace import NO_PTRACE
from treefold._engine.core.timings import MOST_SKIPPED_S, SKIPPED_S

pytestmark = pytest.mark.filterwarnings("ignore:on_error")
ON_ERROR = {"on_error": lambda *_: 0}


@pytest.fixture
def tries():
    """Counts further ones at that name, and gives their number. A server keeps them, since a probe changes no file."""
    counts = Counter()

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            name, more = self.rfile.readline().rsplit(maxsplit=1)
            counts[name] += int(more)
            self.wfile.write(b"%d" % counts[name])

    def count(name, more=1):
        with socket.create_connection(address) as connection:
            connection.sendall(f"{name} {more}\n".encode())
            return int(connection.recv(99))

    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        address = server.server_address
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        yield count
        server.shutdown()


@pytest.mark.parametrize("options", [{}, ON_ERROR], ids=["plain", "on_error"])
def test_a_probe_that_fails_after_it_has_emptied_its_file_leaves_that_whole(one_worker, tmp_path, tries, options):
    """The outage lasts until it has struck a finished item, which never succeeds again."""

    def migrate(shot):
        with open(tmp_path / f"{shot}.out", "w") as out:
            if shot == 0 and tries(shot) > 1:
                tries("over")
                raise ConnectionError("no licence")
            if shot and not tries("over", 0):
                raise ConnectionError("no licence")
            out.write("image")
        return 1

    assert one_worker.map_reduce(migrate, operator.add, range(2), timeout=100, **options) == 2
    assert [path.read_text() for path in tmp_path.glob("*.out")] == ["image"] * 2


def test_so_does_one_whose_item_has_removed_its_own_input(one_worker, tmp_path, tries):
    def convert(item):
        if item:
            raise ValueError("corrupt record")
        with open(tmp_path / "out", "w") as out:
            tries(item)
            out.write((tmp_path / "in").read_text())
        (tmp_path / "in").unlink()
        return 1

    (tmp_path / "in").write_text("rows")
    assert one_worker.map_reduce(convert, operator.add, range(2), timeout=100, **ON_ERROR) == 1
    assert tries(0, 0) > 1 and (tmp_path / "out").read_text() == "rows"


def write_in_c(folder):
    libc = ctypes.CDLL(None)
    libc.fopen.restype = ctypes.c_void_p
    libc.fputs(b"rows", file := ctypes.c_void_p(libc.fopen(bytes(folder / "out"), b"w")))
    libc.fclose(file)


def insert_a_row(folder):
    with (database := sqlite3.connect(folder / "out")):
        database.execute("create table if not exists rows (a)")
        database.execute("insert into rows values (1)")
    database.close()


def renew_a_folder(folder):
    shutil.rmtree(folder / "case", ignore_errors=True)
    (folder / "case").mkdir()
    np.save(folder / "case/new.npy", 1)
    os.replace(folder / "case/new.npy", folder / "case/out.npy")
    assert np.load(folder / "case/out.npy") == 1


def set_attributes(folder):
    (folder / "out").touch()
    os.chmod(folder / "out", 0o600)
    shutil.copy2(folder / "out", folder / "copy")
    (folder / "copy").write_text("rows")


def write_through_a_new_link(folder):
    (folder / "link").unlink(missing_ok=True)
    (folder / "link").symlink_to(folder / "out")
    (folder / "link").write_text("rows")


def fill_a_map(folder):
    np.lib.format.open_memmap(folder / "out.npy", "w+", "f4", (9,)).fill(1)


def run_a_shell(folder):
    subprocess.run("echo a > new; mv new out; echo b >> out; grep -q a out", shell=True, check=True, cwd=folder)


def states(folder):
    found = {path: path.lstat() for path in (folder, *folder.rglob("*"))}
    return {path: (it.st_ctime_ns, it.st_mtime_ns, it.st_ino, it.st_size) for path, it in found.items()}


@pytest.mark.parametrize(
    "write",
    [write_in_c, insert_a_row, renew_a_folder, set_attributes, write_through_a_new_link, fill_a_map, run_a_shell],
)
def test_a_probe_runs_to_its_end_and_changes_no_file(one_worker, tmp_path, tries, write):
    def simulate(item):
        if item:
            raise ValueError("corrupt record")
        write(tmp_path)
        return tries("ended"), states(tmp_path)

    (ended, before), _ = one_worker.imap(simulate, range(2), timeout=100, **ON_ERROR)
    assert tries("ended", 0) > ended and states(tmp_path) == before


@pytest.mark.parametrize("variable", ["XDG_CACHE_HOME", "NUMBA_CACHE_DIR", "HF_HOME", "TMPDIR"])
def test_nor_one_in_a_folder_that_a_variable_names(tmp_path, tries, monkeypatch, variable):
    def simulate(item):
        if item:
            raise ValueError("corrupt record")
        with open(path := f"{os.environ[variable]}/image", "w") as image:
            image.write(f"try {tries(item)}")
        return path

    if variable != "TMPDIR":  # Each worker has its own.
        monkeypatch.setenv(variable, str(tmp_path))
    with treefold.Cluster.local(1, 1) as cluster:
        path, _ = cluster.imap(simulate, range(2), timeout=100, **ON_ERROR)
        assert tries(0, 0) > 1 and Path(path).read_text() == "try 1"


def test_none_runs_beside_a_map_that_the_worker_has_had_before(tmp_path):
    rows = np.lib.format.open_memmap(tmp_path / "rows.npy", "w+", "i8", (1,))

    def setup():
        sys.rows_of_the_test = np.load(tmp_path / "rows.npy", mmap_mode="r+")

    def simulate(item):
        if item:
            raise ValueError("corrupt record")
        sys.rows_of_the_test[0] += 1
        return 1

    with treefold.Cluster.local(1, 1) as cluster:
        assert cluster.map_reduce(simulate, operator.add, range(2), setup=setup, timeout=100, **ON_ERROR) == 1
    assert rows[0] == 1


WITHOUT_A_TRACER = """
import sys, treefold
def simulate(item):
    if item:
        raise ValueError("corrupt record")
    print("mapped", flush=True)
    if sys_argv[1:]:
        with open(sys_argv[1], "a") as rows:
            rows.write("row")
    return 1
sys_argv = sys.argv
assert treefold.Cluster.local(1, 1).map_reduce(simulate, treefold.add, range(2), on_error=lambda *_: 0) == 1
"""


@pytest.mark.parametrize("writes", [False, True])
def test_without_a_tracer_only_a_job_that_writes_nothing_is_probed(tmp_path, writes):
    command = [*NO_PTRACE, sys.executable, "-c", WITHOUT_A_TRACER, *[tmp_path / "rows"] * writes]
    printed = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert (printed.count("mapped") == 1) == writes
    assert [path.read_text() for path in tmp_path.iterdir()] == ["row"] * writes


@pytest.mark.parametrize("bad", [range(5, 6), range(3, 60)], ids=str)
def test_no_file_changes_once_the_loop_has_its_value(one_worker, tmp_path, tries, bad):
    def convert(item):
        if item in bad:
            time.sleep(0.5 * (item == bad[0]))  # The loop has time to take all that it can.
            raise ValueError("corrupt record")
        (tmp_path / str(item)).write_text(str(tries(item)))
        return tmp_path / str(item)

    paths = one_worker.imap(convert, range(bad.stop), timeout=100, **ON_ERROR)
    read = {path: path.read_text() for path in paths if path}
    assert read == {path: path.read_text() for path in read} and len(read) == bad.start


def test_nor_once_a_checkpoint_has_saved_its_item(one_worker, tmp_path, tries):
    def simulate(item):
        if item == 16:
            time.sleep(1)  # The caller has time to save all that it can.
            raise ValueError("did not converge")
        (tmp_path / f"{item}.out").write_text(str(tries(item)))
        tries("all")
        return 1

    options = {"checkpoint": tmp_path / "saves", "timeout": 100, **ON_ERROR}
    assert one_worker.map_reduce(simulate, operator.add, range(17), **options) == 16
    assert tries("all", 0) > 16 and [path.read_text() for path in tmp_path.glob("*.out")] == ["1"] * 16


def test_a_bad_last_item_is_replaced_although_the_others_cannot_run_twice(one_worker, tmp_path):
    def simulate(item):
        if item == 5:
            raise ValueError("no mesh")
        os.mkdir(tmp_path / str(item))
        return 1

    assert one_worker.map_reduce(simulate, operator.add, range(6), timeout=50, **ON_ERROR) == 5


@pytest.mark.parametrize(("error", "first"), [(RuntimeError, 22), (ConnectionError, 28)])
def test_an_item_that_skips_its_work_does_not_show_that_an_outage_is_over(one_worker, tmp_path, error, first):
    def migrate(shot):
        if not (tmp_path / str(shot)).exists():
            if shot >= first and not (tmp_path / "down").exists():
                (tmp_path / "down").touch()
            if shot >= first and time.time() < (tmp_path / "down").stat().st_mtime + 2.5:
                raise error("no licence")
            (tmp_path / str(shot)).write_text("1")
        return 1

    assert one_worker.map_reduce(migrate, operator.add, range(30), timeout=100, **ON_ERROR) == 30


def test_nor_does_one_whose_program_skips_it(one_worker, tmp_path):
    script = "test -e $0 || head -c 100000 /dev/zero > $0"

    def migrate(shot):
        if shot == 9:
            raise RuntimeError("no licence")
        subprocess.run(["sh", "-c", script, tmp_path / str(shot)], check=True)
        return time.monotonic()

    if subprocess.check_output(["stat", "-f", "-c", "%T", tmp_path]).strip() == b"tmpfs":
        pytest.skip("the kernel does not tell a program's writes to memory from those to a pipe")
    last_mapped_at = one_worker.map_reduce(migrate, max, range(10), timeout=100, **ON_ERROR)
    assert time.monotonic() > last_mapped_at + SKIPPED_S


@pytest.mark.parametrize("skips", [False, True], ids=["a fault at every try", "an outage that skipping hides"])
def test_a_sound_item_that_cannot_be_told_from_a_bad_one_is_listed(one_worker, tmp_path, skips):
    """The contract's condition on `on_error`. To `fn`, an outage after all other items have their outputs looks so."""

    def migrate(shot):
        if not (skips and (tmp_path / str(shot)).exists()):
            if shot == 3:
                raise RuntimeError("no licence")
            (tmp_path / str(shot)).write_text("1")
        return 1

    assert one_worker.map_reduce(migrate, operator.add, range(4), timeout=100, **ON_ERROR) == 3
    assert one_worker.last_report.bad_items == {3: "RuntimeError: no licence"}


def test_a_probe_that_appends_has_not_skipped_its_work(one_worker, tmp_path):
    def migrate(shot):
        if shot >= 23:
            raise ValueError("corrupt record")
        with open(tmp_path / f"{shot}.log", "a") as log:
            log.write("done\n")
        return 1

    assert one_worker.map_reduce(migrate, operator.add, range(40), timeout=MOST_SKIPPED_S, **ON_ERROR) == 23


@pytest.mark.parametrize("runs_a_program", [False, True])
def test_the_loop_may_remove_the_input_of_an_item_whose_probe_fails(one_worker, tmp_path, tries, runs_a_program):
    """The outage begins once the loop has the first value, and lasts until it has struck that item."""

    def convert(item):
        while item and (tmp_path / "0.in").exists():
            time.sleep(0.01)
        if runs_a_program:
            subprocess.check_call(["true"])
        if not ((tmp_path / "0.in").exists() or tries("over", 0)):
            tries("over", int(item == 0))
            raise ConnectionError("no licence")
        if item == 0 and not (tmp_path / "0.in").exists():
            raise ConnectionError("no licence for a further probe")
        with open(tmp_path / f"{item}.out", "w") as out:
            out.write("rows" if item else (tmp_path / "0.in").read_text())
        return item

    (tmp_path / "0.in").write_text("rows")
    values = []
    for value in one_worker.imap(convert, range(2), timeout=150):
        values.append(value)
        (tmp_path / "0.in").unlink(missing_ok=True)
    assert values == [0, 1]
    assert [path.read_text() for path in tmp_path.glob("*.out")] == ["rows"] * 2
