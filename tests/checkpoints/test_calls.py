"""Calls with `checkpoint=` on a real cluster: their values, errors, progress and reports."""

import collections
import contextlib
import dataclasses
import errno
import fcntl
import functools
import gc
import operator
import os
import random
import re
import signal
import time
import typing
import warnings
import weakref

import numpy as np
import psutil
import pytest

import treefold
from tests.checkpoints import light
from tests.checkpoints.test_losses import Gated, assert_mapped
from treefold._stores.checkpoint.folder import MOST_FINISHED
from treefold._values.compare import digest


@dataclasses.dataclass
class Stack:
    image: np.ndarray
    misfit: float


class Pair(typing.NamedTuple):
    best: float
    shot: int


class Moments:
    def __init__(self, count, total):
        self.count, self.total = count, total

    def __add__(self, other):
        return Moments(self.count + other.count, self.total + other.total)


def noise(i, shape=50):
    return np.random.default_rng(i).normal(size=shape)


def add_in_place(a, b):
    a += b
    return a


def set_precision():
    import decimal

    decimal.getcontext().prec = 6


VALUES = {
    "floats": (lambda i: i / 7, operator.add, {}),
    "large arrays": (lambda i: noise(i, 600_000), operator.add, {}),
    "in place": (noise, add_in_place, {}),
    "initial": (lambda i: noise(i).astype("f"), operator.add, {"initial": np.ones(50)}),
    "windows": (lambda i: treefold.Window(noise(i, (9, 9)), (i, i), (300, 300)), operator.add, {}),
    "proved op": (lambda i: (i / 7, noise(i)), lambda a, b: (a[0] + b[0], np.maximum(a[1], b[1])), {}),
    "sides": (lambda i: {"image": noise(i, 9000), "rms": {i: i / 7}, "all": treefold.Collect(i)}, treefold.add, {}),
    "lists": (lambda i: [i, str(i)], operator.add, {}),
    "dicts": (lambda i: {i: noise(i, 3)}, operator.or_, {}),
    "sets": (lambda i: {i % 7}, operator.or_, {}),
    "counters": (lambda i: collections.Counter(str(i)), operator.add, {}),
    "dataclass": (lambda i: Stack(noise(i), i / 7), treefold.add, {}),
    "named tuple": (lambda i: Pair(noise(i)[0], i), max, {}),
    "own class": (lambda i: Moments(1, noise(i)), operator.add, {}),
    "matrices": (lambda i: np.eye(3) + noise(i, (3, 3)) / 9, operator.matmul, {}),
    "the tree": (str, lambda a, b: f"({a} {b})", {"check_op": False}),
    "op under setup": (
        lambda i: __import__("decimal").Decimal(i) / 7,
        operator.add,
        {"setup": set_precision, "check_op": False},
    ),
}


def failing_at(fn, flag, item):
    """While the flag is there. It waits for the earlier sections to be saved, and for as long as the flag has text."""

    def map_one(i):
        if (i if type(i) is int else i[0]) == item and flag.exists():
            time.sleep(0.5)
            while flag.stat().st_size:
                time.sleep(0.01)
            raise KeyError(item)
        return fn(i)

    flag.touch()
    return map_one


def serially(*arguments, **options):
    import decimal

    with decimal.localcontext():
        return treefold.serial_map_reduce(*arguments, **options)


@pytest.mark.parametrize("submits", [False, True])
@pytest.mark.parametrize("name", VALUES)
def test_a_failed_call_resumes_with_the_trees_bits(cluster, tmp_path, name, submits):
    fn, op, options = VALUES[name]

    def call(*arguments):
        method = cluster.submit if submits else cluster.map_reduce
        result = method(*arguments, checkpoint=tmp_path / "saved", progress=let_it_fail, **options)
        return result.result() if submits else result

    def let_it_fail(progress):
        """Sections are saved in any order, so those items need not be the first."""
        if progress.items_saved >= 64 and flag.exists():
            reported.append(progress.items_saved)
            if (items := treefold.read_checkpoint(tmp_path / "saved").items).start == 0 and len(items) >= 64:
                with contextlib.suppress(FileNotFoundError):  # A submitted job's last update may come after its error.
                    os.truncate(flag, 0)

    failing, reported = failing_at(fn, flag := tmp_path / "flag", 100), []
    flag.write_text("wait")
    with pytest.raises(KeyError) as caught:
        call(failing, op, range(107))
    assert "item 100" in str(caught.value.__notes__)
    read = treefold.read_checkpoint(tmp_path / "saved")
    assert read.items.start == 0 and 64 <= len(read.items) <= 100 and read.count == 107
    if "initial" not in options:
        assert digest(read.value) == digest(serially(fn, op, read.items, **options))

    (tmp_path / "flag").unlink()
    result, expected = call(failing, op, range(107)), serially(fn, op, range(107), **options)
    assert (type(result), digest(result)) == (type(expected), digest(expected))
    report = cluster.last_report
    assert report.items_resumed >= max(reported)
    assert_mapped(report, 107 - report.items_resumed)


