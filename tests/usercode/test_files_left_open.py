"""What `fn` leaves open is closed before the call returns, as a loop's would be before its script ends."""

import asyncio
import atexit
import concurrent.futures
import contextlib
import ctypes
import functools
import gzip
import importlib
import io
import logging.handlers
import multiprocessing
import operator
import os
import secrets
import shutil
import signal
import sqlite3
import struct
import subprocess
import sys
import tarfile
import tempfile
import time
import zipfile
from pathlib import Path

import numpy as np
import psutil
import pytest

import treefold
from tests.launch.users import is_running
from tests.memory.gauge import wait_until
from tests.usercode.test_rival_writers import meet
from treefold._driver.receiver import Receiver
from treefold._engine.core.job.sections import SAVES
from treefold._engine.supervision.protocol import CLOSE_FILES
from treefold._launch.local import LocalNodes

GFORTRANS = [*Path(np.__file__).parent.parent.glob("*.libs/libgfortran*.so.5*")]


class Archive:
    """Like netCDF's files it has a cycle, and writes only when it is closed, which takes a while."""

    gate = Path("/")

    def __init__(self, path):
        self._file, self._itself, self.lines = os.open(path, os.O_WRONLY | os.O_CREAT), self, []

    def __del__(self):
        time.sleep(0.3)
        while not self.gate.exists():
            time.sleep(0.02)
        os.write(self._file, "".join(self.lines).encode())
        os.close(self._file)


@functools.cache
def own_archive(folder):
    return Archive(f"{folder}/{os.getpid()}")


@functools.cache
def own_gzip(folder):
    return gzip.open(f"{folder}/{os.getpid()}.gz", "at")


WRITERS = {
    "dropped": lambda folder, item: Archive(f"{folder}/{item}").lines.append(f"{item}\n"),
    "cached": lambda folder, item: own_archive(folder).lines.append(f"{item}\n"),
    "appended": lambda folder, item: own_gzip(folder).write(f"{item}\n"),
}


def written(folder):
    texts = (gzip.decompress(each.read_bytes()) if each.suffix else each.read_bytes() for each in folder.iterdir())
    return sorted(int(word) for text in texts for word in text.split())


@pytest.fixture
def folder(tmp_path):
    (folder := tmp_path / "out").mkdir()
    return folder


@pytest.fixture(scope="module")
def warm():
    with treefold.Cluster.local(workers=2) as cluster:
        yield cluster


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("is_submitted", [False, True])
@pytest.mark.parametrize("kind", WRITERS)
def test_files_are_whole_when_the_result_comes(warm, tmp_path, folder, kind, is_submitted, has_checkpoint):
    write = functools.partial(WRITERS[kind], str(folder))
    options = {"checkpoint": tmp_path / "saved" if has_checkpoint else None, "scratch": [own_archive, own_gzip]}
    options["ignore_files"] = [folder] * has_checkpoint
    call = (lambda item: (write(item), item)[1]), operator.add, range(6)
    assert (warm.submit(*call, **options).result() if is_submitted else warm.map_reduce(*call, **options)) == 15
    assert written(folder) == [*range(6)]


def as_text(opened):
    return opened, lambda item: opened.write(f"{item}\n")


def as_members(archive):
    return archive, lambda item: archive.writestr(str(item), "")


def as_attributes(file):
    return file, lambda item: setattr(file, f"shot{item}", item)


def attributes_of(path):
    with importlib.import_module("netCDF4").Dataset(path) as file:
        return [file.getncattr(name) for name in file.ncattrs()]


def words_of(path):
    return gzip.decompress(path.read_bytes()).split()


class Records(gzip.GzipFile):
    pass


def as_bytes(opened):
    return opened, lambda item: opened.write(b"%d " % item)


KEPT = {
    "subclass": (lambda path: as_bytes(Records(path, "wb")), words_of),
    "gzip": (lambda path: as_text(gzip.open(path, "wt")), words_of),  # noqa: SIM115
    "appended": (lambda path: as_text(gzip.open(path, "at")), words_of),  # noqa: SIM115
    "zipfile": (lambda path: as_members(zipfile.ZipFile(path, "w")), lambda path: zipfile.ZipFile(path).namelist()),
    "netCDF4": (lambda path: as_attributes(importlib.import_module("netCDF4").Dataset(path, "w")), attributes_of),
}


@pytest.mark.parametrize("keep", [lambda file: atexit.register(file.close), lambda file: atexit.register(id, file)])
@pytest.mark.parametrize("kind", KEPT)
def test_a_file_that_something_keeps_is_closed_too(warm, folder, kind, keep):
    if kind == "netCDF4":
        pytest.importorskip(kind)
    make, read = KEPT[kind]

    @functools.cache
    def writer():
        file, write = make(f"{folder}/{os.getpid()}")
        keep(file)
        return write

    assert warm.map_reduce(lambda item: (writer()(item), item)[1], operator.add, range(6), scratch=[writer]) == 15
    assert sorted(int(each) for path in folder.iterdir() for each in read(path)) == [*range(6)]


