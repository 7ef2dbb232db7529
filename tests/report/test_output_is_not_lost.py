"""A job succeeds only with all that its items have printed and appended, in whole records."""

import array
import asyncio
import bz2
import contextlib
import copy
import ctypes
import errno
import fcntl
import functools
import gc
import gzip
import io
import logging
import multiprocessing
import multiprocessing.pool
import operator
import os
import subprocess
import sys
import textwrap
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import psutil
import pytest

import treefold
from treefold._report.whole_lines import is_any_put_by


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(1, 2, "1GB") as cluster:
        yield cluster


def print_a_row(shot):
    print(shot)
    return shot


CALLS = {
    "map_reduce": lambda cluster, **more: cluster.map_reduce(print_a_row, max, range(4), **more),
    "submit": lambda cluster, **more: cluster.submit(print_a_row, max, range(4), **more).result(),
    "imap": lambda cluster, **more: [*zip(range(4), cluster.imap(print_a_row, range(4), **more), strict=False)],
}


@pytest.mark.parametrize("call", CALLS)
def test_a_result_waits_for_a_slow_stream(cluster, call):
    class Slow(io.StringIO):
        def write(self, text):
            time.sleep(0 if self.tell() else 5)
            return super().write(text)

    with contextlib.redirect_stdout(Slow()) as rows:
        CALLS[call](cluster)
        assert sorted(rows.getvalue().split()) == [*"0123"]


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("step", ["write", "flush"])
def test_a_print_that_cannot_be_written_fails_its_call_and_no_later_one(cluster, call, step):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    full = type("Full", (), {"write": lambda *_: None, step: fail})()
    with contextlib.redirect_stdout(full), pytest.raises(treefold.JobError, match="No space left"):
        CALLS[call](cluster)
    cluster._session.flush_output(None)
    assert cluster.map_reduce(abs, max, range(4)) == 3


def test_saved_items_rows_are_on_disk(cluster, tmp_path):
    with open(rows := tmp_path / "rows", "a") as file, contextlib.redirect_stdout(file):
        CALLS["map_reduce"](cluster, checkpoint=tmp_path / "saved", same_inputs=True)
        assert sorted(rows.read_text().split()) == [*"0123"]


def test_a_kept_file_that_cannot_be_flushed_fails_the_job(cluster):
    @functools.cache
    def rows():
        return open("/dev/full", "ab")

    with pytest.raises(treefold.JobError, match=r"/dev/full .* No space left"):
        cluster.map_reduce(lambda _: rows().write(b"row\n"), operator.add, range(4))


def test_but_no_later_one():
    rows = functools.cache(lambda: open("/dev/full", "ab"))  # noqa: SIM115
    with treefold.Cluster.local(1, 1) as cluster:
        with pytest.raises(treefold.JobError, match="No space left"):
            cluster.map_reduce(lambda _: rows().write(b"row\n"), max, [0])
        assert cluster.map_reduce(abs, max, [7]) == 7


def test_a_c_stream_that_cannot_be_flushed_fails_the_job():
    def write(_):
        libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        libc.fputs(b"row\n", ctypes.c_void_p(libc.fopen(b"/dev/full", b"a")))

    with treefold.Cluster.local(1, 1) as cluster, pytest.raises(treefold.JobError, match="No space left"):
        cluster.map_reduce(write, max, [0])


def test_files_are_closed_before_the_last_value_of_imap(cluster, tmp_path):
    @functools.cache
    def rows():
        return gzip.open(tmp_path / f"{os.getpid()}.gz", "wt")

    values = cluster.imap(lambda shot: rows().write(f"{shot}\n"), range(20))
    for _ in range(20):
        next(values)
    written = [int(row) for path in tmp_path.iterdir() for row in gzip.decompress(path.read_bytes()).split()]
    values.close()
    assert sorted(written) == [*range(20)] and not cluster.last_report.error


