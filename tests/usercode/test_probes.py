"""A finished item that is mapped again, to tell bad items from an outage, harms no file and misleads no verdict."""

import operator
import os
import subprocess
import time

import pytest

import treefold
from treefold._engine.core.timings import MOST_SKIPPED_S

pytestmark = pytest.mark.filterwarnings("ignore:on_error")
ON_ERROR = {"on_error": lambda *_: 0}


@pytest.fixture
def tries(tmp_path):
    """Counts a further one at that name, and gives their number."""
    (folder := tmp_path / "tries").mkdir()

    def count(name):
        number = 1 + sum(each.startswith(f"{name} ") for each in os.listdir(folder))
        os.symlink("tried", folder / f"{name} {number}")
        return number

    return count


@pytest.mark.parametrize("options", [{}, ON_ERROR], ids=["plain", "on_error"])
def test_an_item_whose_probe_failed_writes_its_file_again(one_worker, tmp_path, tries, options):
    """The outage lasts until it has struck a finished item, and no further probe mends that by chance."""

    def migrate(shot):
        with open(tmp_path / f"{shot}.out", "w") as out:
            if shot == 0 and tries(shot) > 1 and not (tmp_path / "99.out").exists():
                (tmp_path / "over").touch()
                raise ConnectionError("no licence")
            if shot and not (tmp_path / "over").exists():
                raise ConnectionError("no licence")
            out.write("image")
        return 1

    assert one_worker.map_reduce(migrate, operator.add, range(100), timeout=100, **options) == 100
    assert [path.name for path in tmp_path.glob("*.out") if path.read_text() != "image"] == []


def test_a_file_that_cannot_be_written_again_fails_the_job(one_worker, tmp_path, tries, monkeypatch):
    def migrate(shot):
        with open(tmp_path / f"{shot}.out", "w"):
            if shot == 0 and tries(shot) > 1:
                (tmp_path / "over").touch()
                raise ConnectionError("no second licence")
            if shot and not (tmp_path / "over").exists():
                raise ConnectionError("no licence")
        return 1

    monkeypatch.setattr("treefold._engine.core.job.probes.OUTAGE_S", 0.5)
    with pytest.raises(treefold.JobError, match=r"item 0 .* may be incomplete.*no second licence"):
        one_worker.map_reduce(migrate, operator.add, range(100), timeout=100)


@pytest.mark.parametrize("bad", [range(5, 6), range(3, 60)], ids=str)
def test_no_item_is_mapped_again_once_the_loop_has_its_value(one_worker, tmp_path, tries, bad):
    def convert(item):
        if item in bad:
            time.sleep(0.5 * (item == bad[0]))  # The loop has time to take all that it can.
            raise ValueError("corrupt record")
        (tmp_path / str(item)).write_text(str(tries(item)))
        return tmp_path / str(item)

    paths = one_worker.imap(convert, range(bad.stop), timeout=100, **ON_ERROR)
    read = {path: path.read_text() for path in paths if path}
    assert read == {path: path.read_text() for path in read} and len(read) == bad.start


def test_the_last_sound_items_are_saved_only_after_their_probe(one_worker, tmp_path):
    def simulate(item):
        if item == 16:
            time.sleep(1)  # The caller has time to save all that it can.
            raise ValueError("did not converge")
        if (tmp_path / "all saved").exists():
            (tmp_path / "rewritten").touch()
        (tmp_path / f"{item}.out").write_text(str(time.time()))
        return 1

    def note(progress):
        if progress.items_saved >= 16:
            (tmp_path / "all saved").touch()

    options = {"checkpoint": tmp_path / "saves", "progress": note, "ignore_files": [tmp_path / "all saved"]}
    assert one_worker.map_reduce(simulate, operator.add, range(17), timeout=100, **options, **ON_ERROR) == 16
    assert not (tmp_path / "rewritten").exists()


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


def test_a_probe_that_appends_has_not_skipped_its_work(one_worker, tmp_path):
    def migrate(shot):
        if shot >= 23:
            raise ValueError("corrupt record")
        with open(tmp_path / f"{shot}.log", "a") as log:
            log.write("done\n")
        return 1

    assert one_worker.map_reduce(migrate, operator.add, range(40), timeout=MOST_SKIPPED_S, **ON_ERROR) == 23


@pytest.mark.parametrize("runs_a_program", [False, True])
def test_the_loop_may_remove_the_input_of_an_item_whose_probe_fails(one_worker, tmp_path, runs_a_program):
    """The outage begins once the loop has the first value, and lasts until it has struck that item."""

    def convert(item):
        while item and (tmp_path / "0.in").exists():
            time.sleep(0.01)
        if runs_a_program:
            subprocess.check_call(["true"])
        if not ((tmp_path / "0.in").exists() or (tmp_path / "over").exists()):
            if item == 0:
                (tmp_path / "over").touch()
            raise ConnectionError("no licence")
        if item == 0 and not (tmp_path / "0.in").exists() and len([*tmp_path.glob("*.out")]) < 10:
            raise ConnectionError("no licence for a further probe")
        with open(tmp_path / ("scratch" if runs_a_program else f"{item}.out"), "w") as out:
            out.write("rows" if item else (tmp_path / "0.in").read_text())
        return item

    (tmp_path / "0.in").write_text("rows")
    values = []
    for value in one_worker.imap(convert, range(10), timeout=150):
        values.append(value)
        (tmp_path / "0.in").unlink(missing_ok=True)
    assert values == [*range(10)]
    assert all(path.read_text() == "rows" for path in tmp_path.glob("*.out"))