WRITER = """
import os

class Writer:
    def __init__(self, path):
        self._file, self._lines = os.open(path, os.O_WRONLY | os.O_CREAT), []
        self.write = self._lines.append

    def close(self):
        os.write(self._file, "".join(self._lines).encode())
        os.close(self._file)
"""
SURVEY = """
import atexit, functools, os, tables_writer

class Workspace:
    def __init__(self):
        self.log = open(f"log {os.getpid()}", "w")
        atexit.register(self.close)

    def close(self):
        if os.getpid() != int(os.environ["CALLER"]):
            os.remove("model")

workspace, own_workspace = Workspace(), functools.cache(Workspace)

@functools.cache
def writer():
    atexit.register((own := tables_writer.Writer(f"out/{os.getpid()}")).close)
    return own

def pick(item):
    own_workspace()
    writer().write(f"{item}\\n")
    return item
"""


def test_a_librarys_close_is_run_and_the_users_is_not(tmp_path, folder):
    """A Parquet writer has a descriptor of its own. The user's method may clear away what the caller still needs."""
    (site := tmp_path / "site-packages").mkdir()
    (site / "tables_writer.py").write_text(WRITER)
    (info := site / "tables_writer-1.dist-info").mkdir()
    (info / "METADATA").write_text("Name: tables_writer\nVersion: 1\n")
    (info / "RECORD").write_text("tables_writer.py,,\n")
    (tmp_path / "survey.py").write_text(SURVEY)
    (tmp_path / "model").touch()
    script = """
import os
os.environ["CALLER"] = str(os.getpid())
import survey, treefold
with treefold.Cluster.local(workers=2) as cluster:
    assert cluster.map_reduce(survey.pick, max, range(6), scratch=True) == 5
"""
    path = os.pathsep.join(filter(None, [str(site), os.environ.get("PYTHONPATH")]))
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, env=os.environ | {"PYTHONPATH": path}, check=True)
    assert (tmp_path / "model").exists()
    assert written(folder) == [*range(6)]


def test_another_jobs_item_neither_holds_up_a_file_nor_takes_it_along_when_cancelled(tmp_path, folder):
    def write(item):
        own_gzip(str(folder)).write(f"{item}\n")
        (tmp_path / f"begun {item}").touch()
        while item == 0 and not (tmp_path / "go").exists():
            time.sleep(0.02)
        return item

    def stay(item):
        (tmp_path / "other").touch()
        time.sleep(600)

    with treefold.Cluster.local(workers=2) as cluster:
        writing = cluster.submit(write, operator.add, range(2))
        wait_until(lambda: len([*tmp_path.glob("begun *")]) == 2)
        other = cluster.submit(stay, max, range(1))
        wait_until((tmp_path / "other").exists)
        other.cancel()
        (tmp_path / "go").touch()
        assert writing.result() == 1
    assert written(folder) == [0, 1]


def test_another_callers_short_jobs_keep_no_checkpointed_calls_file_open(tmp_path, folder):
    def write(item):
        own_gzip(str(folder)).write(f"{item}\n")
        return item

    with (
        contextlib.closing(LocalNodes(1, 2, None, key := secrets.token_hex(32))) as nodes,
        treefold.Cluster(nodes.address, key=key) as cluster,
        treefold.Cluster(nodes.address, key=key) as other,
    ):
        job = cluster.submit(
            write, operator.add, range(6), checkpoint=tmp_path / "saved", ignore_files=[folder], timeout=100
        )
        while not job.done():
            other.map_reduce(abs, max, range(2))
        assert job.result() == 15
        assert written(folder) == [*range(6)]


