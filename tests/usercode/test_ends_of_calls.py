"""However a call or its process ends, nothing is lost, nothing is left behind, and no thread reads the inputs."""

import dataclasses
import gc
import json
import logging
import mmap
import operator
import os
import socket
import subprocess
import sys
import textwrap
import threading
import time
import warnings
import weakref

import numpy as np
import pytest

import treefold
from treefold._python.main_frame import MainFrame

START = """
import multiprocessing, operator, os, pathlib, sys, threading, time
import numpy as np
import treefold

def local():
    return treefold.Cluster.local(nodes=1, workers=2, memory="2GB")
"""


def start(folder, text, *before):
    (folder / "script.py").write_text(START + textwrap.dedent(text))
    variables = {name: value for name, value in os.environ.items() if not name.startswith("TREEFOLD_")}
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    command = ["taskset", "--cpu-list", cores, sys.executable, *before, "script.py"]
    return subprocess.Popen(command, cwd=folder, env=variables, stdout=subprocess.PIPE, text=True)


def output_of(folder, text, *before):
    with start(folder, text, *before) as script:
        try:
            lines = script.communicate(timeout=200)[0].splitlines()
        finally:
            script.kill()
    assert script.returncode == 0
    return lines


@pytest.mark.parametrize(
    "program",
    [
        "with local() as cluster: cluster.submit(gated, max, range(4)).add_done_callback(save); go()",
        "cluster = local(); job = cluster.submit(gated, max, range(4));"
        " job.add_done_callback(save); go(); job.result()",
        "cluster = local(); job = cluster.submit(gated, max, range(4));"
        " job.add_done_callback(lambda job: (cluster.close(), save(job))); go(); job.result()",
        "with local() as cluster: cluster.submit(gated, max, range(2)).add_done_callback("
        "lambda _: (time.sleep(0.3), cluster.submit(abs, max, range(4)).add_done_callback(save))); go()",
        "with local() as cluster: cluster.submit(abs, max, range(4), progress="
        "lambda now: now.phase == 'done' and (time.sleep(1), print(now.items - 1)))",
    ],
    ids=["with", "exit", "close in the callback", "a callback submits", "progress"],
)
def test_a_script_lives_until_its_callbacks_have_run(tmp_path, program):
    text = """
        def gated(i):
            while not os.path.exists("go"):
                time.sleep(0.01)
            return i

        def go():
            pathlib.Path("go").touch()

        def save(job):
            time.sleep(1)
            print(job.result())
    """
    assert output_of(tmp_path, f"{textwrap.dedent(text)}\n{program}") == ["3"]


@pytest.mark.parametrize("call", ["map_reduce(fn, max, range(40))", "submit(fn, max, range(40)).result()"])
def test_output_waits_for_a_reader_that_pauses(tmp_path, call):
    text = f"""
        def fn(shot):
            for trace in range(100):
                print(f"shot {{shot}} trace {{trace}} has its first break")
            pathlib.Path(f"{{shot}}.done").touch()
            return shot

        cluster = local()
        cluster.{call}
    """
    with start(tmp_path, text) as script:
        while len([*tmp_path.glob("*.done")]) < 40 and script.poll() is None:
            time.sleep(0.05)
        time.sleep(3)
        assert len(set(script.communicate(timeout=100)[0].splitlines())) == 4000


def test_a_timeout_does_not_wait_for_a_stalled_reader(cluster):
    class Stalled(logging.Handler):
        def emit(self, record):
            is_stalled.set()
            may_go_on.wait(100)

    def fn(_):
        logging.getLogger("stalled").error("a record")
        time.sleep(100)

    is_stalled, may_go_on, handler = threading.Event(), threading.Event(), Stalled()
    logging.getLogger("stalled").addHandler(handler)
    try:
        while not is_stalled.is_set():
            began = time.monotonic()
            with pytest.raises(treefold.JobTimeout):
                cluster.map_reduce(fn, max, range(1), timeout=2)
            assert time.monotonic() - began < 50
    finally:
        may_go_on.set()
        logging.getLogger("stalled").removeHandler(handler)