@pytest.mark.parametrize("count", [1, 2, 7, 8, 9, 17, 33, 3000, 20_000])
def test_paged_items_of_any_number(cluster, tmp_path, count):
    items = [(i, np.full(40, i / 7)) for i in range(count)]
    total = cluster.map_reduce(operator.itemgetter(1), operator.add, items, checkpoint=tmp_path)
    assert total.tobytes() == treefold.serial_map_reduce(operator.itemgetter(1), operator.add, items).tobytes()
    assert treefold.read_checkpoint(tmp_path).value.tobytes() == total.tobytes()


def test_accumulate(cluster, tmp_path):
    def kernel(i, image):
        image[i % 5] += i / 7

    options = {"shape": 5, "block": 3, "cluster": cluster}
    failing = failing_at(lambda i: i, tmp_path / "flag", 200)
    call = functools.partial(treefold.accumulate, lambda i, image: kernel(failing(i), image), range(220), **options)
    with pytest.raises(KeyError):
        call(checkpoint=tmp_path / "saved")
    (tmp_path / "flag").unlink()
    assert call(checkpoint=tmp_path / "saved").tobytes() == treefold.accumulate(kernel, range(220), **options).tobytes()


def test_a_submitted_job_is_saved_as_it_was_at_submit(cluster, tmp_path):
    items = [[i] for i in range(64)]
    fn = failing_at(lambda item: time.sleep(0.01) or item[0], tmp_path / "flag", 63)
    job = cluster.submit(fn, operator.add, items, checkpoint=tmp_path / "saved")
    items[3][0] = 1000
    assert isinstance(job.exception(), KeyError)
    (tmp_path / "flag").unlink()
    assert cluster.map_reduce(fn, operator.add, items, checkpoint=tmp_path / "saved") == sum(range(64)) + 997


def test_a_crash_names_the_calls_item(cluster, tmp_path):
    with pytest.raises(treefold.WorkerCrashed, match="item 45 killed"):
        cluster.map_reduce(lambda i: os._exit(1) if i == 45 else i, operator.add, range(50), checkpoint=tmp_path)


def test_progress_and_the_report_are_the_whole_calls(cluster, tmp_path):
    def note(progress):
        seen.append(progress)
        if progress.items_saved:
            stack.enter_context(gated.opened())

    seen, gated = [], Gated(tmp_path, lambda i: time.sleep(0.02) or i)
    with contextlib.ExitStack() as stack:
        cluster.map_reduce(gated, operator.add, range(300), checkpoint=gated.saved, progress=note)
    report = cluster.last_report
    # A slow folder is waited for before the items are counted.
    assert {each.items for each in seen if each.waiting_for != "the checkpoint's folder"} == {300}
    assert [each.items_done for each in seen] == sorted(each.items_done for each in seen)
    assert all(each.items_saved <= each.items_done for each in seen)
    assert any(0 < each.items_saved < 300 for each in seen)
    assert [each.phase for each in seen].count("done") == 1
    assert (seen[-1].phase, seen[-1].items_saved, report.items, report.items_saved) == ("done", 300, 300, 300)
    assert_mapped(report, 300)
    assert len(report.item_costs) == 300
    assert sum(report.phases_s.values()) == pytest.approx(report.wall_s)
    assert sum(node.busy_s for node in report.nodes) >= 300 * 0.02
    assert len(report.nodes) == 2
    assert str(report).startswith("300 items in")
    report.save(tmp_path / "report.html")


def test_the_timeout_is_the_whole_calls_and_keeps_what_was_saved(cluster, tmp_path):
    """The items take twice the timeout. Nothing promises how soon the first save comes, so the timeout grows."""
    for timeout in (4, 12, 36):
        items = range(400 * timeout)
        call = functools.partial(cluster.map_reduce, lambda i: time.sleep(0.02) or i, operator.add, items)
        with pytest.raises(treefold.JobTimeout) as caught:
            call(checkpoint=tmp_path, timeout=timeout)
        if re.search(rf"of {len(items)} items mapped and [1-9]\d* saved", str(caught.value)):
            break
    else:
        pytest.fail(f"nothing was saved: {caught.value}")
    saved = cluster.last_report.items_saved
    assert call(checkpoint=tmp_path) == sum(items)
    assert cluster.last_report.items_resumed >= saved > 0