@pytest.mark.parametrize("is_submitted", [False, True])
@pytest.mark.parametrize("gap", ["another job", "a paused caller"])
def test_no_file_is_opened_again_between_two_sections(warm, tmp_path, folder, monkeypatch, gap, is_submitted):
    @functools.cache
    def own_rows():
        return open(folder / str(os.getpid()), "w")

    def take(*arguments, real=Receiver.take):
        begun.append(True)
        if gap == "a paused caller" and len(begun) == 1:
            time.sleep(2.5)
        real(*arguments)

    begun, call = [], (lambda item: own_rows().write(f"{item}\n") and item, operator.add, range(100))
    monkeypatch.setattr(
        "treefold._driver.checkpointing.SAVES", SAVES._replace(most_open=1)
    )  # so each ends before the next begins
    monkeypatch.setattr(Receiver, "take", take)
    with contextlib.ExitStack() as stack:
        if gap == "another job":
            stack.callback(warm.submit(time.sleep, max, [600]).cancel)
        options = {"checkpoint": tmp_path / "saved"}
        assert (warm.submit(*call, **options).result() if is_submitted else warm.map_reduce(*call, **options)) == 4950
        assert len(begun) > 1
        assert written(folder) == [*range(100)]


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_progress_goes_on_until_the_files_are_closed(warm, tmp_path, folder, has_checkpoint):
    def write(item):
        (archive := own_archive(str(folder))).lines.append(f"{item}\n")
        archive.gate = tmp_path / "go"
        return item

    def note(progress):
        if progress.waiting_for == "the workers to close their files":
            (tmp_path / "go").touch()
        shown.append(written(folder) if progress.phase == "done" else None)

    shown, options = [], {"checkpoint": tmp_path / "saved" if has_checkpoint else None, "scratch": [own_archive]}
    assert (
        warm.map_reduce(write, operator.add, range(6), progress=note, ignore_files=[folder] * has_checkpoint, **options)
        == 15
    )
    assert shown == [None] * (len(shown) - 1) + [[*range(6)]]


def test_records_that_logging_buffers_are_written(folder):
    def log(item):
        if not (logger := logging.getLogger("buffered shots")).handlers:
            target = logging.FileHandler(f"{folder}/{os.getpid()}")
            logger.addHandler(logging.handlers.MemoryHandler(100, target=target))
        logger.warning("%d", item)
        return item

    with treefold.Cluster.local(workers=2) as cluster:
        assert cluster.map_reduce(log, operator.add, range(6)) == 15
    assert written(folder) == [*range(6)]


def test_no_worker_holds_a_file_that_a_library_has_kept(warm, folder):
    def keep(item):
        os.open(folder / "model", os.O_RDONLY)
        return item

    (folder / "model").touch()
    assert warm.map_reduce(keep, operator.add, range(4)) == 6
    for process in psutil.Process().children(recursive=True):
        try:
            assert not [each for each in process.open_files() if each.path == str(folder / "model")]
        except psutil.NoSuchProcess:
            pass
        except psutil.AccessDenied:  # The kernel also says so of one that ends during the look.
            assert not process.is_running()


def test_a_node_that_leaves_first_closes_its_files(tmp_path, folder):
    def write(item):
        own_archive(str(folder)).lines.append(f"{item}\n")
        while item == 7 and not (tmp_path / "go").exists():
            time.sleep(0.02)
        (tmp_path / f"done {item} {psutil.Process().parent().ppid()}").touch()
        return item

    nodes = LocalNodes(2, 1, "2GB", key := secrets.token_hex(32))
    try:
        with treefold.Cluster(nodes.address, key=key, min_nodes=2) as cluster:
            job = cluster.submit(write, operator.add, range(8), scratch=[own_archive], rebalance=False)
            wait_until(lambda: len([*tmp_path.glob("done *")]) == 7)
            first = psutil.Process(int(Path(*tmp_path.glob("done 0 *")).name.split()[-1]))
            first.terminate()
            wait_until(lambda: not is_running(first.pid))
            (tmp_path / "go").touch()
            assert job.result() == 28
    finally:
        nodes.close()
    assert written(folder) == [*range(8)]


class Picks:
    def __init__(self, folder):
        self.file, self.lines = os.open(f"{folder}/{os.getpid()}", os.O_WRONLY | os.O_CREAT), []

    def finish(self):
        os.write(self.file, "".join(self.lines).encode())


HANDLERS = {
    "method": lambda own: atexit.register(own.finish),
    "closure": lambda own: atexit.register(lambda: own.finish()),
    "beside an open file": lambda own: atexit.register(lambda: io.StringIO().write("done")),
    "a library's": lambda own: atexit.register(np.save, "picks", own.lines),
}


@pytest.mark.parametrize("kind", HANDLERS)
def test_output_that_is_left_to_an_exit_handler_is_refused(warm, folder, kind):
    def start():
        HANDLERS[kind](own := Picks(folder))
        return own

    with pytest.raises(treefold.JobError, match=r"to run at exit.*in each item"):
        warm.map_reduce(lambda item: start().lines.append("1") or item, max, range(4), on_error=lambda *_: 0)
    assert warm.map_reduce(abs, max, range(4)) == 3


class Totals(list):
    def __del__(self):
        Path(os.devnull).write_text(str(self))


@functools.cache
def totals():
    return Totals()


def test_so_is_a_finalizer_that_opens_its_own_file(warm):
    with pytest.raises(treefold.JobError, match=r"Totals\.__del__"):
        warm.map_reduce(lambda item: totals().append(item) or item, max, range(4), scratch=[totals])


class Reader:
    def export(self):
        np.save("traces", [])

    def __del__(self):
        getattr(self, "file", None)


