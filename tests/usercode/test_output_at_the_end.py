"""Output that is left to an exit handler, or to a fed program's end, is whole or refused."""

import atexit
import contextlib
import csv
import functools
import os
import pwd
import shutil
import socket
import subprocess
import sys
import time

import numpy as np
import pytest

import treefold
from tests.usercode.test_rival_writers import meet

WRITERS = {
    "copy": shutil.copyfile,
    "move": os.rename,
    "program": lambda draft, rows: subprocess.call(["cp", draft, rows]),
    "after tidying": lambda draft, rows: (os.remove(draft), os.mkdir(rows), shutil.copy(draft, rows / "all")),
}


@pytest.mark.parametrize("write", WRITERS.values(), ids=WRITERS)
def test_an_exit_handler_is_refused_whatever_it_writes_with(one_worker, tmp_path, write):
    def fn(shot):
        atexit.register(lambda: write(tmp_path / "draft", tmp_path / "rows"))
        return shot

    (tmp_path / "draft").write_text("row")
    assert one_worker.map_reduce(fn, max, range(2), ignore_files=[tmp_path / "rows"]) == 1
    with pytest.raises(treefold.JobError, match="to run at exit"):
        one_worker.map_reduce(fn, max, range(2))
    assert os.listdir(tmp_path) == ["draft"]


def test_and_one_that_has_nothing_to_write_until_the_last_item(one_worker, tmp_path):
    @functools.cache
    def failures():
        atexit.register(lambda: found and shutil.copyfile(__file__, tmp_path / "report"))
        return (found := [])

    def fn(shot):
        failures().extend([shot] * (shot == 3))
        time.sleep(0.5)  # Each task has one item.
        return shot

    with pytest.raises(treefold.JobError, match="to run at exit"):
        one_worker.map_reduce(fn, max, range(4), scratch=[failures])


LIBRARY = """
import atexit
class Rows:
    def __init__(self, path, rows):
        self.path, self.rows = path, rows
        atexit.register(self.finish)
    def finish(self):
        if self.rows:
            self.path.write_text(self.rows)
"""


def test_so_is_a_librarys_object_that_keeps_rows_for_one(one_worker, tmp_path):
    def fn(rows):
        exec(LIBRARY, library := {"__name__": "csv"})
        return library["Rows"](tmp_path / "rows", rows).rows

    assert one_worker.map_reduce(fn, max, [""]) == ""
    with pytest.raises(treefold.JobError, match="finish` to run at exit"):
        one_worker.map_reduce(fn, max, ["row"])


KEEPING = """
import atexit, pathlib
rows = []
@atexit.register
def finish():
    if rows:
        pathlib.Path(rows[0]).write_text("row")
"""


def test_and_one_whose_import_has_left_the_handler_in_an_earlier_call(tmp_path):
    def fn(shot):
        if "keeping" not in vars(csv):
            exec(KEEPING, vars(csv).setdefault("keeping", {"__name__": "csv"}))
        vars(csv)["keeping"]["rows"] += [f"{tmp_path}/rows"] * shot
        return os.getpid()

    with treefold.Cluster.local(1, 1) as cluster:
        assert cluster.map_reduce(fn, max, [0]) == cluster.map_reduce(fn, max, [0])
        with pytest.raises(treefold.JobError, match="finish` to run at exit"):
            cluster.map_reduce(fn, max, [1])
    assert os.listdir(tmp_path) == []


@pytest.mark.parametrize("how", ["connects", "sends", "writes"])
def test_and_a_handler_that_turns_to_a_server(one_worker, how):
    def fn(shot):
        if how == "connects":
            atexit.register(socket.create_connection, address)
        else:
            own = socket.create_connection(address)
            atexit.register(lambda: own.sendall(b"row") if how == "sends" else os.write(own.fileno(), b"row"))
        return shot

    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        with pytest.raises(treefold.JobError, match="to run at exit"):
            one_worker.map_reduce(fn, max, [0])
        server.setblocking(False)
        with contextlib.suppress(*[BlockingIOError] * (how == "connects")), server.accept()[0] as connection:
            connection.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                assert how != "connects" and connection.recv(9) == b""


def test_but_not_one_that_only_closes_its_connection(one_worker):
    def fn(shot):
        own = socket.create_connection(address)
        atexit.register(lambda: (pwd.getpwuid(0), own.close()))
        return shot

    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        assert one_worker.map_reduce(fn, max, [7]) == 7