def test_a_call_returns_while_its_thread_holds_a_lock_that_the_log_needs(tmp_path):
    text = """
        import logging
        logging.basicConfig(stream=sys.stdout, format="%(levelname)s")
        with logging.root.handlers[0].lock, local() as cluster:
            print(cluster.map_reduce(lambda i: logging.error("a shot") or 7, max, range(1)))
    """
    assert output_of(tmp_path, text) == ["7", "ERROR"]


class Problems(Exception):
    def __len__(self):
        return 0


@pytest.mark.parametrize("way", ["blocking", "submitted", "checkpoint"])
def test_an_exception_that_is_false_fails_the_job(cluster, tmp_path, way):
    def fn(i):
        raise Problems("none listed")

    with pytest.raises(Problems, match="none listed"):
        if way == "submitted":
            cluster.submit(fn, max, range(4)).result()
        cluster.map_reduce(fn, max, range(4), checkpoint=tmp_path if way == "checkpoint" else None)
    assert "Problems" in cluster.last_report.error


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_a_frozen_exception_passes_a_progress_bar(cluster, monkeypatch, tmp_path, has_checkpoint):
    @dataclasses.dataclass(frozen=True)
    class Frozen(Exception):
        shot: int

    def fn(i):
        raise Frozen(i)

    monkeypatch.setattr("treefold._report.progress._is_watched", lambda: True)
    with pytest.raises(Frozen):
        cluster.map_reduce(fn, max, range(1), checkpoint=tmp_path if has_checkpoint else None)


def fails_on_initial(a, b):
    return {}[a] if a == "start" else a + b


@pytest.mark.parametrize(
    ("fn", "op", "items", "options", "error"),
    [
        (abs, max, [], {"initial": 0}, ""),
        (abs, max, [], {}, "TypeError"),
        (abs, max, [threading.Lock()], {}, "NotSerializable"),
        (abs, max, [1], {"memory_per_item": "900TB"}, "OutOfMemory"),
        (abs, max, [1], {"no_such_option": 1}, "TypeError"),
        (abs, fails_on_initial, [1], {"initial": "start", "check_op": False}, "KeyError"),
    ],
)
def test_every_call_has_its_own_report(cluster, fn, op, items, options, error):
    with warnings.catch_warnings(action="ignore"):
        treefold.map_reduce(lambda i: 1 / i, treefold.add, range(2), on_error=lambda *_: 0, cluster=cluster)
    assert list(treefold.last_report().bad_items) == [0]
    try:
        treefold.map_reduce(fn, op, items, cluster=cluster, **options)
    except Exception as raised:
        assert type(raised).__name__ == error
    for report in (treefold.last_report(), cluster.last_report):
        assert (report.bad_items, bool(report.error)) == ({}, bool(error))
        assert error in str(report) and error in report._repr_html_()


def test_the_last_report_is_the_threads_own(cluster):
    treefold.map_reduce(abs, max, range(3), cluster=cluster)
    other = threading.Thread(target=lambda: treefold.map_reduce(abs, max, range(5), cluster=cluster))
    other.start()
    other.join()
    assert (treefold.last_report().items, cluster.last_report.items) == (3, 3)


def test_a_generator_may_make_calls_and_read_the_last_report(cluster):
    def items():
        yield treefold.last_report().items, cluster.last_report.items
        yield treefold.map_reduce(abs, max, range(5), cluster=cluster), 0

    treefold.map_reduce(abs, max, range(3), cluster=cluster)
    assert treefold.map_reduce(list, operator.add, items(), cluster=cluster) == [3, 3, 4, 0]
    assert (treefold.last_report().items, cluster.last_report.items) == (2, 2)


def test_run_saves_the_reports_of_refused_calls_and_of_forked_children(tmp_path):
    text = """
        child = multiprocessing.get_context("fork").Process(target=lambda: treefold.map_reduce(abs, max, range(7)))
        child.start()
        child.join()
        try:
            treefold.map_reduce(abs, max, range(3), memory_per_item="900TB")
        except treefold.OutOfMemory:
            pass
    """
    output_of(tmp_path, text, "-m", "treefold", "run", "--report", "job.json")
    first, second = (json.loads((tmp_path / name).read_text()) for name in ("job.json", "job-2.json"))
    assert (first["items"], first["error"]) == (7, "") and "OutOfMemory" in second["error"]