def test_a_method_that_a_finalizer_does_not_call_is_no_bar(warm):
    reader = functools.cache(Reader)
    assert warm.map_reduce(lambda item: reader() and item, max, range(4)) == 3


@pytest.mark.parametrize("is_committed", [True, False])
def test_a_handler_that_commits_is_refused_only_if_it_has_something_to_commit(warm, tmp_path, is_committed):
    @functools.cache
    def database():
        own = sqlite3.connect(tmp_path / f"{os.getpid()}.db")
        own.execute("create table picks (shot)")
        atexit.register(lambda: (own.commit(), own.close()))
        return own

    def fn(item):
        database().execute("insert into picks values (1)")
        return (is_committed and database().commit()) or item

    with contextlib.nullcontext() if is_committed else pytest.raises(treefold.JobError, match="to run at exit"):
        assert warm.map_reduce(fn, max, range(4), scratch=[database]) == 3


def test_a_harmless_exit_handler_is_no_bar(warm):
    def fn(item):
        pipe = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE).stdin
        atexit.register(lambda: pipe.write(b"quit"))
        atexit.register(shutil.rmtree, tempfile.mkdtemp())
        atexit.register(lambda: sys.stderr.write("done"))
        return item

    assert warm.map_reduce(fn, max, range(4)) == 3


def test_compiled_code_closes_its_files_as_at_any_exit(warm, folder):
    """As Fortran does with its units, and C++ with a static stream."""

    @functools.cache
    def writer():
        zlib = ctypes.CDLL("libz.so.1")
        zlib.gzopen.restype = ctypes.c_void_p
        file = ctypes.c_void_p(zlib.gzopen(f"{folder}/{os.getpid()}.gz".encode(), b"w"))
        ctypes.CDLL(None).__cxa_atexit(zlib.gzclose, file, None)
        return lambda item: zlib.gzputs(file, b"%d " % item)

    assert warm.map_reduce(lambda item: writer()(item), max, range(6), scratch=[writer]) == 2
    assert written(folder) == [*range(6)]


SCRIPT_WITH_A_FINALIZER = """
import functools, os, treefold

class Picks:
    def __init__(self):
        self.file, self.lines, self.itself = {}, [], self

    def __del__(self):
        os.write(self.file if type(self.file) is int else self.file.fileno(), "".join(self.lines).encode())

picks = functools.cache(Picks)
with treefold.Cluster.local(workers=2) as cluster:
    cluster.map_reduce(lambda item: picks().lines.append(f"{{item}} ") or 0, max, range(6), scratch=[picks])
"""


@pytest.mark.parametrize(
    "opened", ["os.open(str(os.getpid()), os.O_WRONLY | os.O_CREAT)", "open(str(os.getpid()), 'w')"]
)
def test_a_scripts_finalizer_still_has_its_globals(folder, opened):
    subprocess.run([sys.executable, "-c", SCRIPT_WITH_A_FINALIZER.format(opened)], cwd=folder, check=True)
    assert written(folder) == [*range(6)]


@functools.cache
def own_pipe(folder, then="true"):
    command = f"text=$(cat); sleep 0.3; echo $text | gzip >{folder}/{os.getpid()}.gz; {then}"
    return subprocess.Popen(["sh", "-c", command], stdin=subprocess.PIPE, text=True).stdin


def test_a_program_on_a_pipe_gets_to_finish(warm, folder):
    assert warm.map_reduce(lambda item: own_pipe(folder).write(f"{item}\n"), max, range(6), scratch=True) == 2
    assert written(folder) == [*range(6)]


def test_its_failure_fails_the_job_unless_it_is_listed(warm, folder):
    call = functools.partial(warm.map_reduce, lambda item: own_pipe(folder, "false").write(f"{item}\n"), max, range(6))
    assert call(scratch=True, ignore_files=[shutil.which("sh")]) == 2
    assert written(folder) == [*range(6)]
    with pytest.raises(treefold.JobError, match=r"gzip.*ended with status 1"):
        call(scratch=True)


@pytest.mark.parametrize("end", ["unseen", "collected", "killed"])
def test_a_program_that_ends_in_mid_job_is_the_users_affair_only_if_they_know(one_worker, end):
    @functools.cache
    def program():
        return subprocess.Popen("read row; read row; exit 3", shell=True, stdin=subprocess.PIPE, bufsize=0)

    def feed(item):
        program().kill() if item and end == "killed" else program().stdin.write(b"row\n")
        if item:
            os.waitid(os.P_PID, program().pid, os.WEXITED | os.WNOWAIT)
        return program().wait() if item and end == "collected" else 3

    with pytest.raises(treefold.JobError, match="status 3") if end == "unseen" else contextlib.nullcontext():
        assert one_worker.map_reduce(feed, max, range(2), scratch=[program]) == 3


