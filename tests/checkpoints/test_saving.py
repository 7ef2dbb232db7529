"""Saves and resumes with no cluster: deaths at each step, power cuts, damage, and seeded histories."""

import contextlib
import errno
import fcntl
import os
import random
import shutil
import stat
import sys
import warnings
from pathlib import Path

import pytest

import treefold
from treefold._engine.core import ranges
from treefold._engine.core.tree import children, first_span, floor_power_of_two, length
from treefold._stores.checkpoint import work as work_module
from treefold._stores.checkpoint.durable import Encoded, loaded_class
from treefold._stores.checkpoint.files import Content
from treefold._stores.checkpoint.folder import MOST_FINISHED, MOST_UNFINISHED, CheckpointFolder
from treefold._stores.checkpoint.script import script
from treefold._stores.checkpoint.work import FinishedWork
from treefold._system import file_stamps


def tree(span, name="job"):
    """It shows the grouping, and each item once."""
    return f"{name}{span[0]}" if length(span) == 1 else "({} {})".format(*(tree(half, name) for half in children(span)))


def merge(operands, span):
    return [
        operands[span].look()
        if span in operands
        else "({} {})".format(*(merge(operands, half)[0] for half in children(span)))
    ]


class Call:
    import_class = staticmethod(loaded_class)

    def __init__(self, name, count):
        self.name, self.count, self.bad = name, count, {}

    def facts(self):
        return {"name": self.name}

    def differences(self, facts):
        return [] if facts == self.facts() else ["its name"]

    def files(self, done):
        return [{"read": [], "named": []}]

    def obstacle(self, files, is_finished):
        return None

    def first_changed(self, facts, files, processor):
        return ""

    def digest_of_items(self, span, like=""):
        return str(span)

    def bad_items(self):
        return self.bad

    def adopt(self, facts, files, bad_items, entry):
        self.bad |= bad_items

    def untried(self, span):
        return {}

    def adopt_untried(self, values):
        assert not values

    def forget_values(self, span):
        self.bad.clear()

    def encode(self, value):
        return Encoded(value, loaded_class)


class Driver:
    def __init__(self, path, count=100, name="job", processor="x"):
        self.said, self.call, self.processor, folder = [], Call(name, count), processor, CheckpointFolder(path)
        self.work = FinishedWork(folder, folder.new_entry(), self.call, self.said.append)
        self.work.resume({processor})
        self.resumed = self.work.done

    def merge(self):
        self.work.merge_siblings(merge)
        self.work.add_up(merge)

    def finish(self, *spans):
        for span in spans:
            self.work.add(span, tree(span, self.call.name), self.processor)
            self.merge()
            self.work.save()
        return self

    def finish_the_rest(self):
        count = self.call.count
        self.merge()
        while gaps := ranges.subtract([(0, count)], self.work.done):
            self.finish(first_span(*gaps[0], count, count))
        assert self.work.result() == tree((0, count), self.call.name)
        self.die()

    def die(self):
        self.work._entry.release()


@pytest.fixture(autouse=True)
def a_script_of_its_own(monkeypatch):
    monkeypatch.delattr(sys, "last_value", raising=False)  # pytest sets it when a test fails.
    script.forget()


class Disk:
    """Before and after each step of a save it copies what a kill would leave, and what a power cut would."""

    def __init__(self, root, monkeypatch):
        self.root, self.images, self.reported, self._is_copying = root, [], [], False
        self._synced = {}
        """By path for a folder, the inodes of its names. By inode for a file, its bytes."""
        self._held = contextlib.ExitStack()  # An inode's number is not used again while it is open.
        for name in ("open", "fsync", "rename", "unlink", "mkdir", "rmdir"):
            monkeypatch.setattr(os, name, self._step(name, getattr(os, name)))

    def _step(self, name, real):
        def step(*arguments, **options):
            if self._is_copying:
                return real(*arguments, **options)
            result = real(*arguments, **options)
            self._is_copying = True
            if name == "fsync":
                self._note_synced(Path(os.readlink(f"/proc/self/fd/{arguments[0]}")))
            self._copy()
            self._is_copying = False
            return result

        return step

    def _note_synced(self, path):
        if path.is_dir():
            self._synced[path] = {each.name: each.stat().st_ino for each in path.iterdir()}
        else:
            self._synced[path.stat().st_ino] = self._held.enter_context(path.open("rb")).read()

    def _copy(self):
        killed = {each: each.read_bytes() for each in self.root.rglob("*") if each.is_file()}
        # A disk may write names in any order, and data only when it is told to.
        only_names = {each: self._synced.get(each.stat().st_ino, b"") for each in killed}
        only_synced = dict(self._files_in(self.root.parent))
        only_removals = {each: data for each, data in only_synced.items() if each.exists()}
        only_indexes = only_synced | {each: data for each, data in only_names.items() if each.suffix == ".index"}
        for files in (killed, only_names, only_synced, only_removals, only_indexes):
            if (image := (files, self.reported)) not in self.images:
                self.images.append(image)

    def _files_in(self, folder):
        for name, inode in self._synced.get(folder, {}).items():
            if folder / name in self._synced:
                yield from self._files_in(folder / name)
            elif not name.startswith("job-") and folder / name != self.root:
                yield folder / name, self._synced.get(inode, b"")


