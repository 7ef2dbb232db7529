"""A record that an item appends stays whole, or the job raises."""

import argparse
import contextlib
import functools
import importlib
import os
import subprocess

import numpy as np
import pytest

import treefold
from tests.answers.test_imap import wait_until


def fail_once(folder, kind=OSError):
    with contextlib.suppress(FileExistsError):
        (folder / "failed").mkdir()
        raise kind("a hiccup")


@pytest.mark.parametrize("mode", ["a", "ab"])
@pytest.mark.parametrize("how", ["closed by the error", "flushed"])
def test_an_attempt_that_has_left_half_a_record_is_the_last(cluster, tmp_path, mode, how):
    def append(shot):
        file = open(tmp_path / "records", mode)  # noqa: SIM115
        with file if how == "closed by the error" else contextlib.nullcontext():
            file.write(head)
            if how == "flushed":
                file.flush()
            fail_once(tmp_path)
            file.write(rest)
        return shot

    head, rest = (b"head", b"rest\n") if "b" in mode else ("head", "rest\n")
    with pytest.raises(treefold.JobError, match=r"a hiccup, and may have left half a record in .*records"):
        cluster.map_reduce(append, max, [7])
    assert (tmp_path / "records").read_text() == "head"
    (tmp_path / "failed").rmdir()
    assert cluster.map_reduce(append, max, [7], ignore_files=[tmp_path / "records"]) == 7


def test_but_not_one_whose_records_are_whole_or_not_begun(cluster, tmp_path):
    def append(shot):
        with open(tmp_path / "done", "ab") as done:
            done.write(b"record")
        with open(tmp_path / "log", "a") as log, open(tmp_path / "records", "ab") as records:
            print("began", file=log)
            fail_once(tmp_path)
            records.write(b"record")
        return shot

    assert cluster.map_reduce(append, max, [7]) == 7
    assert (tmp_path / "records").read_bytes() == b"record"


def test_nor_one_whose_program_fails_after_a_line_in_its_binary_log(cluster, tmp_path):
    def solve(shot):
        with open(tmp_path / "log", "ab") as log:
            log.write(b"solving\n")
            log.flush()
            subprocess.run(f"! mkdir {tmp_path}/failed 2>/dev/null", shell=True, stdout=log, check=True)
        return shot

    assert cluster.map_reduce(solve, max, [7]) == 7
    assert (tmp_path / "log").read_text() == "solving\n" * 2


def test_on_error_hides_no_half_either(cluster, tmp_path):
    def append(shot):
        with open(tmp_path / f"records{shot}", "ab") as file:
            file.write(b"head")
            if shot == 7:
                fail_once(tmp_path, RuntimeError)
            file.write(b"rest")
        return shot

    with pytest.raises(treefold.JobError, match=r"a hiccup, and may have left half a record in .*records7"):
        cluster.map_reduce(append, max, [6, 7], on_error=lambda shot, error: 0)


def in_step(folder, between):
    def append(shot):
        with open(folder / "traces", "ab") as file:
            np.array([shot]).tofile(file)
            between(file)
            (folder / f"began{shot}").touch()
            wait_until((folder / f"began{1 - shot}").exists)
            np.array([shot]).tofile(file)
        return shot

    return append


def test_another_workers_array_may_not_come_between_an_items(cluster, tmp_path):
    with pytest.raises(treefold.ImpureFunction, match="traces between an item's array"):
        cluster.map_reduce(in_step(tmp_path, id), max, range(2))


def test_unless_the_item_flushes_each(cluster, tmp_path):
    cluster.map_reduce(in_step(tmp_path, lambda file: file.flush()), max, range(2))
    assert sorted(np.fromfile(tmp_path / "traces", int)) == [0, 0, 1, 1]


def test_its_own_program_may(cluster, tmp_path):
    def append(shot):
        with open(tmp_path / f"traces{shot}", "ab") as file:
            np.frombuffer(b"a", "B").tofile(file)
            subprocess.run(["printf", "b"], stdout=file, check=True)
            np.frombuffer(b"c", "B").tofile(file)
        return shot

    cluster.map_reduce(append, max, range(2))
    assert (tmp_path / "traces1").read_text() == "abc"


def beside_a_rival(path, mode, buffering=-1):
    """Another writer appends a line after each write that reaches the file."""
    file = open(path, mode, buffering)  # noqa: SIM115
    descriptor = file.fileno()

    def write(data):
        written = os.write(descriptor, data)
        os.write(descriptor, b"rival\n")
        return written

    getattr(file, "buffer", file).raw.write = write
    return file


def test_the_flush_after_a_task_cuts_no_row(one_worker, tmp_path):
    """Of many files, since the order in which a worker finds their layers depends on their addresses."""
    table, rows = functools.cache(lambda number: beside_a_rival(tmp_path / str(number), "a")), range(1000)

    def append(shot):
        for number in range(24):
            for row in rows:
                print(shot, "row", row, file=table(number))
        return shot

    one_worker.map_reduce(append, max, range(2), scratch=[table])
    for number in range(24):
        lines = {*(tmp_path / str(number)).read_text().splitlines()}
        assert lines == {"rival"} | {f"{shot} row {row}" for shot in range(2) for row in rows}


@pytest.mark.parametrize(("mode", "buffering"), [("a", -1), ("ab", -1), ("a", 1), ("ab", 1 << 16)])
@pytest.mark.parametrize("what", ["an import", "a repeat of your cached call"])
def test_nor_does_a_guard_in_the_middle_of_a_record(one_worker, tmp_path, write_module, mode, buffering, what):
    def append(shot):
        with beside_a_rival(tmp_path / "records", mode, buffering) as file:
            file.write(head)
            importlib.import_module("late") if what == "an import" else settings()
            file.write(rest)
        return shot

    write_module("late.py")
    (settings := functools.cache(lambda: argparse.Namespace(gain=2)))()
    head, rest = (b"head ", b"rest\n") if "b" in mode else ("head ", "rest\n")
    one_worker.map_reduce(append, max, [7])
    assert (tmp_path / "records").read_text() == "head rest\nrival\n"