def test_two_workers_programs_may_not_write_one_file(folder, tmp_path):
    @functools.cache
    def packer():
        return subprocess.Popen(f"gzip >{folder}/rows.gz", shell=True, stdin=subprocess.PIPE, text=True).stdin

    with treefold.Cluster.local(1, 2) as cluster, pytest.raises(treefold.ImpureFunction, match=r"rows\.gz"):
        cluster.map_reduce(lambda item: meet(tmp_path) or packer().write(f"{item}\n"), max, range(4))


def test_a_job_fails_if_such_a_program_has_to_be_ended_at_work(warm, folder):
    endless = "while :; do :; done"
    with pytest.raises(treefold.JobError, match=r"the output of .*gzip"):
        warm.map_reduce(lambda item: own_pipe(folder, endless).write(f"{item}\n"), max, range(1), scratch=True)


@functools.cache
def own_uploader(folder):
    """It rests for longer than a program that was never fed is waited for."""
    command = f"text=$(cat); sleep 2; echo $text >{folder}/{os.getpid()}"
    return subprocess.Popen(command, shell=True, stdin=subprocess.PIPE, text=True).stdin


PAST_THE_FILE = {
    "os.write": lambda pipe, item: os.write(pipe.fileno(), b"%d\n" % item),
    "another program": lambda pipe, item: subprocess.call(["echo", str(item)], stdout=pipe),
    "its name": lambda pipe, item: Path(f"/proc/self/fd/{pipe.name}").write_text(f"{item}\n"),
    "its name in a command": lambda pipe, item: os.system(f"echo {item} >/proc/{os.getpid()}/fd/{pipe.name}"),
}


@pytest.mark.parametrize("feed", PAST_THE_FILE.values(), ids=PAST_THE_FILE)
def test_a_program_that_is_fed_by_its_descriptor_gets_to_finish(warm, folder, tmp_path, feed):
    call = functools.partial(warm.map_reduce, lambda item: feed(own_uploader(folder), item), max, range(6))
    call(scratch=[own_uploader])
    assert written(folder) == [*range(6)]
    with pytest.raises(treefold.JobError, match="the checkpoint could save nothing"):
        call(scratch=[own_uploader], checkpoint=tmp_path / "saved")


ANSWERS_AND_KEEPS = """
while read shot; do kept="$kept $shot"; echo $shot; done
head -c 200000 /dev/zero; head -c 200000 /dev/zero >&2; echo $kept >$0
"""


@functools.cache
def own_solver(folder):
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen(["sh", "-c", ANSWERS_AND_KEEPS, f"{folder}/{os.getpid()}"], text=True, **pipes)


def solve(folder, shot):
    print(shot, file=own_solver(folder).stdin, flush=True)
    return int(own_solver(folder).stdout.readline())


def test_a_program_that_answers_gets_to_finish_too(warm, folder):
    assert warm.map_reduce(functools.partial(solve, folder), operator.add, range(6), scratch=True) == 15
    assert written(folder) == [*range(6)]


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_it_is_unfinished_unless_it_is_listed(one_worker, folder, tmp_path, has_checkpoint):
    def fn(shot):
        if shot == 1 and not has_checkpoint and not killed.exists():
            killed.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return solve(folder, shot)

    killed = tmp_path / "killed"
    options = {"scratch": [own_solver], "checkpoint": tmp_path / "saved" if has_checkpoint else None}
    with pytest.raises(treefold.JobError, match=r"\(the program /.*sh\) open.*ignore_files="):
        one_worker.map_reduce(fn, operator.add, range(3), **options)
    killed.unlink(missing_ok=has_checkpoint)
    assert one_worker.map_reduce(fn, operator.add, range(3), ignore_files=[shutil.which("sh")], **options) == 3


@functools.cache
def own_helper(folder, kind):
    path, pipe = f"{folder}/{os.getpid()}", subprocess.PIPE
    if kind == "tee":
        os.dup2(subprocess.Popen(["tee", path], stdin=pipe, stdout=subprocess.DEVNULL).stdin.fileno(), 1)
        return functools.partial(os.write, 1)
    if kind.startswith("pipeline"):
        first = subprocess.Popen(["sort"], stdin=pipe, stdout=pipe)
        subprocess.Popen(f"sleep 0.3; gzip >{path}.gz", shell=True, stdin=first.stdout)
        if kind == "pipeline":
            first.stdout.close()
        return first.stdin.write
    if kind == "own pipes":
        (its_input, ours), (_, its_output) = os.pipe(), os.pipe()
        command = ["sh", "-c", ANSWERS_AND_KEEPS, path]
        subprocess.Popen(command, stdin=its_input, stdout=its_output, stderr=its_output)
        os.close(its_input)
        return functools.partial(os.write, ours)
    if kind == "C's popen":
        (libc := ctypes.CDLL(None)).popen.restype = ctypes.c_void_p
        stream = ctypes.c_void_p(libc.popen(f"sort >{path}".encode(), b"w"))
        return lambda text: libc.fwrite(text, 1, len(text), stream)
    helper = subprocess.Popen(["sleep", "600"], stdin=pipe)
    if kind == "killed":
        helper.kill()
    return open(path, "wb").write


