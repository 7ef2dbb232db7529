"""A restart runs a job's set-ups again. They may renew their own files, but not wipe what resumed items have left."""

import operator
import os
from pathlib import Path

import pytest

import treefold
from tests.checkpoints.test_what_resumed_items_left import restart


@pytest.fixture(scope="module")
def one_worker():
    with treefold.Cluster.local(nodes=1, workers=1) as cluster:
        yield cluster


def add_a_row(shot):
    with open("rows", "a") as file:
        print(shot, file=file)


def put(shot, data=b"1"):
    with open(os.open("volume", os.O_WRONLY), "wb") as file:
        os.pwrite(file.fileno(), data, shot)


JOBS = {
    "a header": (lambda: Path("rows").write_text("shot\n"), add_a_row),
    "a removal": (lambda: Path("rows").unlink(missing_ok=True), add_a_row),
    "a volume": (lambda: put(0, bytes(8)), put),
    "its own file": (lambda: Path("deck").write_text("deck"), add_a_row),
}


@pytest.mark.parametrize("name", JOBS)
def test_a_set_up_after_a_restart(one_worker, tmp_path, monkeypatch, name):
    def call(count):
        options = {"setup": set_up, "checkpoint": "saved"}
        try:
            one_worker.map_reduce(lambda shot: write(shot) or shot, operator.add, range(count), **options)
        finally:
            restart()
        return one_worker.last_report.items_resumed

    set_up, write = JOBS[name]
    monkeypatch.chdir(tmp_path)
    Path("volume").write_bytes(bytes(8))
    call(4)
    if name == "its own file":
        assert call(8) == 4 and sorted(Path("rows").read_text().split()) == [*"01234567"]
    else:
        with pytest.raises(treefold.ImpureFunction, match=f"resumed items had left in {tmp_path}.*ignore_files="):
            call(8)
