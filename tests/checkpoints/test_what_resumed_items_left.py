"""A resumed call's files may have grown, lie in $TMPDIR, or have been written by the caller for its items."""

import base64
import contextlib
import ctypes
import errno
import fcntl
import glob
import itertools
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
from treefold._driver.saver import Saver
from treefold._guards.evidence import signatures
from treefold._guards.evidence.made_files import MadeFiles
from treefold._guards.evidence.states import LEFT, PARTS, Use, state_of
from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._stores.checkpoint.call import CheckpointedJob
from treefold._stores.checkpoint.data_files import DataFiles
from treefold._stores.checkpoint.script import script


def restart():
    """As if the script had been killed, and begun again."""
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


def test_a_finished_call_whose_file_has_grown_resumes_only_if_that_is_ignored(call, caplog):
    call(round_(0))
    restart()
    assert call(round_(0))[1] and "several calls" not in caplog.text
    assert not call(round_(1))[1] and "several calls add to" in caplog.text
    restart()
    with pytest.raises(treefold.InputChanged, match=r"rows has grown.*ignore_files="):
        call(round_(0))
    assert call(round_(0), ignore_files=["rows"])[1]
    with pytest.raises(treefold.InputChanged, match=r"this job reads \S+/rows"):
        call(rows)


@pytest.mark.parametrize("goes_on", [False, True])
def test_that_is_so_only_once_another_call_of_any_kind_has_begun(call, cluster, goes_on):
    call(round_(0))
    if goes_on:
        cluster.map_reduce(round_(1), max, [0])
    restart()
    round_("of another program")(0)
    with pytest.raises(treefold.InputChanged, match="rows has grown") if goes_on else contextlib.nullcontext():
        assert call(round_(0)) == (0, True)
        call(abs)
        restart()
        assert call(round_(0)) == (0, True)


def test_a_call_that_ended_in_its_last_merges_is_unfinished_so_its_file_may_have_grown(call, monkeypatch):
    def save_and_never_merge(self, _merge):
        self.work.save()
        if self.work.saved == [(0, 4)]:
            raise treefold.JobError("cut short")

    with monkeypatch.context() as patch:
        patch.setattr(Saver, "_merge", save_and_never_merge)
        with pytest.raises(treefold.JobError, match="cut short"):
            call(round_(0))
    restart()
    round_("of another program")(0)
    assert call(round_(0)) == (0, True)