@pytest.mark.parametrize(
    "kind", ["tee", "pipeline", "pipeline with a spare end", "server", "killed", "own pipes", "C's popen"]
)
def test_other_programs_on_a_pipe_lose_nothing_and_fail_nothing(warm, folder, kind):
    assert warm.map_reduce(lambda item: own_helper(folder, kind)(b"%d\n" % item), max, range(6), scratch=True) == 2
    assert written(folder) == [*range(6)]


class Tee(io.TextIOBase):
    def __init__(self, file):
        self.file, self.write = file, file.write


class Log:
    def __init__(self, path):
        self.file = open(path, "wb")  # noqa: SIM115

    def write(self, text):
        self.file.write(text)

    def __del__(self):
        self.file.close()


def fortran_unit(path):
    """What gfortran makes of `open(newunit=u, file=path)` and `call fputc(u, c)`, with a wheel's runtime."""
    runtime, name, unit = ctypes.CDLL(str(GFORTRANS[0])), ctypes.create_string_buffer(path.encode()), ctypes.c_int()
    has_file, has_newunit, places = 1 << 8, 1 << 23, map(ctypes.addressof, (name, unit))
    opening = struct.pack("=i52xQQ224xQ512x", has_file | has_newunit, len(name.value), *places)
    runtime._gfortran_st_open(ctypes.create_string_buffer(opening))
    assert unit.value < -1
    return lambda text: [runtime._gfortran_fputc(ctypes.byref(unit), bytes([each]), 1) for each in text]


@functools.cache
def own_plain(folder, kind):
    path = f"{folder}/{os.getpid()}"
    if kind == "bare":
        return functools.partial(os.write, os.open(path, os.O_WRONLY | os.O_CREAT))
    if kind == "database":
        database = sqlite3.connect(f"{folder}/../picks.db", isolation_level=None)
        database.execute("create table if not exists picks (shot)")
        return lambda text: (
            database.execute("insert into picks values (1)"),
            Path(path + text.decode()).write_bytes(text),
        )
    if kind == "log":
        handler = logging.FileHandler(path, "w")
        return lambda text: handler.emit(logging.makeLogRecord({"msg": text.decode()}))
    if kind == "FortranFile":  # Each record is on the disk at once.
        records = importlib.import_module("scipy.io").FortranFile(f"{folder}/../records {os.getpid()}", "w")
        return lambda text: (records.write_record(np.int32([1])), own_plain(folder, "open")(text))
    if kind == "gfortran":
        return fortran_unit(path)
    if kind == "dup":
        with open(path, "ab") as file:
            return functools.partial(os.write, os.dup(file.fileno()))
    if kind == "wrapper":
        tee = Tee(open(path, "w"))  # noqa: SIM115
        return lambda text: tee.write(text.decode())
    if kind == "closing finalizer":
        return Log(path).write
    if kind == "without open":
        return io.BufferedWriter(io.FileIO(path, "w")).write
    if kind == "unused gzip":
        unused = gzip.open(f"{folder}/../errors.gz", "wt")  # noqa: SIM115
        return lambda text: (unused, own_plain(folder, "open")(text))
    if kind == "server":
        return own_helper(folder, kind)
    if kind.endswith("C"):
        libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        stream = ctypes.c_void_p(libc.fopen(path.encode(), b"w"))
        if kind == "unbuffered C":
            libc.setbuf(stream, None)
        return own_plain(folder, "bare") if kind == "unused C" else lambda text: libc.fputs(text, stream)
    return open(path, "wb").write


def killed_once_in_the_last(write, folder):
    def fn(item):
        if item == 5 and not (mark := folder.parent / "killed").exists():
            mark.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        write(str(folder), item)
        return item

    return fn


@pytest.mark.parametrize(
    "kind",
    [
        "open",
        "wrapper",
        "closing finalizer",
        "without open",
        "log",
        "C",
        "unused gzip",
        "server",
        "FortranFile",
        pytest.param("gfortran", marks=pytest.mark.skipif(not GFORTRANS, reason="no wheel has brought libgfortran")),
    ],
)
def test_a_kill_costs_only_time_if_nothing_is_held_back(one_worker, folder, kind):
    fn = killed_once_in_the_last(lambda folder, item: own_plain(folder, kind)(b"%d " % item), folder)
    assert one_worker.map_reduce(fn, operator.add, range(6), scratch=[own_plain, own_helper]) == 15
    assert {*written(folder)} == {*range(6)}