def test_cancelling_and_closing_end_the_sections(nodes, tmp_path):
    with treefold.Cluster(nodes["TREEFOLD_CLUSTER"], key=nodes["TREEFOLD_KEY"]) as own:
        first, second = (own.submit(time.sleep, treefold.add, [0.1] * n, checkpoint=tmp_path) for n in (4000, 5000))
        first.cancel()
        assert first.report.error == "it was cancelled"
        own.close()
    assert second.cancelled()
    assert second.report.error == "it was cancelled"


def test_saving_now_waits_for_every_item_that_has_begun(cluster, tmp_path):
    seen = []
    job = cluster.submit(
        lambda i: time.sleep(0.05) or i, operator.add, range(9000), checkpoint=tmp_path, progress=seen.append
    )
    while not (seen and seen[-1].items_done > 100):
        time.sleep(0.01)
    done = seen[-1].items_done
    cluster._session.save_now().result(60)
    assert len(treefold.read_checkpoint(tmp_path).items) >= done
    assert job.cancel()


def test_a_worker_loads_the_job_once_for_all_its_sections_and_lets_go_of_it_afterwards(tmp_path):
    def setup():
        weakref.finalize(model, (tmp_path / "unloaded").touch)
        with open(tmp_path / "loads", "a") as file:
            file.write("x")

    model = np.ones(1_000_000)
    with treefold.Cluster.local(workers=1) as cluster:
        cluster.map_reduce(abs, operator.add, range(3000), checkpoint=tmp_path / "saved", setup=setup)
        assert (tmp_path / "loads").read_text() == "x"
        while not (tmp_path / "unloaded").exists():
            time.sleep(0.05)


INVERSION = """
import operator, os, sys, treefold
for iteration in range(12):
    total = treefold.map_reduce(lambda i: iteration * i, operator.add, range(20), checkpoint="saved")
    assert total == treefold.read_checkpoint("saved").value or treefold.last_report().items_resumed
    print(treefold.last_report().items_resumed, flush=True)
    if iteration == 8:
        eval(sys.argv[1])
"""


@pytest.mark.parametrize("end", ["os._exit(1)", "1 / 0", "sys.exit(99)"])
def test_an_inversion_keeps_its_calls_until_it_ends_and_then_its_folder_is_bounded(tmp_path, start_script, end):
    (tmp_path / "job.py").write_text(INVERSION)
    argument = "eval(os.environ['END'])"
    assert start_script(argument, END=end).communicate()[0].split() == ["0"] * 9
    assert start_script(argument, END="None").communicate()[0].split() == ["20"] * 9 + ["0"] * 3
    assert len(list(tmp_path.glob("saved/job-*"))) == MOST_FINISHED


def test_calls_that_sys_exit_has_left_stay_until_the_same_command_has_no_use_for_them(tmp_path, start_script):
    def run_a_month_later(end, **variables):
        for entry in tmp_path.glob("saved/job-*"):
            os.utime(entry, (time.time() - 30 * 86400,) * 2)
        return start_script(end, **variables).communicate()[0].split()

    (tmp_path / "job.py").write_text(INVERSION.replace("range(12)", "eval(os.environ.get('STEPS', 'range(12)'))"))
    assert run_a_month_later("sys.exit(99)") == ["0"] * 9
    assert run_a_month_later("None", STEPS="range(20, 25)") == ["0"] * 5
    assert run_a_month_later("sys.exit(99)") == ["20"] * 9
    assert run_a_month_later("sys.exit(99)", STEPS="[8]") == ["20"]
    assert len(list(tmp_path.glob("saved/job-*"))) == MOST_FINISHED + 1


def test_jobs_that_share_a_folder_do_not_damage_each_other(cluster, tmp_path, caplog):
    scales = [*range(1, 9), 1, 1]
    fns = [functools.partial(lambda by, i: time.sleep(0.002) or i / by, by) for by in scales]
    jobs = [cluster.submit(fn, operator.add, range(100), checkpoint=tmp_path) for fn in fns]
    for by, job in zip(scales, jobs, strict=True):
        assert job.result() == treefold.serial_map_reduce(lambda i: i / by, operator.add, range(100))  # noqa: B023
        assert job.report.items_saved == 100
    assert "failed" not in caplog.text


class Marker:
    pass


MARKER = Marker()