A_COLLECTION_AT_EACH_ALLOCATION = """
import gc, threading
from treefold._python.main_frame import MainFrame
for allocations in range(40):
    gc.collect()
    gc.disable()
    garbage = [threading.local()]
    garbage.append(garbage)
    del garbage
    gc.set_threshold(gc.get_count()[0] + allocations)
    gc.enable()
    MainFrame()
"""


def test_noting_the_main_frame_does_not_deadlock_with_the_collector():
    subprocess.run([sys.executable, "-c", A_COLLECTION_AT_EACH_ALLOCATION], check=True)


def test_noting_the_main_frame_keeps_no_callers_locals():
    def call(model):
        return MainFrame(), weakref.ref(model)

    gc.disable()
    try:
        assert call(np.ones(1))[1]() is None
    finally:
        gc.enable()


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_inputs_can_be_closed_and_resized_after_a_call(cluster, tmp_path, has_checkpoint):
    def stack(buffer):
        traces = np.frombuffer(buffer, np.float32).reshape(8, -1)
        return cluster.map_reduce(lambda shot: traces[shot] + 1, operator.add, range(8), **options)

    options = {"checkpoint": tmp_path} if has_checkpoint else {}
    for _ in range(5):
        with mmap.mmap(-1, 1 << 20) as mapped:
            assert stack(mapped)[0] == 8
        stack(received := bytearray(1 << 20))
        received += bytes(32)


def test_no_thread_reads_the_inputs_after_a_timeout(tmp_path):
    text = """
        import mmap
        with local() as cluster:
            for number in range(8):
                block = mmap.mmap(-1, 200 << 20)
                model = np.ndarray(50 << 20, np.int32, block)
                model[:] = np.arange(number, number + model.size, dtype=np.int32)
                try:
                    cluster.map_reduce(lambda i: time.sleep(model[i] + 60), max, range(8), timeout=0.04 * number)
                except treefold.JobTimeout:
                    block.close()
                    print("closed")
    """
    assert output_of(tmp_path, text) == ["closed"] * 8


def test_an_interrupt_at_any_instruction_leaves_nothing_behind(tmp_path):
    """It strikes as each function starts or returns, and as each call of C returns, which is where a signal can."""
    text = """
        def interrupt_at(moment):
            def count(frame, event, called):
                nonlocal moment
                if getattr(called, "__name__", "") == "__enter__":  # No signal is handled before the block has begun.
                    return
                if event != "c_call" and is_near(frame) and (moment := moment - 1) < 0:
                    sys.setprofile(None)
                    raise KeyboardInterrupt
            return count

        def is_near(frame):
            return any(each in frame.f_code.co_filename for each in ("_driver", "_waiting", "threading", "futures"))

        def call(cluster, way):
            return cluster.map_reduce(abs, max, range(2)) if way else cluster.submit(abs, max, range(2)).result()

        sys.unraisablehook = lambda _: None
        with local() as cluster:
            for way in (0, 1):
                call(cluster, way)
                for moment in range(10_000):
                    try:
                        sys.setprofile(hook := interrupt_at(moment))
                        call(cluster, way)
                        if sys.getprofile() is hook:
                            break
                    except KeyboardInterrupt:
                        cluster.last_report
                    finally:
                        sys.setprofile(None)
                print(moment > 50, cluster.map_reduce(abs, max, range(9), timeout=60))
            while cluster.status()[0]["jobs"]:
                time.sleep(0.05)
    """
    assert output_of(tmp_path, text) == ["True 8"] * 2


@pytest.mark.parametrize("call", ["map_reduce(stay, max, [0])", "submit(stay, max, [0]).result()"])
def test_ctrl_c_ends_a_wait_that_it_has_not_woken(tmp_path, call):
    """Sent to another thread, it leaves the main one as it does by chance when it comes just as that goes to sleep."""
    text = f"""
        import signal

        def stay(_):
            pathlib.Path("begun").touch()
            time.sleep(600)

        def press():
            while not os.path.exists("begun"):
                time.sleep(0.01)
            signal.pthread_kill(threading.get_ident(), signal.SIGINT)

        signal.signal(signal.SIGINT, signal.default_int_handler)
        try:
            with local() as cluster:
                threading.Thread(target=press, daemon=True).start()
                cluster.{call}
        except KeyboardInterrupt:
            print("interrupted")
    """
    assert output_of(tmp_path, text) == ["interrupted"]