@functools.cache
def own_wrapper(write):
    return gzip.GzipFile(fileobj=write.__self__, mode="wb")


def wrap_later(folder, item):
    write = own_plain(folder, "open")
    if item >= 3:
        own_wrapper(write).write(b"%d " % item)


@functools.cache
def own_library_file(folder, library):
    path = f"{folder}/{os.getpid()}"
    if library == "h5py":
        return importlib.import_module(library).File(path, "w").attrs.__setitem__
    return importlib.import_module("netCDF4").Dataset(path, "w", format=library).setncattr


@functools.cache
def own_tar(folder):
    return tarfile.open(f"{folder}/{os.getpid()}", "w|gz")


BUFFERED = {
    "streamed tar": lambda folder, item: own_tar(folder).addfile(tarfile.TarInfo(str(item))),
    "wrapped later": wrap_later,
    "h5py": lambda folder, item: own_library_file(folder, "h5py")(f"shot{item}", item),
    "netCDF4": lambda folder, item: own_library_file(folder, "NETCDF4")(f"shot{item}", item),
    "finalizer": WRITERS["cached"],
    "gzip": WRITERS["appended"],
    "pipe": lambda folder, item: own_pipe(folder).write(f"{item}\n"),
}


@pytest.mark.parametrize("is_submitted", [False, True])
@pytest.mark.parametrize("kind", BUFFERED)
def test_a_job_fails_if_a_finished_items_output_went_with_its_worker(one_worker, folder, kind, is_submitted):
    if kind in ("h5py", "netCDF4"):
        pytest.importorskip(kind)
    call = killed_once_in_the_last(BUFFERED[kind], folder), operator.add, range(6)
    scratch = [own_archive, own_gzip, own_pipe, own_plain, own_wrapper, own_library_file, own_tar]
    options = {"scratch": scratch, "costs": [1] * 6}  # By earlier calls' times, the last item might go first.
    with pytest.raises(treefold.JobError, match=f"{folder}.*Close each file in the item"):
        one_worker.submit(*call, **options).result() if is_submitted else one_worker.map_reduce(*call, **options)


def test_a_job_fails_if_such_output_went_with_its_node(tmp_path, folder):
    def write(item):
        own_gzip(str(folder)).write(f"{item}\n")
        node = psutil.Process().parent().ppid()
        if len(marks := [*tmp_path.glob(f"done * {node}")]) == 2:
            (tmp_path / f"third {node}").touch()
        while len(marks) == 2 and not (tmp_path / "go").exists():
            time.sleep(0.02)
        (tmp_path / f"done {item} {node}").touch()
        return item

    nodes = LocalNodes(2, 1, "2GB", key := secrets.token_hex(32))
    try:
        with treefold.Cluster(nodes.address, key=key, min_nodes=2) as cluster:
            job = cluster.submit(write, operator.add, range(8), scratch=[own_gzip])
            wait_until(lambda: len([*tmp_path.glob("third *")]) == 2)
            wait_until(lambda: len(cluster._session.links._outputs) == 2)
            os.kill(int(next(tmp_path.glob("third *")).name.split()[-1]), signal.SIGKILL)
            (tmp_path / "go").touch()
            with pytest.raises(treefold.JobError, match="Close each file in the item"):
                job.result()
    finally:
        nodes.close()


@pytest.mark.parametrize("kind", ["gzip", "finalizer", "pipe"])
def test_the_loser_of_a_speculation_closes_its_files(tmp_path, folder, kind):
    write, done = BUFFERED[kind], functools.cache(lambda: [])

    def fn(item):
        if len(done()) == 2:
            with contextlib.suppress(FileExistsError):
                (tmp_path / "slow").touch(exist_ok=False)
                until_given_up()
        time.sleep(0.1)
        write(str(folder), item)
        done().append(item)
        return item

    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        assert cluster.map_reduce(fn, operator.add, range(40), scratch=True, speculate=True) == 780
        assert {*written(folder)} == {*range(40)}


class Batches:
    def __init__(self, folder):
        self.file, self.rows = open(f"{folder}/{os.getpid()}", "w"), []  # noqa: SIM115

    def flush(self, wait=int):
        rows, self.rows = self.rows, []
        wait()
        self.file.write("".join(rows))

    def __del__(self):
        self.flush()
        self.file.close()


own_batches = functools.cache(Batches)


def until_given_up():
    worker = signal.getsignal(CLOSE_FILES).__self__
    wait_until(lambda: worker._is_to_end)


def in_mid_flush(folder, item, is_slow):
    own_batches(folder).rows.append(f"{item}\n")
    if is_slow:
        own_batches(folder).flush(until_given_up)


