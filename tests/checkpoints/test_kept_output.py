"""Output that went where it cannot be compared is played again, so a resumed run lacks no row."""

import contextlib
import io
import logging
import operator
import os
import queue
import shutil
import subprocess
import sys
import tempfile
import warnings
from logging.handlers import QueueHandler, QueueListener, RotatingFileHandler
from pathlib import Path

import pytest

from tests.checkpoints.test_saving import Driver
from tests.checkpoints.test_what_resumed_items_left import call, restart  # noqa: F401
from treefold._report.transcript import Line
from treefold._stores.checkpoint.kept_output import KeptOutput

# ruff: noqa: F811

ROWS = ["0", "1", "2", "3"]


def rows_in(name):
    return sorted(Path(name).read_text().split())


def log(shot):
    logging.getLogger("picks").warning("%d", shot)
    return 0


@contextlib.contextmanager
def handled_by(handler, name="picks"):
    logging.getLogger(name).addHandler(handler)
    with contextlib.closing(handler):
        try:
            yield
        finally:
            logging.getLogger(name).removeHandler(handler)


@contextlib.contextmanager
def a_tee_object():
    class Tee:
        def write(self, text):
            rows.write(text)

        def __getattr__(self, name):
            return getattr(console, name)

    with open("rows", "w") as rows, open(os.devnull, "w") as console, contextlib.redirect_stdout(Tee()):
        yield lambda shot: print(shot) or 0


@contextlib.contextmanager
def a_queue():
    (listener := QueueListener(queue.Queue(), file := logging.FileHandler("rows", "w"))).start()
    with contextlib.closing(file), handled_by(QueueHandler(listener.queue)), handled_by(logging.FileHandler("plain")):
        yield log
        listener.stop()
    assert rows_in("plain") == ROWS


@contextlib.contextmanager
def an_emit_of_ones_own():
    class Table(logging.StreamHandler):
        def emit(self, record):
            print(record.getMessage(), file=rows)

    with (
        open("rows", "w") as rows,
        open(os.devnull, "w") as console,
        contextlib.redirect_stderr(console),
        handled_by(Table()),
    ):
        yield log


@contextlib.contextmanager
def a_file_without_a_name():
    with tempfile.TemporaryFile("w+") as file, contextlib.redirect_stdout(file):
        yield lambda shot: print(shot) or 0
        file.seek(0)
        Path("rows").write_text(file.read())


@contextlib.contextmanager
def recorded_warnings():
    with warnings.catch_warnings(record=True, action="always", category=UserWarning) as seen:
        yield lambda shot: warnings.warn(str(shot), stacklevel=1) or 0
    Path("rows").write_text(" ".join(str(each.message) for each in seen if each.category is UserWarning))


@contextlib.contextmanager
def a_function_of_logurus():
    logger, lines = pytest.importorskip("loguru").logger, []
    sink = logger.add(lines.append, format="{message}")
    try:
        yield lambda shot: __import__("loguru").logger.info(str(shot)) or 0
    finally:
        logger.remove(sink)
    Path("rows").write_text("".join(lines))


@contextlib.contextmanager
def a_rotating_log():
    with handled_by(RotatingFileHandler("rows", "w", backupCount=2)):
        yield log


@contextlib.contextmanager
def logurus_rotating_log():
    logger = pytest.importorskip("loguru").logger
    sink = logger.add("rows", mode="w", rotation="1 GB", format="{message}")
    try:
        yield lambda shot: __import__("loguru").logger.info(str(shot)) or 0
    finally:
        logger.remove(sink)


WAYS = [a_tee_object, a_queue, an_emit_of_ones_own, a_file_without_a_name, recorded_warnings, a_function_of_logurus]


@pytest.mark.parametrize("same_inputs", [False, True])
@pytest.mark.parametrize("way", [*WAYS, a_rotating_log, logurus_rotating_log])
def test_every_run_has_each_row_once(call, caplog, way, same_inputs):
    for resumes in (False, True, True):
        with way() as fn:
            assert call(fn, same_inputs=same_inputs)[1] == resumes
        assert rows_in("rows") == ROWS and ("played again" in caplog.text) == resumes
        restart()