@pytest.mark.parametrize("mode", ["a", "ab"])
def test_what_an_item_appends_stays_together(cluster, tmp_path, mode):
    def append(shot):
        with open(tmp_path / "picks", mode) as file:
            for trace in range(20_000):
                file.write(b"%d\n" % shot if "b" in mode else f"{shot}\n")
                if trace == 10_000:
                    subprocess.run(f"echo other >>{tmp_path}/picks", shell=True, check=True)

    cluster.map_reduce(append, max, [7])
    assert (tmp_path / "picks").read_text().split() == ["other"] + ["7"] * 20_000


def header_and_tofile(file, trace):
    file.write(b"head")
    trace.tofile(file)


@pytest.mark.parametrize("mode", ["ab", "a+b"])
@pytest.mark.parametrize("write", [np.save, header_and_tofile])
def test_an_array_goes_out_at_once_in_one_write_with_its_header(cluster, tmp_path, mode, write):
    def append(trace):
        with open(tmp_path / "traces", mode) as file:
            writes, write_raw = [], file.raw.write
            file.raw.write = lambda data: writes.append(bytes(data)) or write_raw(data)
            write(file, trace)
            if (mode, write) == ("a+b", np.save):  # There numpy uses `write`, and does not flush.
                file.flush()
            subprocess.run(["echo", "other"], stdout=file, check=True)
            trace.tofile(file)
            return writes, (tmp_path / "traces").read_bytes()

    with open(tmp_path / "plain", "wb") as plain:
        write(plain, trace := np.arange(3000))
    records = [(tmp_path / "plain").read_bytes(), trace.tobytes()]
    assert cluster.map_reduce(append, max, [trace]) == (records, b"other\n".join(records))
    assert (tmp_path / "traces").read_bytes() == b"other\n".join(records)


@pytest.mark.parametrize("helper", [threading.Thread, multiprocessing.get_context("fork").Process])
def test_the_arrays_of_an_items_threads_and_forks_all_arrive(cluster, tmp_path, helper):
    def append(file, first):
        for trace in range(first, 2000, 4):
            np.full(100, trace).tofile(file)

    def share_out(_):
        with open(tmp_path / "traces", "ab") as file:
            helpers = [helper(target=append, args=(file, first)) for first in range(4)]
            for each in helpers:
                each.start()
            for each in helpers:
                each.join()

    cluster.map_reduce(share_out, max, [0])
    traces = np.fromfile(tmp_path / "traces", int).reshape(-1, 100)
    assert sorted(traces.tolist()) == [[trace] * 100 for trace in range(2000)]


def test_and_an_array_whose_file_is_dropped(cluster, tmp_path):
    cluster.map_reduce(lambda trace: trace.tofile((tmp_path / "traces").open("ab")), max, [array.array("B", b"trace")])
    assert (tmp_path / "traces").read_bytes() == b"trace"


def test_and_a_stream_of_bz2(cluster, tmp_path):
    def append(noise):
        with bz2.open(tmp_path / "rows", "ab") as file:
            file.write(noise)
            with open(tmp_path / "rows", "ab", buffering=0) as other:
                other.write(bz2.compress(b"other"))

    cluster.map_reduce(append, max, [noise := os.urandom(2_000_000)])
    assert bz2.decompress((tmp_path / "rows").read_bytes()) == b"other" + noise


def test_an_appended_file_acts_as_pythons_own(cluster, tmp_path):
    def use(path):
        with open(path, "a+", encoding="utf-16", newline="\r\n") as file:
            seen = [file.write("one\n"), file.tell(), file.seek(0), [*file], file.write("two\n"), file.mode]
        with open(path, "a+b") as file:
            seen += [
                file.write(np.ones((2, 2), "M8[s]")),
                file.tell(),
                file.truncate(30),
                file.seek(-9, 2),
                file.read(2),
            ]
            seen += [file.write(b"end"), file.seek(0), file.read()]
        (cycle := [open(path, "a")]).append(cycle)  # noqa: SIM115
        cycle[0].write("dropped")
        del cycle
        gc.collect()
        return seen, path.read_bytes()

    assert cluster.map_reduce(use, max, [tmp_path / "workers"]) == use(tmp_path / "plain")