@pytest.mark.parametrize(
    ("make", "words"),
    [
        (lambda i: {"mask": np.ma.ones(3)}, r"value\['mask'\] is a numpy.ma"),
        (lambda i: [1, np.array([None])], r"value\[1\] has the dtype object"),
        (lambda i: (1, abs), r"value\[1\] is a builtin_function"),
        (lambda i: [MARKER], r"value\[0\] is one of the job's own objects, a Marker"),
        (lambda i: {np.nan: 1}, "NaN as a key"),
    ],
)
def test_a_value_with_no_durable_form_is_refused_by_name(cluster, tmp_path, make, words):
    with pytest.raises(treefold.NotSerializable, match=words):
        cluster.map_reduce(make, lambda a, b: a, range(100_000), checkpoint=tmp_path, check_op=False)
    assert sum(node.items_mapped for node in cluster.last_report.nodes) < 50_000


def test_the_checks_of_fn_and_op_still_refuse_and_leave_nothing_to_resume(cluster, tmp_path):
    def impure(i):
        calls[0] += i >= 64
        return calls[0]

    calls = [0]
    with pytest.raises(treefold.ImpureFunction):
        cluster.map_reduce(impure, operator.add, range(300), checkpoint=tmp_path)
    with pytest.raises(treefold.NotAssociative):
        cluster.map_reduce(float, lambda total, x: total + x * x, range(300), checkpoint=tmp_path)
    with pytest.raises(FileNotFoundError):
        treefold.read_checkpoint(tmp_path)


@pytest.mark.parametrize("folder", ["file/saved", "file", "/proc/self/saved", "/proc/self"])
def test_a_folder_that_cannot_be_written_is_refused_before_any_work(cluster, tmp_path, folder):
    (tmp_path / "file").touch()
    items = iter(range(9))
    with pytest.raises(OSError, match="checkpoint="):
        cluster.map_reduce(abs, operator.add, items, checkpoint=tmp_path / folder)
    assert next(items) == 0


@pytest.mark.parametrize("folder", ["", 5, True, b"saved"])
def test_a_checkpoint_that_is_no_path_is_refused(cluster, folder):
    with pytest.raises(TypeError, match="checkpoint must be"):
        cluster.map_reduce(abs, operator.add, range(9), checkpoint=folder)


