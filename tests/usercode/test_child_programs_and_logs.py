"""What a module sets up for the programs that it runs, and for its logs, holds in workers."""

import importlib
import logging
import operator
import os
import re

import pytest

SOLVER = """
import os, subprocess
os.environ["OMP_NUM_THREADS"] = "3"
ECHO = "exit $OMP_NUM_THREADS"
def solve(_):
    import sklearn.cluster, threadpoolctl
    seen = [subprocess.call(ECHO, shell=True, env=each) for each in (None, os.environ, os.environ.copy())]
    seen += [os.system(ECHO) >> 8, int(os.getenv("OMP_NUM_THREADS"))]
    return seen, {pool["num_threads"] for pool in threadpoolctl.threadpool_info()}
"""


def test_a_modules_thread_count_is_for_its_programs_and_not_for_libraries(one_worker, write_module, monkeypatch):
    pytest.importorskip("sklearn")
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    write_module("threaded.py", SOLVER)
    solve = importlib.import_module("threaded").solve
    for _ in range(2):
        assert one_worker.map_reduce(solve, max, [0]) == ([3] * 5, {1})
    assert one_worker.map_reduce(lambda _: os.system("exit $OMP_NUM_THREADS") >> 8, max, [0]) == 1


@pytest.mark.parametrize("propagates", [False, True])
@pytest.mark.parametrize("other", ["handlers.RotatingFileHandler(other, maxBytes=10**6)", "FileHandler(other, 'a')"])
def test_each_of_a_loggers_files_gets_each_record_once(cluster, write_module, tmp_path, propagates, other):
    name, paths = f"logs_{tmp_path.name}", [tmp_path / "all.log", tmp_path / "other.log"]
    text = f"""
        import logging.handlers
        log, other = logging.getLogger(__name__), "{paths[1]}"
        log.propagate = {propagates}
        log.handlers = [logging.FileHandler("{paths[0]}"), logging.{other}]
        def shoot(shot):
            return log.error("shot%d", shot) or shot
    """
    write_module(f"{name}.py", text)
    cluster.map_reduce(importlib.import_module(name).shoot, operator.add, range(4))
    for handler, path in zip(logging.getLogger(name).handlers, paths, strict=True):
        handler.close()
        assert sorted(re.findall(r"shot\d", path.read_text())) == [f"shot{k}" for k in range(4)]


@pytest.mark.parametrize("value", ["shot", "numpy.int64(shot)", "dict(shot=shot)"])
def test_a_filter_that_runs_in_the_caller_has_the_items_context(cluster, write_module, tmp_path, value):
    name, path = f"logs_{tmp_path.name}", tmp_path / "shots.log"
    text = f"""
        import contextvars, itertools, logging.handlers, numpy
        SHOT, log, lines = contextvars.ContextVar("shot", default=-1), logging.getLogger(__name__), itertools.count()
        log.handlers = [handler := logging.handlers.RotatingFileHandler("{path}")]
        handler.setFormatter(logging.Formatter("%(line)d %(shot)s"))
        handler.addFilter(lambda record: vars(record).update(line=next(lines), shot=SHOT.get()) or True)
        def label(shot):
            return {value}
        def shoot(shot):
            token = SHOT.set(label(shot))
            log.error("dead trace")
            SHOT.reset(token)
            return shot
    """
    write_module(f"{name}.py", text)
    cluster.map_reduce((module := importlib.import_module(name)).shoot, operator.add, range(4))
    module.handler.close()
    lines, shots = zip(*(line.split(" ", 1) for line in path.read_text().splitlines()), strict=True)
    assert (lines, sorted(shots)) == ((*"0123",), [str(module.label(shot)) for shot in range(4)])


def test_and_the_items_thread_local_data(cluster, write_module, tmp_path):
    name, path = f"logs_{tmp_path.name}", tmp_path / "shots.log"
    text = f"""
        import logging.handlers, threading
        STATE, log = threading.local(), logging.getLogger(__name__)
        log.handlers = [handler := logging.handlers.RotatingFileHandler("{path}")]
        handler.setFormatter(logging.Formatter("%(shot)s"))
        handler.addFilter(lambda record: vars(record).update(shot=getattr(STATE, "shot", "-")) or True)
        def shoot(shot):
            STATE.shot = shot
            log.error("dead trace")
            del STATE.shot
            log.error("done %d", shot)
            return shot
    """
    write_module(f"{name}.py", text)
    cluster.map_reduce((module := importlib.import_module(name)).shoot, operator.add, range(4))
    module.handler.close()
    assert sorted(path.read_text().split()) == [*"----0123"]