def test_a_wait_keeps_its_timeout_though_a_signals_handler_outlasts_it(tmp_path):
    text = """
        import signal

        signal.signal(signal.SIGALRM, lambda *_: time.sleep(1))
        with local() as cluster:
            job = cluster.submit(time.sleep, max, [600])
            signal.setitimer(signal.ITIMER_REAL, 0.25)
            try:
                job.result(timeout=1)
            except TimeoutError:
                print("timed out")
            job.cancel()
    """
    assert output_of(tmp_path, text) == ["timed out"]


def test_a_slow_progress_function_gets_the_newest_update(cluster):
    shown = []

    def slow(progress):
        shown.append(progress)
        time.sleep(1)

    with pytest.raises(treefold.JobTimeout):
        cluster.map_reduce(time.sleep, max, [100], progress=slow, timeout=2)
    assert len(shown) <= 6


def test_the_timeout_covers_drawing_verifying_and_connecting(cluster, monkeypatch):
    def slowly():
        for item in range(200):
            time.sleep(0.05)
            yield item

    with pytest.raises(treefold.JobTimeout):
        treefold.accumulate(lambda *_: None, slowly(), shape=1, timeout=0.2, cluster=cluster)
    mapped, here = [], os.getpid()
    with pytest.raises(treefold.JobTimeout):
        slow = lambda i: (mapped.append(i), time.sleep(0.3), here)[2]  # noqa: E731
        cluster.map_reduce(slow, max, range(9), verify=9, scratch=True, timeout=0.2)
    assert len(mapped) <= 1
    monkeypatch.setenv("TREEFOLD_KEY", "k" * 64)
    with socket.create_server(("127.0.0.1", 0)) as mute, pytest.raises(treefold.JobTimeout):
        treefold.map_reduce(abs, max, range(2), cluster=f"127.0.0.1:{mute.getsockname()[1]}", timeout=0.2)


@pytest.mark.parametrize(
    "program",
    [
        "threading.Thread(target=lambda: (threading.main_thread().join(), call())).start()",
        "treefold.Cluster; threading.Thread(target=lambda: (threading.main_thread().join(), call())).start()",
        """
        import asyncio
        asyncio.new_event_loop = asyncio.events.new_event_loop = None  # stands for the program's choice of loop
        call()
        """,
        """
        treefold.Cluster
        parent = threading.Thread(target=treefold.map_reduce, args=(abs, max, range(2)))
        parent.start()
        parent.join(0.1)
        (child := multiprocessing.get_context("fork").Process(target=call)).start()
        child.join()
        """,
    ],
    ids=["after the main thread", "loaded before the main thread ends", "another event loop", "forked in a call"],
)
def test_a_call_works_in_the_process_that_it_is_given(tmp_path, program):
    text = """
        model = np.arange(4_000_000.0)
        def call():
            print(treefold.map_reduce(lambda i: model[i], operator.add, range(8), timeout=100), flush=True)
    """
    assert output_of(tmp_path, textwrap.dedent(text) + textwrap.dedent(program)) == ["28.0"]


@pytest.mark.parametrize("kind", [StopIteration, SystemExit])
@pytest.mark.parametrize("where", ["verify", "initial"])
def test_what_would_end_the_callers_loop_is_a_remote_error(cluster, kind, where):
    def stop(first, *_):
        if first == "start" or where == "verify":
            raise kind
        return first

    with pytest.raises(treefold.RemoteError, match=kind.__name__):
        if where == "verify":
            cluster.map_reduce(stop, max, range(4), verify=1)
        cluster.map_reduce(abs, stop, range(4), initial="start", check_op=False)


def test_ctrl_c_leaves_the_collector_on(cluster, monkeypatch, request):
    def interrupted(disable=gc.disable):
        disable()
        if threading.current_thread() is threading.main_thread():  # Ctrl-C reaches no other.
            raise KeyboardInterrupt

    request.addfinalizer(gc.enable)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(gc, "disable", interrupted)
        cluster.map_reduce(abs, max, [1, 2])
    assert gc.isenabled()