def test_rows_that_a_library_keeps_with_no_way_out_never_reach_the_script(one_worker):
    def fn(shot):
        vars(csv).setdefault("kept_rows", []).append(shot)
        return shot

    assert one_worker.map_reduce(fn, max, [7]) == 7
    assert "kept_rows" not in vars(csv)


def test_the_trial_of_a_handler_changes_nothing(one_worker, tmp_path):
    def fn(shot):
        volume = np.memmap(tmp_path / "volume", "u1", "r+")
        atexit.register(shutil.rmtree, tmp_path)
        atexit.register(os.chmod, tmp_path / "volume", 0)
        atexit.register(os.kill, pid, 9)
        atexit.register(volume.fill, 0)
        return shot

    (tmp_path / "volume").write_text("image")
    with subprocess.Popen("cat", stdin=subprocess.PIPE) as program:
        pid = program.pid
        assert one_worker.map_reduce(fn, max, range(2), ignore_files=[tmp_path / "volume"]) == 1
        with pytest.raises(treefold.JobError, match="fill` to run at exit"):
            one_worker.map_reduce(fn, max, range(2))
    assert program.returncode == 0 and (tmp_path / "volume").stat().st_mode & 0o400
    assert (tmp_path / "volume").read_text() == "image"


SAVING = """
import atexit, pathlib, time, treefold
fn = lambda _: atexit.register(pathlib.Path("notes").read_text) and time.time()
with treefold.Cluster.local(1, 1) as cluster:
    print(cluster.map_reduce(fn, max, range(8), checkpoint="saves"))
raise KeyboardInterrupt
"""


def test_nor_does_a_checkpoint_depend_on_what_it_reads(tmp_path):
    def run(notes):
        (tmp_path / "notes").write_text(notes)
        return float(subprocess.run([sys.executable, "-c", SAVING], cwd=tmp_path, stdout=subprocess.PIPE).stdout)

    assert run("first") == run("second")


def feeding(command):
    @functools.cache
    def program():
        return subprocess.Popen(command, shell=True, stdin=subprocess.PIPE, text=True).stdin

    return lambda shot: program().write(f"{shot}\n")


@pytest.mark.parametrize("into", [">>rows", ">rows$$", ">rows", ">rows; : >rows", ">draft$$; mv draft$$ rows"])
def test_two_workers_programs_may_not_write_one_file_at_their_end(cluster, tmp_path, into):
    feed = feeding(f'cd {tmp_path}; rows=$(cat); echo "$rows" {into}')
    call = functools.partial(cluster.map_reduce, lambda shot: meet(tmp_path) or feed(shot), max, range(6))
    if into in (">>rows", ">rows$$"):
        call()
        assert sorted("".join(each.read_text() for each in tmp_path.glob("rows*")).split()) == [*"012345"]
    else:
        with pytest.raises(treefold.ImpureFunction, match=f"each written {tmp_path}/rows anew"):
            call()
        assert call(ignore_files=[tmp_path / "rows"]) == 2


def test_nor_may_two_calls_programs(one_worker, tmp_path):
    feed = feeding(f'rows=$(cat); echo "$rows" >{tmp_path}/rows')
    one_worker.map_reduce(feed, max, range(3))
    with pytest.raises(treefold.ImpureFunction, match=f"each written {tmp_path}/rows anew"):
        one_worker.map_reduce(feed, max, range(3, 6))
    assert sorted((tmp_path / "rows").read_text().split()) == [*"012"]


def test_an_earlier_calls_rows_are_kept_from_a_program_that_opens_its_file_late(one_worker, tmp_path):
    command = f"read row; exec 3>{tmp_path}/rows; echo $row >&3; echo; while read row; do echo $row >&3; echo; done"

    @functools.cache
    def program():
        return subprocess.Popen(command, shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def fn(shot):
        return program().stdin.write(b"%d\n" % shot) + len(program().stdout.readline())

    one_worker.map_reduce(fn, max, range(3), scratch=[program])
    # The worker tells of it as the task ends, and again as the program does. The caller may act on either first.
    with pytest.raises(treefold.ImpureFunction, match=f"{tmp_path}/rows (has the output of an earlier call|anew as)"):
        one_worker.map_reduce(fn, max, [3], scratch=[program])
    assert sorted((tmp_path / "rows").read_text().split()) == [*"012"]