def test_a_kill_or_a_power_cut_at_any_step_loses_nothing_that_was_reported(tmp_path, monkeypatch):
    with monkeypatch.context() as patches:
        disk = Disk(tmp_path / "saved", patches)
        for spans in ([(0, 8), (16, 32), (8, 16)], [(32, 40), (40, 44)]):
            driver = Driver(disk.root, 44)
            for span in spans:
                disk.reported = driver.finish(span).work.saved
            driver.die()
    disk._held.close()
    assert disk.reported == [(0, 44)]
    assert len(disk.images) > 60
    for files, reported in disk.images:
        shutil.rmtree(disk.root, ignore_errors=True)
        for path, data in files.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(data)
        if reported:
            with warnings.catch_warnings(action="error"):
                read = treefold.read_checkpoint(disk.root)
            assert read.value == tree((0, len(read.items))) and len(read.items) >= reported[0][1]
        driver = Driver(disk.root, 44)
        assert ranges.subtract(reported, driver.resumed) == []
        assert not [text for text in driver.said if "not used" in text]
        driver.finish_the_rest()


DAMAGE = {
    "missing": None,
    "empty": lambda data: b"",
    "truncated": lambda data: data[:-1],
    "torn": lambda data: data[: len(data) // 2].ljust(len(data), b"\0"),
    "longer": lambda data: data + b"\n",
    "a bit in the head": lambda data: bytes([data[0] ^ 1]) + data[1:],
    "a bit in the checksum": lambda data: data[:30] + bytes([data[30] ^ 1]) + data[31:],
    "a bit in the body": lambda data: data[:-4] + bytes([data[-4] ^ 1]) + data[-3:],
}


@pytest.mark.parametrize("how", DAMAGE)
def test_a_damaged_file_is_never_used(tmp_path, how):
    sound, folder = tmp_path / "sound", tmp_path / "saved"
    Driver(sound).finish((0, 32), (64, 72), (32, 48), (48, 56), (56, 64)).die()
    (entry,) = CheckpointFolder(sound).entries()
    (newest_name, newest), _ = entry.indexes([])
    for name in sorted({*os.listdir(entry.path)} - {"lock", f"needed-by-{script.run}"}):
        shutil.rmtree(folder, ignore_errors=True)
        file = shutil.copytree(sound, folder) / entry.path.name / name
        file.write_bytes(DAMAGE[how](file.read_bytes())) if DAMAGE[how] else file.unlink()
        with warnings.catch_warnings(record=True, action="always") as caught:
            read = treefold.read_checkpoint(folder)
        assert read.value == tree((0, len(read.items)))
        is_noticed = how != "missing" or name != newest_name
        if name in (newest_name, newest.total.file):
            assert (len(read.items), len(caught)) == (56, is_noticed)
        driver = Driver(folder)
        if name in {newest_name, *newest.named_files()} and is_noticed:
            assert name in driver.said[0]
        assert ranges.size(driver.resumed) >= (0 if name in newest.files else 64)
        driver.finish_the_rest()


def test_one_value_is_not_taken_for_another(tmp_path):
    Driver(tmp_path).finish((0, 32), (64, 96)).die()
    first, second = tmp_path.glob("*/*.value")
    shutil.copy(first, second)
    Driver(tmp_path).finish_the_rest()


@pytest.mark.parametrize("seed", range(40))
def test_seeded_histories_of_kills_and_restarts(tmp_path, monkeypatch, seed):
    """Two jobs share a folder and a disk that is sometimes full. Sections end in any order, and the items grow."""
    dice, counts, reported = random.Random(seed), {"a": 70, "b": 200}, {"a": [], "b": []}
    real_rename = os.rename

    def rename(*arguments, **options):
        if (draw := dice.random() if is_failing else 1) < 0.1:
            raise OSError(errno.ENOSPC, "full") if draw < 0.06 else KeyboardInterrupt
        real_rename(*arguments, **options)

    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    monkeypatch.setattr(os, "rename", rename)
    for _ in range(12):
        name, is_failing = dice.choice("ab"), False
        if dice.random() < 0.2:
            counts[name] += dice.randrange(100)
            reported[name] = [span for span in reported[name] if length(span).bit_count() == 1]
        driver, is_failing = Driver(tmp_path, count := counts[name], name), True
        assert ranges.subtract(ranges.union(reported[name]), driver.resumed) == []
        unbegun, running = ranges.subtract([(0, count)], driver.resumed), []
        with contextlib.suppress(KeyboardInterrupt):
            while (unbegun or running) and dice.random() > 0.1:
                if unbegun and (not running or dice.random() < 0.5):
                    most = max(dice.randrange(40), floor_power_of_two(dice.randrange(1, 20)), 8)
                    running.append(first_span(*unbegun[0], count, most))
                    unbegun = ranges.subtract(unbegun, running[-1:])
                elif not driver.finish(running.pop(dice.randrange(len(running)))).work.failure:
                    reported[name] = list(driver.work._parts)
        driver.die()
    is_failing = False
    for name, count in counts.items():
        Driver(tmp_path, count, name).finish_the_rest()


def test_a_twin_resumes_from_a_running_job_and_leaves_it_alone(tmp_path, monkeypatch):
    monkeypatch.setattr("treefold._stores.checkpoint.folder.GIVEN_UP_S", -1)
    first = Driver(tmp_path).finish((0, 32))
    before = {path: path.read_bytes() for path in first.work._entry.path.iterdir()}
    twin = Driver(tmp_path)
    assert twin.resumed == [(0, 32)]
    twin.finish_the_rest()
    for number in range(2 * MOST_UNFINISHED):
        Driver(tmp_path, name=str(number)).finish((0, 8)).die()
    assert {path: path.read_bytes() for path in first.work._entry.path.iterdir()} == before
    assert len(CheckpointFolder(tmp_path).entries()) == MOST_UNFINISHED + 2
    first.finish_the_rest()


def test_a_file_system_without_locks(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSYS, "no locks")

    monkeypatch.setattr(fcntl, "flock", refuse)
    first = Driver(tmp_path).finish((0, 32))
    second = Driver(tmp_path)
    assert second.resumed == [(0, 32)]
    second.finish_the_rest()
    assert first.finish((32, 64)).work.saved == [(0, 64)]
    for number in range(3 * MOST_UNFINISHED):
        driver = Driver(tmp_path, 8, str(number)).finish((0, 8))
        driver.work.close()
        script.finished.add(driver.work.path)
    script.end()
    assert len(CheckpointFolder(tmp_path).entries()) < MOST_UNFINISHED


@pytest.mark.parametrize(
    ("mount", "is_local"),
    [
        ("lustre mgs:/fs rw,localflock", True),
        ("nfs home:/ rw,nolock,local_lock=all", True),
        ("fuse.sshfs home:/ rw", True),
        ("lustre mgs:/fs rw,flock", False),
        ("nfs4 home:/ rw,local_lock=none", False),
    ],
)
def test_a_lock_that_other_machines_do_not_see_proves_nothing_there(tmp_path, monkeypatch, mount, is_local):
    def on(machine):
        monkeypatch.setattr("treefold._stores.checkpoint.folder_entry.boot_id", lambda: machine * 36)
        return Driver(tmp_path)

    device = f"{os.major(tmp_path.stat().st_dev)}:{os.minor(tmp_path.stat().st_dev)}"
    monkeypatch.setattr(file_stamps, "_mounts", lambda: [(["1", "0", device], mount.split())])
    monkeypatch.setattr(fcntl, "flock", lambda *_: None)  # Where it is not local, that means that its holder has died.
    first = on("a").finish((0, 32))
    second = on("b").finish((32, 64))
    assert second.resumed == [(0, 32)]
    assert (second.work.path != first.work.path) == is_local
    second.die()
    assert on("c").work.path == second.work.path


def test_saving_goes_on_after_the_folder_is_removed(tmp_path):
    driver = Driver(tmp_path / "saved").finish((0, 32))
    shutil.rmtree(tmp_path / "saved")
    driver.finish((32, 48)).die()
    assert Driver(tmp_path / "saved").resumed == [(0, 48)]


def test_values_from_two_kinds_of_processor_never_meet(tmp_path):
    Driver(tmp_path).finish((0, 32)).die()
    other = Driver(tmp_path, processor="y")
    assert other.resumed == [] and "processor" in other.said[0]
    assert other.finish((32, 48), (48, 64), (64, 96)).work.done == [(32, 96)]
    other.die()
    assert [Driver(tmp_path, processor=each).resumed for each in "xy"] == [[(0, 32)], [(32, 96)]]


def test_bad_items_stay_listed_with_the_values_that_they_are_in(tmp_path):
    driver = Driver(tmp_path)
    driver.call.bad |= {3: "ValueError: bad", 40: "not saved yet"}
    driver.finish((0, 32)).die()
    assert treefold.read_checkpoint(tmp_path).bad_items == Driver(tmp_path).call.bad == {3: "ValueError: bad"}


class Watched:
    made = 0

    def __del__(self):
        Watched.made += 1


def test_no_object_is_made_from_a_file_that_another_user_can_write(tmp_path):
    previous, driver = os.umask(0), Driver(tmp_path)
    try:
        driver.work.add((0, 32), kept := Watched(), "x")
        driver.work.save()
    finally:
        os.umask(previous)
    driver.die()
    (file,) = tmp_path.glob("*/*.value")
    assert not file.stat().st_mode & (stat.S_IWGRP | stat.S_IWOTH)
    assert type(treefold.read_checkpoint(tmp_path).value) is type(kept)
    file.chmod(0o664)
    made = Watched.made
    assert vars(treefold.read_checkpoint(tmp_path).value) == {}
    assert Driver(tmp_path).resumed == []
    assert Watched.made == made


def test_a_reader_is_not_misled_by_the_writers_removals(tmp_path, monkeypatch):
    driver, real_load = Driver(tmp_path).finish((0, 8)), work_module.Entry.load
    spans = [[(8, 16), (16, 32), (32, 64)]]

    def load_late(entry, *file):
        driver.finish(*(spans.pop() if spans else ()))
        return real_load(entry, *file)

    monkeypatch.setattr(work_module.Entry, "load", load_late)
    with warnings.catch_warnings(action="error"):
        assert treefold.read_checkpoint(tmp_path).items == range(64)


def refusing(monkeypatch, suffix):
    """Files whose names end so cannot be opened, as when a storage server is down."""

    def refuse(path, *arguments, real=os.open, **options):
        if str(path).endswith(suffix):
            raise OSError(errno.EIO, "down")
        return real(path, *arguments, **options)

    monkeypatch.setattr(os, "open", refuse)


@pytest.mark.parametrize("name", ["job", "another job"])
@pytest.mark.parametrize("suffix", [".index", "000002.index", ".value", ".files"])
def test_what_cannot_be_read_now_is_there_later(tmp_path, monkeypatch, name, suffix):
    Driver(tmp_path).finish((0, 32), (64, 96)).die()
    with monkeypatch.context() as patches:
        refusing(patches, suffix)
        driver = Driver(tmp_path, name=name)
        CheckpointFolder(tmp_path).prune()
    driver.finish((32, 40), (40, 44), (44, 46)).die()
    assert Driver(tmp_path).resumed == [(0, 32), (64, 96)]


def test_an_outage_of_the_folder_costs_only_its_saves(tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise PermissionError(errno.EACCES, "refused")

    driver = Driver(tmp_path).finish((0, 32))
    with monkeypatch.context() as patches:
        for name in ("open", "listdir", "lstat", "stat", "unlink"):
            patches.setattr(os, name, refuse)
        driver.finish((32, 48))
    assert (driver.work.failure, driver.work.saved) == ("refused", [(0, 32)])
    driver.finish((48, 56)).die()
    assert Driver(tmp_path).resumed == [(0, 56)]


@pytest.mark.parametrize("first_ends", [True, False])
def test_saves_that_are_made_while_the_next_run_compares_are_used(tmp_path, monkeypatch, first_ends):
    first, spans = Driver(tmp_path).finish((0, 8)), [(8, 16), (16, 32), (32, 64)]

    def slow_comparison(call, facts, files, processor):
        if spans:
            first.finish(*spans)
            spans.clear()
            if first_ends:
                first.die()

    monkeypatch.setattr(Call, "first_changed", slow_comparison)
    second = Driver(tmp_path)
    assert (second.resumed, len(second.said)) == ([(0, 64)], 1)
    second.finish((64, 72), (72, 80)).die()
    assert Driver(tmp_path).resumed == [(0, 80)]


def test_a_save_follows_no_link_and_removes_only_its_own_names(tmp_path):
    folder, theirs = tmp_path / "saved", tmp_path / "thesis"
    theirs.mkdir()
    names = {"survey.sgy", "000001.index", "format"}
    for name in names:
        (theirs / name).write_text("the only copy")
    driver = Driver(folder).finish((0, 8))
    (driver.work.path / "notes.txt").touch()
    driver.finish((8, 16)).work.path.rename(folder / "aside")
    driver.work.path.symlink_to(theirs)
    driver.finish((16, 32), (32, 64)).die()
    assert {*os.listdir(theirs)} == names and (folder / "aside/notes.txt").exists()
    assert Driver(folder).resumed == [(0, 64)]


def forge(entry, **fields):
    index = {"saved_at": 1.0, "count": 100, "total": None, "facts": {"name": "job"}, "files": [], "processor": "x"}
    index |= {"repeat": 0, "bad_items": [], "items": [[0, 64, "(0, 64)"]]}
    (value := Content(["array", "(", 1, 2, 3])).write(entry / (name := f"{value.checksum[:32]}.value"))
    Content(index | {"parts": [{"span": [0, 64], "file": name}]} | fields).write(entry / "000001.index")


STRANGERS = {
    "a pipe as an index": lambda entry: os.mkfifo(entry / "000001.index"),
    "a pipe as a lock": lambda entry: os.mkfifo(entry / "lock"),
    "a link as a lock": lambda entry: (entry / "lock").symlink_to(entry.parent / "made"),
    "a link to a device": lambda entry: (entry / "000001.index").symlink_to("/dev/zero"),
    "a folder as an index": lambda entry: (entry / "000001.index").mkdir(),
    "a pipe as the format": lambda entry: (os.unlink(path := entry.parent / "format"), os.mkfifo(path)),
    "a value of no form": forge,
    "a span of no items": lambda entry: forge(entry, parts=[{"span": [5, 5], "file": ""}]),
    "a time of no year": lambda entry: forge(entry, saved_at=1e300),
}


@pytest.mark.parametrize("how", STRANGERS)
def test_a_strangers_entry_stops_nobody(tmp_path, how):
    Driver(tmp_path).finish((0, 32)).die()
    (entry := tmp_path / "job-0123456789abcdef").mkdir()
    STRANGERS[how](entry)
    with warnings.catch_warnings(action="ignore"):
        assert treefold.read_checkpoint(tmp_path).items == range(32)
    driver = Driver(tmp_path)
    assert driver.resumed == [(0, 32)]
    driver.finish_the_rest()
    assert not (tmp_path / "made").exists()


def test_finished_calls_stay_until_their_script_has_ended(tmp_path):
    def run(calls):
        script.forget()
        for number in range(calls):
            driver = Driver(tmp_path, name=str(number))
            driver.finish_the_rest()
            script.finished.add(driver.work.path)
            yield ranges.size(driver.resumed)

    assert [*run(9)] == [0] * 9
    values = sorted(len([*entry.glob("*.value")]) for entry in tmp_path.glob("job-*"))
    assert values[:-MOST_FINISHED] == [1] * (9 - MOST_FINISHED)
    assert [*run(12)] == [100] * 9 + [0] * 3
    script.end()
    assert len(CheckpointFolder(tmp_path).entries()) == MOST_FINISHED
    assert [*run(12)] == [0] * 8 + [100] * 4


def test_a_short_run_leaves_the_calls_of_a_longer_one_that_was_interrupted(tmp_path):
    def run(calls):
        script.forget()
        for number in range(calls):
            driver = Driver(tmp_path, 8, str(number))
            driver.finish_the_rest()
            script.finished.add(driver.work.path)
            yield ranges.size(driver.resumed)

    assert [*run(9)] == [0] * 9
    assert [*run(7)] == [8] * 7
    script.end()
    assert [*run(10)] == [8] * 9 + [0]
    script.end()
    assert len(CheckpointFolder(tmp_path).entries()) == MOST_FINISHED


def test_a_writer_whose_lock_was_purged_leaves_the_entry_to_its_next_holder(tmp_path):
    first = Driver(tmp_path).finish((0, 8))
    (first.work.path / "lock").unlink()
    second = Driver(tmp_path).finish((8, 16), (16, 32), (32, 64))
    first.finish((8, 12), (12, 16)).die()
    second.die()
    assert Driver(tmp_path).resumed == [(0, 64)]


def test_a_call_does_not_read_the_entries_of_all_the_earlier_ones(tmp_path, monkeypatch):
    def count(entry, damage, real=work_module.Entry.indexes):
        reads[-1] += 1
        return real(entry, damage)

    reads = []
    monkeypatch.setattr(work_module.Entry, "indexes", count)
    for number in range(40):
        reads.append(0)
        Driver(tmp_path, 8, str(number)).finish_the_rest()
    assert reads[-1] <= reads[10]
    assert Driver(tmp_path, 8, "3").resumed == [(0, 8)]


def test_every_part_whose_items_match_is_resumed_and_the_other_job_keeps_its_own(tmp_path, monkeypatch):
    Driver(tmp_path).finish((0, 32), (32, 48), (64, 96)).die()
    with monkeypatch.context() as patches:
        patches.setattr(
            Call, "digest_of_items", lambda _, span, like="": "new" if span[0] <= 40 < span[1] else str(span)
        )
        other = Driver(tmp_path)
        assert other.resumed == [(0, 32), (64, 96)]
        other.finish((32, 40), (40, 44)).die()
    assert Driver(tmp_path).resumed == [(0, 48), (64, 96)]


def test_a_job_whose_later_items_differ_leaves_its_twin_the_entry(tmp_path, monkeypatch):
    Driver(tmp_path).finish((0, 32)).die()
    with monkeypatch.context() as patches:
        patches.setattr(
            Call, "digest_of_items", lambda _, span, like="": "new" if span[0] <= 40 < span[1] else str(span)
        )
        Driver(tmp_path).finish((32, 48), (48, 64), (64, 96)).die()
    assert ranges.contains(Driver(tmp_path).resumed, (0, 32))


def test_no_recent_unfinished_job_is_removed_for_its_rank(tmp_path):
    for resumed in ([], [(0, 8)]):
        for number in range(MOST_UNFINISHED + 4):
            driver = Driver(tmp_path, name=str(number))
            assert driver.resumed == resumed
            driver.finish((8, 16) if resumed else (0, 8)).die()


def test_a_failed_save_leaves_the_earlier_one_that_was_resumed(tmp_path, monkeypatch):
    driver = Driver(tmp_path).finish((0, 32), (32, 64))
    driver.die()
    (driver.work.path / driver.work._parts[0, 64].file).write_text("damaged")
    driver = Driver(tmp_path)
    with monkeypatch.context() as patches:
        refusing(patches, ".unfinished")
        driver.finish((32, 48)).die()
    assert Driver(tmp_path).resumed == [(0, 32)]


def test_a_bit_in_one_files_version_is_only_damage(tmp_path):
    Driver(tmp_path).finish((0, 32), (32, 48)).die()
    older = min(tmp_path.glob("*/*.index"))
    older.write_bytes(older.read_bytes().replace(b"checkpoint 1", b"checkpoint 3"))
    assert Driver(tmp_path).resumed == [(0, 48)]


def test_a_run_whose_values_are_wrong_takes_back_only_its_own(tmp_path):
    Driver(tmp_path).finish((0, 8)).die()
    driver = Driver(tmp_path)
    driver.work.pin_inherited()
    driver.finish((8, 16), (16, 32), (32, 64)).work.withdraw()
    driver.die()
    assert Driver(tmp_path).resumed == [(0, 8)]
