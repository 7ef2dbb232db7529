"""Workers' records and prints are handled in the caller, and only its console gets them tagged and folded."""

import contextlib
import importlib
import io
import itertools
import logging.handlers
import operator
import sys
import textwrap
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import treefold

PRELUDE = "import contextvars, logging.config, logging.handlers, sqlite3, types\nlog = logging.getLogger(__name__)\n"
NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=1, workers=2) as cluster:
        yield cluster


@pytest.fixture
def module(tmp_path, monkeypatch):
    """`module(text)` writes and imports one, whose logger is `log`."""
    name = f"logged_{next(NUMBERS)}"
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(logging.root, "handlers", [])

    def load(text=""):
        Path(f"{name}.py").write_text(PRELUDE + textwrap.dedent(text))
        monkeypatch.syspath_prepend(tmp_path)
        return importlib.import_module(name)

    yield load
    sys.modules.pop(name, None)
    for handler in logging.getLogger(name).handlers:
        handler.close()


def kept_by(logger):
    logger.addHandler(handler := logging.handlers.BufferingHandler(10_000))
    return handler.buffer


@pytest.mark.parametrize("install", ["log.addHandler({})", "logging.basicConfig(handlers=[{}], force=True)"])
def test_a_modules_handler_and_the_scripts_get_every_record(cluster, module, install):
    shots = module(
        install.format("kept := logging.handlers.BufferingHandler(100)") + "\nshoot = lambda i: log.error('dead')"
    )
    scripts = kept_by(logging.root)
    cluster.map_reduce(lambda i: shots.shoot(i) or i, max, range(8))
    assert [each.getMessage() for each in shots.kept.buffer + scripts] == ["dead"] * 16


@pytest.mark.parametrize(
    "kind", ["FileHandler('log')", "FileHandler('log', 'w')", "handlers.RotatingFileHandler('log')"]
)
def test_a_file_gets_the_loops_lines(cluster, module, kind):
    shots = module(f"""
        def logger():
            if not log.handlers:
                log.addHandler(logging.{kind})
                log.addFilter(lambda record: setattr(record, "msg", "> " + record.msg) or True)
                log.setLevel("ERROR")
            return log
        logger().error("imported")
        shoot = lambda i: logger().info("%s", "x" * 200_000 if i == 3 else "dead") or i
    """)
    shots.log.setLevel("INFO")
    cluster.map_reduce(shots.shoot, max, range(8))
    assert sorted(Path("log").read_text().splitlines()) == ["> dead"] * 7 + ["> imported", "> " + "x" * 200_000]


def test_a_record_keeps_its_objects(cluster, module):
    shots = module("""
        class Shot(types.SimpleNamespace): ...
        def shoot(i):
            try:
                {}[i]
            except KeyError:
                log.exception("%s %d", Shot(number=i), i, extra={"row": {"picks": [i]}})
            log.error({"event": "done"})
    """)
    records = kept_by(shots.log)
    cluster.map_reduce(shots.shoot, max, [7])
    first, second = records
    assert (first.args, first.row, second.msg) == ((shots.Shot(number=7), 7), {"picks": [7]}, {"event": "done"})
    assert first.exc_info[0] is KeyError and "in shoot" in logging.Formatter().formatException(first.exc_info)


def test_what_cannot_travel_arrives_as_text(cluster, module):
    Path("only_in_workers.py").write_text("class Shot:\n    __str__ = lambda _: 'a shot'")

    def fn(_):
        for each in (threading.Lock(), np.zeros(1 << 20), importlib.import_module("only_in_workers").Shot()):
            log.error("%s", each, extra={"part": each})

    records = kept_by(log := module().log)
    cluster.map_reduce(fn, max, [0])
    assert [each.part[:6] for each in records if each.getMessage() == each.part] == ["<unloc", "[0. 0.", "a shot"]
    assert "only_in_workers" not in sys.modules