def test_many_appended_files_take_little_address_space(cluster, tmp_path):
    def sort_into_files(count):
        before = psutil.Process().memory_info().vms
        with contextlib.ExitStack() as stack:
            for gather in range(count):
                stack.enter_context(open(tmp_path / str(gather), "a")).write("trace\n")
            return psutil.Process().memory_info().vms - before

    assert cluster.map_reduce(sort_into_files, max, [200]) < 500_000_000


def test_a_very_long_append_is_cut_between_rows(cluster, tmp_path):
    def append(cell):
        with open(tmp_path / "rows", "a") as file:
            for _ in range(5000):
                print(*[cell] * 31, sep="", file=file)
            subprocess.run(f"echo other >>{tmp_path}/rows", shell=True, check=True)

    cluster.map_reduce(append, max, ["0.125," * 100])
    assert sorted(map(len, (tmp_path / "rows").read_text().split())) == [5] + [31 * 600] * 5000


def test_a_result_overtakes_no_row_in_a_large_pipe():
    def print_at_once(_):
        fcntl.fcntl(1, fcntl.F_SETPIPE_SZ, 1 << 20)  # as where pages have 64 KiB
        os.write(1, b"row\n" * 250_000)

    with treefold.Cluster.local(1, 1) as cluster:
        for _ in range(5):
            with contextlib.redirect_stdout(io.StringIO()) as rows:
                cluster.map_reduce(print_at_once, max, [0])
            assert rows.tell() == 1_000_000


def test_a_killed_workers_half_line_is_no_row(cluster, tmp_path):
    def die_once(shot):
        print(shot, end=",", flush=True)
        with contextlib.suppress(FileExistsError):
            os.mkdir(tmp_path / "died")
            os._exit(1)
        print("end")

    with contextlib.redirect_stdout(io.StringIO()) as rows:
        cluster.map_reduce(die_once, max, [7])
    assert rows.getvalue() == "7,end\n"


def test_a_workers_line_waits_for_the_end_of_the_scripts(cluster, tmp_path, monkeypatch):
    def print_when_told(_):
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        print("worker")

    monkeypatch.setattr("treefold._report.whole_lines.LONGEST_LINE_S", 100)
    with contextlib.redirect_stdout(io.StringIO()) as rows:
        job = cluster.submit(print_when_told, max, [0])
        print("script", end=",")
        (tmp_path / "go").touch()
        with contextlib.suppress(TimeoutError):
            job.result(1)
        print("end")
        job.result()
    assert rows.getvalue() == "script,end\nworker\n"


def test_a_failed_print_spares_a_job_that_printed_nothing(cluster, tmp_path):
    class Full:
        def write(self, _):
            raise OSError(errno.ENOSPC, "No space left on device")

    def wait_until_told(shot):
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return shot

    with contextlib.redirect_stdout(Full()):
        quiet = cluster.submit(wait_until_told, max, [7])
        with pytest.raises(treefold.JobError, match="No space left"):
            cluster.map_reduce(print_a_row, max, [0])
        (tmp_path / "go").touch()
        assert quiet.result() == 7


@pytest.mark.parametrize("then", ["works", "waits", "polls"])
def test_it_waits_longer_unless_the_script_waits_for_the_job(cluster, tmp_path, monkeypatch, then):
    def print_when_told(_):
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        print("worker", flush=True)
        (tmp_path / "printed").touch()

    monkeypatch.setattr("treefold._report.whole_lines.LONGEST_LINE_S", 0.01)
    monkeypatch.setattr("treefold._report.whole_lines.LONGEST_OTHER_LINE_S", 0.01)
    with contextlib.redirect_stdout(io.StringIO()) as rows:
        job = cluster.submit(print_when_told, max, [0])
        print("script", end=",")
        (tmp_path / "go").touch()
        while not (tmp_path / "printed").exists() or (then == "polls" and not job.done()):
            time.sleep(0.01)
        job.result() if then == "waits" else time.sleep(0.5)
        print("end")
        job.result()
    assert rows.getvalue() == ("script,end\nworker\n" if then == "works" else "script,worker\nend\n")