TWO_AT_ONCE = """
import operator, os, sys, treefold
with treefold.Cluster(os.environ["TREEFOLD_CLUSTER"]) as cluster:
    show = lambda shot: print(shot) or 0
    jobs = [cluster.submit(show, operator.add, range(at, at + 2), checkpoint="saved") for at in (0, 2)]
    [job.result() for job in jobs]
sys.exit(sum(job.report.items_resumed for job in jobs) != int(sys.argv[1]))
"""


def test_so_has_a_pipe_although_two_calls_printed_at_once(run_script, tmp_path):
    (tmp_path / "job.py").write_text(TWO_AT_ONCE)
    assert [sorted(run_script(resumed)[0].split()) for resumed in (0, 4, 4)] == [ROWS] * 3


def test_a_longer_job_keeps_the_output_too_and_damage_costs_only_time(cluster, tmp_path):
    def run(count):
        restart()
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            cluster.map_reduce(lambda shot: print(shot) or 0, operator.add, range(count), checkpoint=tmp_path)
        assert sorted(map(int, printed.getvalue().split())) == [*range(count)]
        return cluster.last_report.items_resumed

    run(4)
    (shorter,) = tmp_path.glob("job-*")
    assert run(8) == 4
    shutil.rmtree(shorter)
    assert run(8) == 8
    for file in tmp_path.glob("*/*.output"):
        file.write_text("damaged")
    assert run(8) == 0


def test_it_is_saved_again_if_the_folder_is_removed(tmp_path):
    driver = Driver(folder := tmp_path / "saved")
    driver.work._output.transcript.lines.append(Line("node", 1, b"row", 1))
    driver.finish((0, 8))
    shutil.rmtree(folder)
    assert driver.finish((8, 16)).work.saved == [(0, 16)] and len([*folder.glob("*/*.output")]) == 1


def test_the_notes_of_restarts_are_no_growth_of_a_log(call):
    for resumes in (False, True, True):
        with handled_by(logging.FileHandler("round.log"), ""):
            assert [call(abs)[1], call(log)[1]] == [resumes] * 2
        os.truncate("round.log", os.path.getsize("round.log") + 9)  # As a power cut leaves a note.
        restart()


@pytest.mark.parametrize("mode", "wa")
def test_the_file_of_stderr_has_each_row_once(nodes, tmp_path, mode):
    (tmp_path / "job.py").write_text(TWO_AT_ONCE.replace("print(shot)", "print(shot, file=sys.stderr)"))
    for resumed in "04":
        with open(tmp_path / "errors", mode) as errors:
            subprocess.check_call(
                [sys.executable, "job.py", resumed], cwd=tmp_path, env=os.environ | nodes, stderr=errors
            )
        assert sorted(filter(str.isdigit, (tmp_path / "errors").read_text().splitlines())) == ROWS


@pytest.mark.parametrize("way", [a_tee_object, a_function_of_logurus])
def test_no_row_is_played_for_an_item_that_the_job_no_longer_has(call, cluster, way):
    def run(count):
        restart()
        with way() as fn:
            cluster.map_reduce(fn, operator.add, range(count), checkpoint="saved")
        assert rows_in("rows") == [*map(str, range(count))]
        return cluster.last_report.items_resumed

    run(4)  # So that the longer job saves these apart.
    (first,) = Path("saved").glob("job-*")
    run(6)
    shutil.rmtree(first)
    assert [run(4), run(4)] == [4, 4]


def test_nor_for_one_that_is_mapped_again_and_no_later_save_has_it(tmp_path, monkeypatch):
    def heard():
        (output := KeptOutput()).play = lambda line, _: played.append(line.data)
        return output

    monkeypatch.setattr("treefold._stores.checkpoint.work.KeptOutput", heard)
    played, driver = [], Driver(tmp_path)
    rows = {b"import": None, b"saved": (0, 8), b"failed": (8, 16)}
    driver.work._output.transcript.lines.extend(Line("node", 1, row, 1, span) for row, span in rows.items())
    driver.finish((0, 8)).work.close()
    Driver(tmp_path).finish((8, 16)).work.close()
    Driver(tmp_path).work.close()
    assert played == [b"import", b"saved"] * 2