def test_a_disk_that_fills_up_costs_a_warning(cluster, tmp_path, monkeypatch):
    def full(descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def fill(progress):
        if progress.items_saved:
            monkeypatch.setattr(os, "fsync", full)
            stack.enter_context(gated.opened())

    gated, stack = Gated(tmp_path, lambda i: time.sleep(0.02) or i), contextlib.ExitStack()
    with stack, warnings.catch_warnings(record=True, action="always", category=UserWarning) as caught:
        total = cluster.map_reduce(gated, operator.add, range(300), checkpoint=gated.saved, progress=fill)
    assert total == sum(range(300))
    assert ["No space left" in str(each.message) for each in caught] == [True]
    read = treefold.read_checkpoint(gated.saved)
    assert 0 < len(read.items) < 300
    assert read.value == sum(read.items)
    assert not list(gated.saved.glob("*/*.unfinished"))


KILLED = """
import fcntl, operator, sys, time
import numpy as np
import treefold

count = int(sys.argv[1])

def migrate(shot):
    if shot == count - 1:
        with open("gate") as gate:
            fcntl.flock(gate, fcntl.LOCK_SH)
    time.sleep(np.random.default_rng(shot).lognormal(-5, 1))
    return np.random.default_rng(shot).normal(size=20_000)

def report(progress):
    if progress.phase != "waiting":  # It may not have judged the saves yet.
        print(progress.items_saved, flush=True)

image = treefold.map_reduce(migrate, operator.add, range(count), checkpoint="saved", progress=report)
np.save("image.npy", image)
"""


@pytest.mark.parametrize("seed", range(2))
def test_a_driver_that_is_killed_again_and_again_loses_nothing_that_it_reported(tmp_path, start_script, seed):
    (tmp_path / "job.py").write_text(KILLED)
    dice, reported = random.Random(seed), 0
    count = dice.randrange(900, 1100)
    with open(tmp_path / "gate", "w") as gate:
        for is_killed in [True] * 5 + [False]:
            fcntl.flock(gate, fcntl.LOCK_EX if is_killed else fcntl.LOCK_UN)
            process, lines = start_script(count), dice.randrange(3, 12)
            saved = [int(line) for _, line in zip(range(lines), process.stdout, strict=False)]
            if is_killed:
                process.kill()
            said = process.communicate()[1]
            assert process.returncode == -9 * is_killed, said
            assert saved[0] >= reported
            reported = saved[-1]
    expected = treefold.serial_map_reduce(functools.partial(noise, shape=20_000), operator.add, range(count))
    assert np.load(tmp_path / "image.npy").tobytes() == expected.tobytes()


def test_the_report_keeps_neither_the_inputs_nor_the_result(cluster, tmp_path):
    model = np.ones(100_000)
    result = cluster.map_reduce(model.__mul__, operator.add, range(40), checkpoint=tmp_path)
    references = weakref.ref(model), weakref.ref(result)
    del model, result
    assert cluster.last_report.items == 40
    deadline = time.monotonic() + 20
    while any(each() is not None for each in references):
        assert time.monotonic() < deadline
        gc.collect()


def test_items_that_on_error_replaced_stay_listed_after_a_resume(cluster, tmp_path):
    def substitute(item, error):
        if isinstance(error, KeyError):
            raise error
        return 0.0

    fn = failing_at(lambda i: 1 / (i % 50 - 3), tmp_path / "flag", 100)
    call = functools.partial(cluster.map_reduce, fn, operator.add, range(107), on_error=substitute)
    (flag := tmp_path / "flag").write_text("wait")
    with pytest.raises(KeyError):
        call(checkpoint=tmp_path / "saved", progress=lambda now: now.items_saved >= 64 and flag.write_text(""))
    flag.unlink()
    with pytest.warns(UserWarning, match="3, 53, 103"):
        total = call(checkpoint=tmp_path / "saved")
    assert (cluster.last_report.items_resumed >= 64, [*cluster.last_report.bad_items]) == (True, [3, 53, 103])
    assert total == treefold.serial_map_reduce(fn, operator.add, range(107), on_error=substitute)


@pytest.mark.parametrize("fail", [light.crash, light.miss_a_file], ids=["crash", "OSError"])
@pytest.mark.parametrize(
    ("count", "bad"),
    [(17, range(16, 17)), (1025, range(1024, 1025)), (64, range(8)), (64, range(16)), (24, range(16, 24))],
)
def test_a_section_of_only_bad_items_is_replaced_too(cluster, tmp_path, fail, count, bad):
    items, options = [np.full(3000, i) for i in range(count)], {"on_error": light.zero, "checkpoint": tmp_path}
    with pytest.warns(UserWarning, match=str(bad[0])):
        total = cluster.map_reduce(functools.partial(light.first_unless, bad, fail), operator.add, items, **options)
    assert (total, [*cluster.last_report.bad_items]) == (sum(range(count)) - sum(bad), [*bad])


def test_the_only_sound_item_is_found_in_any_section(cluster, tmp_path):
    paths = ["/" if item == 28 else "/missing/shot" for item in range(80)]
    with pytest.warns(UserWarning, match="on_error"):
        total = cluster.map_reduce(os.path.getsize, max, paths, on_error=operator.is_, checkpoint=tmp_path)
    assert (total, len(cluster.last_report.bad_items)) == (os.path.getsize("/"), 79)


def test_a_call_of_only_bad_items_fails_as_it_does_without_a_checkpoint(cluster, tmp_path):
    with pytest.raises(FileNotFoundError):
        cluster.map_reduce(
            lambda i: os.stat("/missing/shot"), max, range(20), on_error=lambda *_: 0, checkpoint=tmp_path
        )


def test_a_lost_node_is_in_the_whole_calls_report_and_the_model_travels_once(tmp_path):
    def migrate(shot):
        (tmp_path / f"node {psutil.Process().parent().ppid()}").touch()
        return gated(shot)

    def kill_a_node(progress):
        seen.append(progress)
        nodes = {int(each.name.split()[1]) for each in tmp_path.glob("node *")}
        if progress.items_saved and len(nodes) == 3 and not killed:
            assert nodes <= {child.pid for child in psutil.Process().children(recursive=True)}
            killed.append(os.kill(min(nodes), signal.SIGKILL))
        if killed and progress.nodes_lost:
            stack.enter_context(gated.opened())

    model, seen, killed = noise(0, 2_000_000), [], []
    gated = Gated(tmp_path, lambda shot: model[:50_000] / (shot + 1))
    with treefold.Cluster.local(nodes=3, workers=1) as cluster, contextlib.ExitStack() as stack:
        image = cluster.map_reduce(migrate, operator.add, range(300), checkpoint=gated.saved, progress=kill_a_node)
        report = cluster.last_report
    expected = treefold.serial_map_reduce(lambda shot: model[:50_000] / (shot + 1), operator.add, range(300))
    assert image.tobytes() == expected.tobytes()
    assert (seen[-1].nodes, seen[-1].nodes_lost) == (2, 1)
    assert sorted(node.outcome for node in report.nodes) == ["lost", "ok", "ok"]
    assert all(0 < node.model_bytes_received <= report.model_bytes for node in report.nodes)