def test_no_call_waits_for_a_line_of_dots(cluster, monkeypatch):
    def print_later(shot):
        time.sleep(0.2 * shot)
        return print_a_row(shot)

    monkeypatch.setattr("treefold._report.whole_lines.LONGEST_LINE_S", 1000)
    with contextlib.redirect_stdout(io.StringIO()) as rows:
        for _ in cluster.imap(print_later, range(3), timeout=60):
            print(end=".")
        job = cluster.submit(print_later, max, [3], timeout=60)
        print(end=".")
        job.result()
    assert sorted(rows.getvalue().replace("\n", "")) == [*"....0123"]


def sleep_until(is_so):
    """To treefold, this thread seems to be at work."""
    deadline = time.monotonic() + 60
    while not is_so():
        assert time.monotonic() < deadline
        time.sleep(0.01)


@pytest.mark.parametrize("then", ["sleeps", "is idle"])
def test_nor_for_another_threads(cluster, then):
    with contextlib.redirect_stdout(io.StringIO()) as rows, ThreadPoolExecutor(1) as pool:
        cluster.map_reduce(abs, max, [0])
        pool.submit(print, end=".").result()
        pool.submit(sleep_until, lambda: then == "is idle" or "7" in rows.getvalue())
        assert cluster.map_reduce(print_a_row, max, [7], timeout=50) == 7
    assert rows.getvalue() == ".7\n"


@pytest.mark.parametrize("watcher", ["callback", "thread"])
def test_nor_for_a_script_that_learns_of_its_end_from_a_watcher(cluster, tmp_path, monkeypatch, watcher):
    monkeypatch.setattr("treefold._report.whole_lines.LONGEST_LINE_S", 0.01)
    with contextlib.redirect_stdout(io.StringIO()) as rows, ThreadPoolExecutor(1) as pool:
        job, ended = cluster.submit(lambda go: sleep_until(go.exists) or print(7), max, [tmp_path / "go"]), []
        print(end=".")
        (tmp_path / "go").touch()
        if watcher == "callback":
            job.add_done_callback(ended.append)
        else:
            pool.submit(lambda: ended.append(job.result()))
        sleep_until(lambda: ended)
    assert rows.getvalue() == ".7\n"


@contextlib.contextmanager
def logging_to(stream):
    """Gives the records that have passed its handler."""
    logger, last, handled = logging.getLogger("rows"), logging.Handler(), []
    last.emit = handled.append
    logger.handlers = [logging.StreamHandler(stream), last]
    try:
        yield handled
    finally:
        logger.handlers = []


def log_when_told(go):
    sleep_until(go.exists)
    logging.getLogger("rows").warning("worker")


@pytest.mark.parametrize("to", ["stdout", "another stream of its file", "a file that is not stdout"])
def test_a_record_waits_for_the_scripts_line_without_its_handlers_lock(cluster, tmp_path, to):
    with (
        open(tmp_path / "rows", "a") as file,
        open(tmp_path / "rows", "a") as other,
        contextlib.redirect_stdout(io.StringIO() if "is not" in to else file),
        logging_to(other if "another" in to else file) as handled,
    ):
        job = cluster.submit(log_when_told, max, [tmp_path / "go"])
        print("script", end=",", file=file, flush=True)
        (tmp_path / "go").touch()
        sleep_until(lambda: handled)
        print("end", file=file, flush=True)
        job.result()
        assert (tmp_path / "rows").read_text() == "script,end\nworker\n"


def test_a_record_that_waited_and_cannot_be_written_fails_its_job(cluster, tmp_path):
    class Full(io.StringIO):
        def write(self, text):
            if "worker" in text:
                raise OSError(errno.ENOSPC, "No space left on device")

    with contextlib.redirect_stdout(Full()) as full, logging_to(full) as handled:
        job = cluster.submit(log_when_told, max, [tmp_path / "go"])
        print("script", end=",")
        (tmp_path / "go").touch()
        sleep_until(lambda: handled)
        print("end")
        with pytest.raises(treefold.JobError, match="No space left"):
            job.result()


def print_when_told(go):
    sleep_until(go.exists)
    print("worker")


