"""A resumed call's files may have grown, lie in $TMPDIR, or have been written by the caller for its items."""

import contextlib
import logging
import operator
import os
import socket
import socketserver
import subprocess
import tempfile
import threading
from pathlib import Path

import numpy as np
import pytest

import treefold
from treefold._checkpoint.later_rows import LaterRows
from treefold._checkpoint.script import script


def restart():
    """As if the script had been killed, and begun again."""
    script.later_rows.watch({}, set())
    script.forget()


@pytest.fixture
def call(cluster, tmp_path, monkeypatch):
    """It gives the value, and whether the call has resumed."""

    def call(fn, **options):
        value = cluster.map_reduce(fn, operator.add, range(4), checkpoint="saved", **options)
        return value, cluster.last_report.items_resumed == 4

    monkeypatch.chdir(tmp_path)
    yield call
    restart()


def round_(step):
    def append(shot):
        with open("rows", "a") as rows:
            print(step, shot, file=rows)
        return 0

    return append


def rows(_=None):
    return len(Path("rows").read_text().splitlines())


def test_later_rounds_rows_may_stay_but_not_be_read(call):
    assert [(call(round_(step))[1], rows()) for step in range(2)] == [(False, 4), (False, 8)]
    restart()
    assert call(round_(0))[1]
    with open("rows", "a"), pytest.raises(treefold.InputChanged, match=r"rows is read.*ignore_files="):
        rows()
    assert call(round_(1))[1] and rows() == 8

    restart()
    assert call(round_(0))[1]
    subprocess.run(["wc", "-l", "rows"], check=True)
    with pytest.raises(treefold.InputChanged, match="rows is read"):
        call(round_(1))

    restart()
    assert call(round_(0))[1]
    with pytest.raises(treefold.InputChanged, match="rows is read"):
        call(rows)

    restart()
    assert call(round_(0), ignore_files=["rows"])[1] and rows() == 8

    restart()
    assert call(round_(0))[1] and not call(round_(2))[1] and rows() == 12


def test_a_failed_call_whose_error_is_kept_does_not_end_the_watch(call):
    for step in range(2):
        call(round_(step))
    restart()
    with pytest.raises(ZeroDivisionError) as _kept:
        call(lambda shot: 1 / 0)
    assert call(round_(0))[1]
    subprocess.run(["wc", "-l", "rows"], check=True)
    with pytest.raises(treefold.InputChanged, match="rows is read"):
        call(round_(1))


def test_a_saved_call_that_read_an_earlier_rounds_rows_resumes(call):
    for resumes in (False, True):
        assert [call(fn) for fn in (round_(0), rows, round_(1))] == [(0, resumes), (16, resumes), (0, resumes)]
        restart()


def temporary(_):
    Path(path := tempfile.mkdtemp(), "image").write_text("shot")
    return path


@pytest.mark.parametrize("form", [Path, os.fsencode, np.array])
def test_temporary_files_count_if_a_value_has_their_paths(call, form):
    def fn(shot):
        return [form(temporary(shot))]

    paths = [os.fsdecode(each.item() if form is np.array else each) for each in call(fn)[0]]
    restart()
    assert call(fn)[1]
    restart()
    os.remove(f"{paths[0]}/image")
    with pytest.raises(treefold.InputChanged, match=f"left in {paths[0]}/image"):
        call(fn)


def test_other_temporary_files_are_litter(call):
    def fn(shot):
        Path(f"note{shot}").write_text(temporary(shot))
        return 1

    call(fn)
    restart()
    os.remove(f"{Path('note0').read_text()}/image")
    assert call(fn) == (4, True)


@contextlib.contextmanager
def logging_to(mode):
    logging.getLogger("qc").addHandler(handler := logging.FileHandler("qc.log", mode))
    try:
        yield lambda shot: logging.getLogger("qc").warning("rms of %d", shot) or 0
    finally:
        logging.getLogger("qc").removeHandler(handler)
        handler.close()


@contextlib.contextmanager
def printing_to(mode):
    with open("qc.log", mode) as file, contextlib.redirect_stdout(file):
        yield lambda shot: print("rms of", shot) or 0


@pytest.mark.parametrize("writing_to", [logging_to, printing_to])
def test_a_file_with_saved_items_records_or_prints_must_still_have_them(call, writing_to):
    for mode, resumes in (("w", False), ("a", True)):
        with writing_to(mode) as fn:
            assert call(fn)[1] == resumes
        assert Path("qc.log").read_text().count("rms of") == 4
        restart()
    with writing_to("w") as fn:
        with pytest.raises(treefold.InputChanged, match=r'qc\.log has changed.*Open a log with "a"'):
            call(fn)
        assert call(fn, ignore_files=["qc.log"])[1]


def tear(path):
    """As a repeat on another node does: no tracer sees it."""
    with socket.socket(socket.AF_UNIX) as repeat:
        repeat.connect("repeat")
        repeat.sendall(path.encode())
        repeat.recv(1)


def torn_once_closed(path):
    Path(path).write_text("image")
    tear(path)


def torn_while_open(path):
    with open(path, "w") as file:
        print("image", file=file, flush=True)
        tear(path)


def torn_and_renamed(path):
    torn_once_closed(f"{path}.new")
    os.replace(f"{path}.new", path)


def shortened_by_itself(path):
    for command in (f"echo im >{path}", f"truncate -s 2 {path}", f"rm {path}; exec echo >{path}"):
        Path(path).write_text("image")
        subprocess.run(command, shell=True, check=True)
    Path(path).write_text("image")
    os.truncate(path, 2)


@pytest.mark.parametrize("write", [torn_once_closed, torn_while_open, torn_and_renamed, shortened_by_itself])
def test_an_output_that_a_repeat_has_torn_before_its_task_ends_is_not_taken_as_it_is(call, write):
    class Repeat(socketserver.BaseRequestHandler):
        def handle(self):
            Path(self.request.recv(99).decode()).write_text("im")

    def fn(shot):
        return write(f"out{shot}") or 0

    with socketserver.UnixStreamServer("repeat", Repeat) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            call(fn)
        finally:
            server.shutdown()
    restart()
    if write is shortened_by_itself:
        assert call(fn)[1]
    else:
        with pytest.raises(treefold.InputChanged, match=r"left in \S+/out0"):
            call(fn)


def test_a_grown_file_that_cannot_be_watched_is_refused(tmp_path):
    later_rows = LaterRows()
    with pytest.raises(treefold.InputChanged, match="inotify cannot watch"):
        later_rows.watch({str(tmp_path / "absent"): tmp_path / "saved"}, set())
    later_rows.watch({}, set())