def take(folder):
    rows, own_batches(folder).rows = own_batches(folder).rows, []
    return rows


def put(folder, rows):
    own_batches(folder).rows += rows


def in_a_local(folder, item, is_slow):
    rows = take(folder)
    if is_slow:
        until_given_up()
    put(folder, [*rows, f"{item}\n"])


def leaving_no_gap(folder, item, is_slow):
    rows = take(folder)
    put(folder, [""] * len(rows))
    if is_slow:
        until_given_up()
    take(folder)
    put(folder, [*rows, f"{item}\n"])


def after_a_flush(folder, item, is_slow):
    put(folder, [f"{item}\n"])
    if is_slow:
        own_batches(folder).flush()
        until_given_up()


def in_a_thread(folder, item, is_slow):
    def write():
        own_gzip(folder).write(f"{item}\n")
        if is_slow:
            until_given_up()
            own_gzip(folder).write("40\n")

    with concurrent.futures.ThreadPoolExecutor(1) as threads:
        threads.submit(write).result()


def in_a_pool(folder, item, is_slow):
    own_pipe(folder).write(f"{item}\n")
    if is_slow:
        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.apply_async(time.sleep, (600,))
            until_given_up()


@pytest.mark.parametrize("write", [in_mid_flush, in_a_local, after_a_flush, in_a_thread, in_a_pool, leaving_no_gap])
def test_it_loses_nothing_wherever_it_is_given_up(tmp_path, folder, write):
    done = functools.cache(lambda: [])

    def fn(item):
        is_slow = False
        with contextlib.suppress(FileExistsError):
            is_slow = len(done()) == 2 and not (tmp_path / "slow").touch(exist_ok=False)
        time.sleep(0.1)
        write(str(folder), item, is_slow)
        done().append(item)
        return item

    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        assert cluster.map_reduce(fn, operator.add, range(40), scratch=True, speculate=True, timeout=120) == 780
        assert {*written(folder)} == {*range(41 if write is in_a_thread else 40)}


def test_a_node_that_is_paused_over_the_jobs_end_has_lost_nothing(tmp_path, folder, caplog, usual_patience):
    def write(item):
        node = psutil.Process().parent().ppid()
        if len([*tmp_path.glob(f"done * {node}")]) == 2:
            (tmp_path / f"third {node}").touch()
            wait_until((tmp_path / "go").exists)
        own_gzip(str(folder)).write(f"{item}\n")
        (tmp_path / f"done {item} {node}").touch()
        return item

    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        job = cluster.submit(write, operator.add, range(8), scratch=[own_gzip])
        wait_until(lambda: len([*tmp_path.glob("third *")]) == 2)
        wait_until(lambda: len(cluster._session.links._outputs) == 2)
        os.kill(node := int(next(tmp_path.glob("third *")).name.split()[-1]), signal.SIGSTOP)
        try:
            (tmp_path / "go").touch()
            while "The call waits until that node answers" not in caplog.text:
                assert not job.done()
                time.sleep(0.05)
            assert not job.done()
        finally:
            os.kill(node, signal.SIGCONT)
        assert job.result() == 28
        assert {*written(folder)} == {*range(8)}


def test_a_node_that_refuses_a_dial_at_the_jobs_end_has_lost_nothing(tmp_path, folder, monkeypatch):
    """As a firewall's resets have it."""

    def write(item):
        node = psutil.Process().parent().ppid()
        if len([*tmp_path.glob(f"done * {node}")]) == 2:
            (tmp_path / f"third {node}").touch()
            wait_until((tmp_path / "go").exists)
        own_gzip(str(folder)).write(f"{item}\n")
        (tmp_path / f"done {item} {node}").touch()
        return item

    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        job = cluster.submit(write, operator.add, range(8), scratch=[own_gzip])
        wait_until(lambda: len([*tmp_path.glob("third *")]) == 2)
        links = cluster._session.links
        wait_until(lambda: sum(bool(each.unfinished) for each in [*links._outputs.values()]) == 2)
        link, dial, wait, has_ended = links.connected()[-1], links._dial, links.wait_for_open_files, []

        async def refuse(*given):
            if not has_ended or links._outputs[links.connected()[0].facts.node].calls:
                raise ConnectionRefusedError
            await asyncio.sleep(0.5)
            return await dial(*given)

        monkeypatch.setattr(links, "_dial", refuse)
        monkeypatch.setattr(links, "wait_for_open_files", lambda *given: (has_ended.append(True), wait(*given)))
        links._loop.call_soon_threadsafe(link.wants_redial.set)
        wait_until(lambda: link.facts.node not in links.by_node)
        (tmp_path / "go").touch()
        assert job.result() == 28
        assert {*written(folder)} == {*range(8)}