def submit_behind_a_line(cluster, fn, go):
    job = cluster.submit(fn, max, [go])
    print(end=".")
    go.touch()
    sleep_until(is_any_put_by)
    return job


@pytest.mark.parametrize("fn", [print_when_told, log_when_told])
def test_so_does_a_row_that_ctrl_c_cuts_off_in_the_scripts_thread(cluster, tmp_path, fn):
    class Interrupted(io.StringIO):
        def write(self, text):
            if "worker" in text:
                raise KeyboardInterrupt

    with contextlib.redirect_stdout(Interrupted()) as stream, logging_to(stream):
        job = submit_behind_a_line(cluster, fn, tmp_path / "go")
        with contextlib.suppress(KeyboardInterrupt):
            print("end")
        with pytest.raises(treefold.JobError, match="KeyboardInterrupt"):
            job.result()


@pytest.mark.parametrize("fn", [print_when_told, log_when_told])
def test_closing_a_file_ends_its_last_line(cluster, tmp_path, fn):
    with open(tmp_path / "rows", "w") as file, contextlib.redirect_stdout(file), logging_to(file):
        job = submit_behind_a_line(cluster, fn, tmp_path / "go")
    job.result()
    assert (tmp_path / "rows").read_text() == ".worker\n"


def test_so_does_a_wait_with_a_timeout(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("treefold._report.whole_lines.LONGEST_LINE_S", 1000)
    with contextlib.redirect_stdout(io.StringIO()) as rows:
        submit_behind_a_line(cluster, print_when_told, tmp_path / "go").result(timeout=50)
    assert rows.getvalue() == ".worker\n"


def test_a_poll_by_wait_sees_the_job_end_behind_an_open_line(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("treefold._report.whole_lines.LONGEST_LINE_S", 0.01)
    with contextlib.redirect_stdout(io.StringIO()) as rows:
        job = submit_behind_a_line(cluster, print_when_told, tmp_path / "go")
        wait([job], timeout=0)
        sleep_until(lambda: rows.getvalue() == ".worker\n")
        job.result()


def test_queued_jobs_start_behind_an_open_line(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("treefold._report.whole_lines.LONGEST_LINE_S", 0.01)
    monkeypatch.setattr("treefold._driver.session.most_at_once", lambda *_: 1)
    with contextlib.redirect_stdout(io.StringIO()):
        jobs = [
            cluster.submit(print_when_told, max, [tmp_path / "go"]),
            cluster.submit(os.mkdir, max, [tmp_path / "b"]),
        ]
        print(end=".")
        (tmp_path / "go").touch()
        sleep_until((tmp_path / "b").exists)
        assert [job.result() for job in jobs] == [None, None]


@pytest.mark.parametrize("write", [staticmethod(lambda row: row), classmethod(lambda _, row: row), lambda _, row: row])
def test_a_streams_write_works_as_before_after_a_job(cluster, write):
    with contextlib.redirect_stdout(type("Stream", (), {"write": write})()) as stream:
        cluster.map_reduce(abs, max, [0])
    assert (stream.write("a"), stream.write(row="b")) == ("a", "b") and stream.write.__name__


class Tee:
    def __init__(self, *files):
        self.files = files

    def write(self, text):
        for file in self.files:
            file.write(text)


@pytest.mark.parametrize("way", ["tee", "bound before", "unbuffered"])
def test_the_scripts_rows_and_the_items_stay_whole(cluster, tmp_path, way):
    with open(tmp_path / "rows", "w", buffering=1 if way == "unbuffered" else -1) as file:
        write = file.write
        with contextlib.redirect_stdout(Tee(file) if way == "tee" else file):
            for shot in cluster.imap(lambda shot: time.sleep(0.001) or print_a_row(shot), range(3000)):
                for trace in range(40):
                    write(f"{shot},{trace}\n") if way == "bound before" else print(shot, trace, sep=",")
    expected = [f"{shot}{rest}" for shot in range(3000) for rest in ("", *(f",{trace}" for trace in range(40)))]
    assert sorted((tmp_path / "rows").read_text().splitlines()) == sorted(expected)


def test_rows_go_where_they_went_when_the_call_began(cluster, tmp_path):
    def print_when_told(shot):
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return print_a_row(shot)

    with contextlib.redirect_stdout(io.StringIO()) as rows:
        job = cluster.submit(print_when_told, max, [7])
        with contextlib.redirect_stdout(io.StringIO()):
            (tmp_path / "go").touch()
            job.result()
    assert rows.getvalue() == "7\n"


def test_fn_may_hold_the_write_of_a_stream(tmp_path):
    script = """
        import sys, treefold
        with treefold.Cluster.local(1, 1) as cluster:
            for row in ("a\\n", "b\\n"):
                cluster.map_reduce(lambda row, log=sys.stdout.write: log(row), max, [row])
    """
    assert subprocess.check_output([sys.executable, "-c", textwrap.dedent(script)], cwd=tmp_path) == b"a\nb\n"


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_fork_goes_ahead_under_a_lock_that_the_stream_needs(cluster):
    class Locked(io.StringIO):
        def write(self, text):
            is_writing.set()
            assert lock.acquire(timeout=60)

    lock, is_writing = threading.Lock(), threading.Event()
    with contextlib.redirect_stdout(Locked()):
        with lock:
            job = cluster.submit(print_a_row, max, [7])
            assert is_writing.wait(100)
            os.waitpid(os.fork() or os._exit(0), 0)
        assert job.result() == 7


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_fork_inherits_no_lock_of_a_stream(cluster):
    class Locked(io.StringIO):
        def write(self, text):
            with lock:
                is_writing.set()
                time.sleep(1)

    lock, is_writing = threading.Lock(), threading.Event()
    with contextlib.redirect_stdout(Locked()):
        job = cluster.submit(print_a_row, max, [0])
        assert is_writing.wait(100)
        if not (child := os.fork()):
            os._exit(lock.locked())
        job.result()
    assert os.waitpid(child, 0)[1] == 0


def test_unread_output_keeps_no_core_from_another_caller(tmp_path):
    script = """
        import os, secrets, sys, threading, treefold

        key = secrets.token_hex(32)
        secrets.token_hex = lambda size, make=secrets.token_hex: key if size == 32 else make(size)

        class Unread:
            def write(self, text):
                has_begun.set()
                threading.Event().wait()

        def flood(_):
            while True:
                print("." * 50_000)

        sys.stdout, has_begun = Unread(), threading.Event()
        with treefold.Cluster.local(1, 1, "1GB") as first:
            job = first.submit(flood, max, [0])
            has_begun.wait()
            address = first.status()[0]["address"]
            with treefold.Cluster(address, key=key) as second:
                print(second.map_reduce(abs, max, range(8), timeout=100), file=sys.__stdout__, flush=True)
            os._exit(0)
    """
    done = subprocess.run([sys.executable, "-c", textwrap.dedent(script)], cwd=tmp_path, capture_output=True)
    assert done.stdout == b"7\n", done.stderr


class Kept:
    text = ""

    def write(self, text):
        self.text += text

    def getvalue(self):
        return self.text


@pytest.mark.parametrize("kind", [Kept, io.StringIO])
def test_a_copy_of_a_stream_has_a_write_of_its_own(cluster, kind):
    with contextlib.redirect_stdout(kind()) as rows:
        cluster.map_reduce(abs, max, [0])
    (other := copy.copy(rows)).write("row")
    assert (rows.getvalue(), other.getvalue()) == ("", "row")


@pytest.mark.parametrize("how", ["printed", "kept open"])
def test_an_attempt_that_is_retried_leaves_no_half_row(tmp_path, how):
    kept = functools.cache(lambda: open(tmp_path / "rows", "a") if how == "kept open" else None)  # noqa: SIM115

    def fn(shot):
        print(shot, end=",", file=kept())
        with contextlib.suppress(FileExistsError):
            (tmp_path / "failed").mkdir()
            raise OSError("a hiccup")
        print("done", file=kept())
        return shot

    with treefold.Cluster.local(1, 1) as cluster, contextlib.redirect_stdout(io.StringIO()) as printed:
        cluster.map_reduce(fn, max, [0], scratch=[kept])
    assert (printed.getvalue() if how == "printed" else (tmp_path / "rows").read_text()) == "0,done\n"


def test_but_an_error_that_fn_catches_does(cluster, tmp_path):
    def fn(_):
        for part in "ab":
            with contextlib.suppress(OSError), open(tmp_path / "rows", "a") as file:
                file.write(f"{part}\n{part}")
                raise OSError
        return (tmp_path / "rows").stat().st_size

    assert cluster.map_reduce(fn, max, [0]) == 6
    assert (tmp_path / "rows").read_text() == "a\nab\nb"


def test_a_librarys_idle_pool_is_not_waited_for(cluster):
    joblib = pytest.importorskip("joblib")

    def in_a_pool(shot):
        return sum(joblib.Parallel(n_jobs=2)(joblib.delayed(abs)(-each) for each in range(shot)))

    assert cluster.map_reduce(in_a_pool, operator.add, [4, 5]) == 16


@pytest.mark.parametrize("method", ["submit", "map"])
@pytest.mark.parametrize("library", ["concurrent.futures", "joblib.externals.loky"])
def test_but_the_work_that_fn_gives_to_any_pool_is(tmp_path, library, method):
    pools = pytest.importorskip(library)

    def save_later(command):
        pool = pools.ProcessPoolExecutor(1)
        pool.submit(os.system, command) if method == "submit" else pool.map(os.system, [command])

    with treefold.Cluster.local(1, 1) as cluster:
        cluster.map_reduce(save_later, max, [f"sleep 1; echo whole >{tmp_path}/image"])
        assert (tmp_path / "image").read_text() == "whole\n"


@pytest.mark.parametrize("method", ["imap", "imap_unordered", "map_async"])
@pytest.mark.parametrize("kind", [multiprocessing.pool.Pool, multiprocessing.pool.ThreadPool])
def test_also_to_one_of_multiprocessing(cluster, tmp_path, kind, method):
    def save_later(command):
        getattr(kind(1), method)(os.system, [command])

    cluster.map_reduce(save_later, max, [f"sleep 1; echo whole >{tmp_path}/image"])
    assert (tmp_path / "image").read_text() == "whole\n"


def test_unless_fn_has_ended_that(cluster):
    def search(start):
        with multiprocessing.pool.ThreadPool(1) as pool:
            return next(pool.imap(abs, range(start, 1 << 60)))

    assert cluster.map_reduce(search, max, [3]) == 3


def read_the_first(pool, save):
    next(pool.imap(save, range(2)))


def read_it_in_time(pool, save):
    pool.imap(save, range(2)).next(timeout=100)


def give_up(pool, save):
    pool.map_async(save, range(2)).wait(0)


@pytest.mark.parametrize("use", [read_the_first, read_it_in_time, give_up])
def test_however_little_of_it_fn_has_waited_for(cluster, tmp_path, use):
    def save(part):
        time.sleep(part / 2)
        (tmp_path / f"image{part}").touch()

    cluster.map_reduce(lambda _: use(multiprocessing.pool.ThreadPool(1), save), max, [0])
    assert (tmp_path / "image1").exists()


def test_and_a_call_that_never_ends_is_refused():
    def with_a_limit(shot):
        vars(sys.modules["treefold._guards.checks.background_work"])["LONGEST_WAIT_S"] = 0.1
        multiprocessing.pool.ThreadPool(1).apply_async(threading.Event().wait).wait(0.01)
        return shot

    with treefold.Cluster.local(1, 1) as cluster, pytest.raises(treefold.JobError, match="or end its pool"):
        cluster.map_reduce(with_a_limit, max, [3])


def test_also_through_an_event_loop(cluster, tmp_path):
    async def save_later(path):
        asyncio.get_running_loop().run_in_executor(ThreadPoolExecutor(1), lambda: time.sleep(1) or path.touch())

    cluster.map_reduce(lambda each: asyncio.run(save_later(each)), max, [tmp_path / "image"])
    assert (tmp_path / "image").exists()