def test_so_is_one_that_had_saved_its_result_but_never_returned(call, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(CheckpointedJob, "finish", lambda *_: 1 / 0)
        call(round_(0))
    restart()
    round_("of the script")(0)
    for _ in range(2):
        assert call(round_(0)) == (0, True)
        restart()


def test_a_call_that_begins_on_a_full_disk_resumes_or_goes_on(call, monkeypatch):
    def full(_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    call(abs)
    restart()
    monkeypatch.setattr(os, "fsync", full)
    assert call(abs) == (6, True)
    with pytest.warns(UserWarning, match="No space left"):
        assert call(float) == (6, False)


def test_a_saved_call_that_read_an_earlier_rounds_rows_resumes(call):
    for resumes in (False, True):
        values = [call(fn, ignore_files=["rows"]) for fn in (round_(0), rows, round_(1))]
        assert values == [(0, resumes), (16, resumes), (0, resumes)]
        restart()


def picking(place):
    def pick(shot):
        Path(place).parent.mkdir(exist_ok=True)
        return Path(f"{place}{shot}").write_text("pick")

    return pick


def test_rounds_with_names_of_their_own_resume_although_the_script_adds_files_beside_them(call):
    for resumes in (False, True):
        for step in range(2):
            assert call(picking(f"picks/{step}-"))[1] == resumes
            Path(f"picks/model{step}").write_text("done")
        restart()


def data_files(states_on_nodes=lambda uses, *_: [{state_of(*use)} for use in uses]):
    return DataFiles(states_on_nodes, "/", IgnoredFiles(), is_vouched_for=False)


class Task:
    """What a tracer does around the calls of a task that writes one file."""

    def __init__(self, path, worker=None):
        self.made, self.path = MadeFiles(worker or os.getpid()), str(path)

    def open(self, flags=os.O_TRUNC):
        return [*self.steps_of_an_open(flags)][-1]

    def steps_of_an_open(self, flags=os.O_TRUNC):
        """It pauses before the system call, and after it."""
        flags |= os.O_WRONLY | os.O_CREAT
        how = "wrote" if flags & os.O_APPEND else "emptied"
        self.made.named(how, self.path, self.path, state_of(LEFT, self.path), flags)
        effects, late = self.made.cutting(self.path, flags)
        yield
        yield (file := open(os.open(self.path, flags & ~os.O_TRUNC if late else flags), "wb", buffering=0))  # noqa: SIM115
        if late:
            late(f"/proc/self/fd/{file.fileno()}")
        self.made.changed(self.path, is_emptied=True)
        for effect in effects:
            effect()

    def rename(self, path):
        self.made.named("emptied", path, path, state_of(LEFT, path))
        effects = self.made.moving(self.path, path)
        os.replace(self.path, path)
        self.made.changed(path, is_emptied=True)
        for effect in effects:
            effect()

    def save(self):
        (files := data_files()).note([Use(*each[:3]) for each in self.made.end_task(os.getpid())], (0, 1), None)
        return files.lists((), (), [(0, 1)], is_finished=True)


def test_what_a_lost_nodes_items_added_before_the_call_ended_is_no_growth(tmp_path):
    with (task := Task(path := tmp_path / "rows")).open(os.O_APPEND) as file:
        file.write(b"saved\n")
    (files := data_files()).note([Use(*each[:3]) for each in task.made.end_task(os.getpid())], (0, 1), None)
    path.write_text("saved\nlost\n")
    saved = files.lists((), (), [(0, 1)], is_finished=True)
    assert not data_files().obstacle(saved, is_finished=True)
    path.write_text("saved\nlost\nlater\n")
    assert data_files().obstacle(saved, is_finished=True) and not data_files().obstacle(saved)


@pytest.mark.parametrize(("first", "resumes"), [("5 1 1", True), ("7 3 3", False), ("9 3 3", False)])
def test_a_file_that_has_grown_on_one_nodes_own_disk(first, resumes):
    def states_on_nodes(uses, *_):
        return [{first, "9 2 2"} if how == LEFT else {PARTS} for how, _ in uses]

    saved = [{"unwatched": [], "added": [["/local/rows", "5 1 1 70 0 digest"], ["/local/rows", "9 2 2 80 0 digest"]]}]
    assert (data_files(states_on_nodes).obstacle(saved, is_finished=True) is None) == resumes


def test_a_table_that_was_restored_from_a_copy_during_the_call_and_after_it_has_not_grown(tmp_path):
    files, path = data_files(), tmp_path / "rows"
    for item in range(2):
        with (task := Task(path)).open(os.O_APPEND) as file:
            file.write(b"row\n")
        files.note([Use(*each[:3]) for each in task.made.end_task(os.getpid())], (item, item + 1), None)
        saved = files.lists((), (), [(0, item + 1)], is_finished=bool(item))
        path.write_bytes(path.rename(f"{path}{item}").read_bytes())
        os.utime(path, (item, item))
    assert not data_files().obstacle(saved, is_finished=True)


@pytest.mark.parametrize(
    ("before", "repeats", "after"),
    [
        (b"ima", b"", b"ge"),
        (b"ima", b"i", b"ge"),
        (b"image", b"", b""),
        (b"image", b"im", b""),
        (b"image", bytes(5), b""),
    ],
)
def test_a_repeat_empties_an_output_that_no_close_is_seen_of_and_dies(tmp_path, before, repeats, after):
    with (task := Task(path := tmp_path / "out")).open() as file:
        file.write(before)
        with Task(path).open() as again:
            again.write(repeats)
        file.write(after)
    assert data_files().obstacle(task.save()) and path.read_bytes() != b"image"


is_taken_for_torn = pytest.mark.xfail(strict=True, reason="nothing shows how far the task had written")


@pytest.mark.parametrize("is_a_close_seen", [True, pytest.param(False, marks=is_taken_for_torn)])
def test_a_repeat_that_puts_back_all_that_was_written_costs_no_save(tmp_path, is_a_close_seen):
    for task in (first := Task(tmp_path / "out"), Task(first.path)):
        with task.open() as file:
            file.write(b"image")
            if is_a_close_seen:
                task.made.closing(os.getpid(), file.fileno())
    assert not data_files().obstacle(first.save())


def test_a_repeat_that_leaves_the_same_empty_marker_costs_no_save(tmp_path):
    for task in (Task(tmp_path / "done"), repeat := Task(tmp_path / "done")):
        task.open().close()
    assert not data_files().obstacle(repeat.save())


def test_nor_does_a_lock_that_other_tasks_take_too(tmp_path):
    for task in (first := Task(tmp_path / "lock"), Task(first.path)):
        with task.open() as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            task.made.closing(os.getpid(), file.fileno())
    next(Task(first.path).steps_of_an_open())
    assert not data_files().obstacle(first.save())


def steps_of_an_item(task, files, *, removes):
    """It fills in its header last. No close is seen."""
    if removes:
        Path(task.path).unlink(missing_ok=True)
        yield
    for file in task.steps_of_an_open():
        yield file and files.enter_context(file)
    for data, offset in ((b"?ma", 0), (b"ge", 3), (b"i", 0)):
        yield
        os.pwrite(file.fileno(), data, offset)


@pytest.mark.parametrize(("is_there", "removes"), [(False, False), (True, False), (True, True)])
def test_wherever_a_repeat_is_paused_and_killed_no_save_vouches_for_a_damaged_output(tmp_path, is_there, removes):
    """The repeat takes its first steps at one moment of the task that counts, and its last ones at another."""
    outcomes, steps = set(), 6 + removes
    pairs = [*itertools.combinations_with_replacement(range(steps + 1), 2)]
    for (begins, wakes), (paused, killed) in itertools.product(pairs, pairs):
        path = tmp_path / f"{begins}-{wakes}-{paused}-{killed}"
        if is_there:
            path.write_text("yesterday's")
        task = Task(path)
        with contextlib.ExitStack() as files:
            counts, repeat = (steps_of_an_item(it, files, removes=removes) for it in (task, Task(path)))
            turns = begins, paused, wakes - begins, killed - paused, steps
            for attempt, count in zip(itertools.cycle([counts, repeat]), turns):
                [*itertools.islice(attempt, count)]
        is_whole, resumes = path.exists() and path.read_bytes() == b"image", not data_files().obstacle(task.save())
        assert is_whole or not resumes, path.name
        outcomes.add((is_whole, resumes))
    assert {(True, True), (False, False)} <= outcomes


@pytest.mark.parametrize("repeated", [[], [(4, 9)], [(2, 3)]])
def test_a_file_that_a_live_worker_had_begun_stops_a_restart_only_if_its_item_was_repeated(call, monkeypatch, repeated):
    monkeypatch.setattr(CheckpointedJob, "repeated_items", property(lambda _: repeated.copy, lambda *_: None), False)
    Task(os.path.realpath("out2")).open().close()
    call(picking("out"))
    restart()
    if (2, 3) in repeated:
        with pytest.raises(treefold.InputChanged, match=r"a repeat of a saved item may have changed \S+/out2 from"):
            call(picking("out"))
    assert call(picking("out"), ignore_files=["out2"] * ((2, 3) in repeated))[1]


def test_a_repeat_that_has_renamed_its_whole_file_or_died_earlier_costs_no_save(tmp_path):
    (worker := subprocess.Popen("true")).wait()
    for task in (
        dead := Task(tmp_path / "out", worker.pid),
        first := Task(dead.path),
        repeat := Task(tmp_path / "new"),
    ):
        with task.open() as file:
            file.write(b"im" if task is dead else b"image")
    repeat.rename(first.path)
    assert not data_files().obstacle(first.save())


@pytest.mark.parametrize(("flags", "renames"), [*itertools.product([os.O_TRUNC, os.O_EXCL], [False, True])])
def test_without_extended_attributes_only_a_private_file_is_safe_from_repeats(tmp_path, monkeypatch, flags, renames):
    monkeypatch.setattr(signatures, "_ATTRIBUTE", "unsupported.treefold")
    with (task := Task(tmp_path / "new")).open(flags) as file:
        file.write(b"image")
    if renames:
        task.rename(str(tmp_path / "out"))
    assert (data_files().obstacle(task.save()) is None) == (flags == os.O_EXCL and renames)


def temporary(_):
    Path(path := tempfile.mkdtemp(), "image").write_text("shot")
    return path


FORMS = {
    "a path": (Path, os.fsdecode),
    "an array": (np.array, str),
    "base32": (lambda path: base64.b32encode(path.encode()), lambda text: base64.b32decode(text).decode()),
    "numbers": (lambda path: np.frombuffer(path.encode(), np.uint8), lambda array: array.tobytes().decode()),
}


@pytest.mark.parametrize("form", FORMS)
def test_temporary_files_count_if_a_value_may_have_their_paths(call, form):
    def fn(shot, encode=FORMS[form][0]):
        return [encode(temporary(shot))]

    paths = [*map(FORMS[form][1], call(fn)[0])]
    restart()
    assert call(fn)[1]
    restart()
    os.remove(f"{paths[0]}/image")
    with pytest.raises(treefold.InputChanged, match=f"left in {paths[0]}/image"):
        call(fn)


NOTES = {
    "a file": lambda note, path: Path(note).write_bytes(base64.b32encode(path.encode())),
    "a row": lambda note, path: subprocess.run(f"echo {path} >>notes", shell=True),
    "a link": lambda note, path: os.symlink(path, note),
    "a print": lambda note, path: print(path),
    "a record": lambda note, path: logging.getLogger("qc").warning(path),
    "nothing": lambda note, path: None,
}


@pytest.mark.parametrize("how", [*NOTES, "a cache"])
def test_or_if_anything_else_has_left_the_workers(call, cluster, how):
    note = NOTES.get(how, NOTES["a file"])

    def fn(shot):
        folder = tempfile.mkdtemp(prefix="torchinductor_" if how == "a cache" else "work")
        Path(folder, f"{token}-{shot}").write_text("shot")
        note(f"note{shot}", folder)
        return 1

    token, parents = os.urandom(8).hex(), cluster.map_reduce(lambda _: tempfile.gettempdir(), max, [0])
    call(fn)
    restart()
    # Unlike `Path.glob`, this passes over other tests' folders as they go.
    (image,) = map(Path, glob.glob(f"{Path(parents).parents[1]}/tf*/*/*/{token}-0"))
    image.unlink()
    if how not in ("nothing", "a cache"):
        with pytest.raises(treefold.InputChanged, match=f"{image}.*ignore_files="):
            call(fn)
    assert call(fn, ignore_files=[image] * (how not in ("nothing", "a cache"))) == (4, True)


@pytest.mark.parametrize("place", ["done/.shot", "../done"])
def test_an_empty_folder_counts_if_it_is_hidden_or_elsewhere_and_its_call_has_finished(call, tmp_path, place):
    (tmp_path / "job/done").mkdir(parents=True)
    os.chdir(tmp_path / "job")

    def fn(shot):
        return os.mkdir(f"{place}{shot}") or 1

    call(fn)
    call(abs)
    restart()
    os.rmdir(f"{place}2")
    with pytest.raises(treefold.InputChanged, match=os.path.abspath(f"{place}2")):
        call(fn)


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
        call(abs)
        restart()
    with open("qc.log", "a") as log:
        print("a later round", file=log)
    with writing_to("a") as fn, pytest.raises(treefold.InputChanged, match=r"qc\.log has grown"):
        call(fn)
    with writing_to("w") as fn:
        with pytest.raises(treefold.InputChanged, match=r'qc\.log has changed.*Open a log with "a"'):
            call(fn)
        assert call(fn, ignore_files=["qc.log"])[1]


def unseen_socket():
    """A display's is no input."""
    return f"\0/tmp/.X11-unix/repeat-{os.stat('.').st_ino}"


def tear(path):
    """As a repeat on another node does: no tracer sees it."""
    with socket.socket(socket.AF_UNIX) as repeat:
        repeat.connect(unseen_socket())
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

    with socketserver.UnixStreamServer(unseen_socket(), Repeat) as server:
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


def test_every_way_of_making_or_cutting_a_file_signs_it(call):
    def fn(shot):
        subprocess.run(f"truncate -s 2 a{shot}; cp b{shot} new{shot}; exec echo >b{shot}", shell=True, check=True)
        os.truncate(f"c{shot}", 2)
        os.write(file := ctypes.CDLL(None).creat(b"e%d" % shot, 0o700), b"image")
        os.close(file)
        with open(f"d{shot}", "a"), open(f"d{shot}", "r+"):
            return 0

    for name, shot in itertools.product("abcd", range(4)):
        Path(f"{name}{shot}").write_text("image")
    call(fn)
    assert [name for name in ("new", *"abcde") if "user.treefold" not in os.listxattr(f"{name}0")] == ["d"]
    assert Path("e0").read_text() == "image" and os.stat("e0").st_mode & 0o777 == 0o700