def test_a_filter_reads_an_object_in_the_items_context(cluster, module):
    shots = module("""
        SHOT = contextvars.ContextVar("shot", default=None)
        log.addHandler(handler := logging.FileHandler("log"))
        handler.setFormatter(logging.Formatter("%(shot)d"))
        handler.addFilter(lambda record: setattr(record, "shot", getattr(SHOT.get(), "number", -1)) or True)
        def shoot(i):
            token = SHOT.set(types.SimpleNamespace(number=i))
            log.error("dead")
            return SHOT.reset(token) or i
    """)
    cluster.map_reduce(shots.shoot, max, range(4))
    assert sorted(Path("log").read_text().split()) == [*"0123"]


def test_the_search_for_a_context_variable_fetches_no_global(cluster, module):
    shots = module("""
        SHOT = contextvars.ContextVar("shot")
        class Unused:
            __reduce__ = lambda _: (open, ("fetched", "x"))
        UNUSED = Unused()
        def shoot(i):
            token = SHOT.set(i)
            log.error("dead")
            return SHOT.reset(token) or i
    """)
    records = kept_by(shots.log)
    cluster.map_reduce(shots.shoot, max, range(4))
    assert len(records) == 4 and not Path("fetched").exists()


TIED_TO_A_THREAD = """
    class Table(logging.Handler):
        def __init__(self):
            super().__init__()
            self.database = sqlite3.connect(":memory:")
        def emit(self, record):
            try:
                (row,) = self.database.execute("select ?", record.args).fetchone()
                with open("rows", "a") as rows:
                    rows.write(str(row))
            except sqlite3.Error:
                {}
    def install():
        log.handlers = [Table()]
    install()
    shoot = lambda i: log.error("shot %d", i) or i
"""


@pytest.mark.parametrize("on_error", ["raise", "self.handleError(record)"])
@pytest.mark.parametrize("options", [{}, {"checkpoint": "saved"}], ids=["plain", "checkpoint"])
def test_a_handlers_error_fails_the_job(cluster, module, on_error, options):
    shots = module(TIED_TO_A_THREAD.format(on_error))
    with pytest.raises(treefold.JobError, match=r"log handler.*ProgrammingError.*setup="):
        cluster.map_reduce(shots.shoot, operator.add, range(8), **options)
    with pytest.raises(treefold.JobError, match="log handler"):
        cluster.submit(shots.shoot, operator.add, range(9), **options).result()
    assert cluster.map_reduce(shots.shoot, operator.add, range(8), setup=shots.install) == 28
    assert sorted(Path("rows").read_text()) == [*"01234567"]


def test_a_submitted_job_waits_for_a_slow_handlers_error(cluster, module):
    (log := module().log).addFilter(lambda record: time.sleep(0.5) or 1 / record.args[0])
    job = cluster.submit(lambda _: [log.error("%d", each) for each in (3, 2, 1, 0)], max, [0])
    assert isinstance(job.exception().__cause__, ZeroDivisionError)


def test_it_fails_no_other_job(cluster, module, tmp_path):
    def wait(_):
        while not (tmp_path / "failed").exists():
            time.sleep(0.01)
        return 7

    (log := module().log).addFilter(lambda _: 1 / 0)
    other = cluster.submit(wait, max, [0])
    try:
        with pytest.raises(treefold.JobError, match="log handler"):
            cluster.map_reduce(log.error, max, ["dead"])
    finally:
        (tmp_path / "failed").touch()
    assert other.result() == 7


class Tee:
    def __init__(self, file):
        self.write, self.flush = file.write, file.flush


@pytest.mark.parametrize("wrap", [Tee, lambda file: file], ids=["object", "plain"])
@pytest.mark.parametrize("is_a_file", [True, False])
def test_redirected_prints_are_neither_tagged_nor_folded(cluster, tmp_path, wrap, is_a_file):
    with open(tmp_path / "picks", "w+") if is_a_file else io.StringIO() as file:
        with contextlib.redirect_stdout(wrap(file)):
            cluster.map_reduce(lambda shot: print(shot % 2) or 1, max, range(8))
        file.seek(0)
        assert sorted(file) == ["0\n"] * 4 + ["1\n"] * 4
