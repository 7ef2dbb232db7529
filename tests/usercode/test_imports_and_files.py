"""A worker's import of a user's module damages no file, and leaves nothing behind for later jobs."""

import _bisect
import contextlib
import importlib
import logging
import operator
import os
import pickle
import re
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
from contextlib import closing, nullcontext
from pathlib import Path

import numpy as np
import pytest

import treefold
from tests.memory.gauge import MB, WatchedNode, wait_until
from tests.no_ptrace import NO_PTRACE
from tests.usercode.test_kinds_of_nodes import nodes
from treefold._engine.core.node.ledger import WORKER_BYTES
from treefold._guards.checks import import_guard
from treefold._system.environment import VARIABLES_AT_START

PRELUDE = """
import bz2, ctypes, io, logging.handlers, os, pathlib, shutil, sqlite3, subprocess, threading
import numpy as np
def c(name, *arguments):
    function = getattr(ctypes.CDLL(None), name)
    function.restype = ctypes.c_long
    return function(*(ctypes.c_long(each) if type(each) is int else each for each in arguments))
"""


@pytest.fixture
def module(write_module, tmp_path, monkeypatch, request):
    """`module(text)` writes and imports one, under a name that no other test has."""
    monkeypatch.chdir(tmp_path)

    def load(text, is_imported=True):
        name = f"module_{abs(hash((request.node.name, text)))}"
        write_module(f"{name}.py", f"{PRELUDE}{text}\ndef shoot(shot): return shot\n")
        return importlib.import_module(name) if is_imported else name

    return load


def contents():
    return {path: path.read_bytes() for path in Path().rglob("*") if path.is_file() and path.suffix != ".py"}


SKIPPED = {
    "replace": "os.replace('a', 'b'); open('a', 'w').close()",
    "rename into place": "pathlib.Path(f'{os.getpid()}').write_text('new'); os.rename(f'{os.getpid()}', 'a')",
    "move": "shutil.move('a', 'b'); open('a', 'w').close()",
    "roll over": "log = logging.handlers.RotatingFileHandler('a', backupCount=2); log.doRollover(); log.close()",
    "fill a map": "image = np.lib.format.open_memmap('c.npy', 'w+', float, (9,)); image[:] = 0",
    "map for updating": "image = np.memmap('a', mode='r+')",
    "open for updating": "with open('a', 'r+') as file: file.read()",
    "remove a tree": "shutil.rmtree('tree'); os.mkdir('tree')",
    "own file": "name = f'{os.getpid()}'; np.savetxt(name, [1]); np.savetxt(name, [2]); os.remove(name)",
    "compiled code's own file": "name = b'%d' % os.getpid()\n"
    "for _ in 'ab': c('write', c('creat', name, 0o600), b'x', 1)\n"
    "assert not c('rename', name, name + b'0') and not c('unlink', name + b'0')",
    "shared memory": "from multiprocessing.shared_memory import SharedMemory\n"
    "block = SharedMemory(create=True, size=16); block.buf[0] = 1; block.close(); block.unlink(); del block",
    "compiled code reads": "file = c('open', b'a', os.O_RDWR)\n"
    "assert c('read', file, bytes(9), 9) == 9; c('close', file)",
    "a program writes in place": "os.system('exec 2>/dev/null; printf x 1<>a')",
    "a program's own file": "subprocess.run('name=$(mktemp -p .); echo 1 >$name; rm $name', shell=True, check=True)",
    "a program gives up its lock": "os.system('echo new >$$.lock; mv $$.lock a 2>/dev/null || rm $$.lock')",
    "read a child": "assert subprocess.check_output(['echo', 'x']) == b'x\\n' and not os.system('true >/dev/null')",
}
REFUSED = {
    "savetxt": "np.savetxt('a', [])",
    "bz2": "bz2.open('a', 'w').close()",
    "FileIO": "io.FileIO('a', 'w').close()",
    "truncate": "os.truncate('a', 0)",
    "truncate a log": "with open('a', 'a') as file: file.truncate(0)",
    "write in place": "with open('a', 'r+') as file: file.write('0')",
    "past the wrapper": "import posix; posix.unlink('a')",
    "caught": "try: np.savetxt('a', [])\nexcept Exception: pass",
    "in a thread": "def empty():\n    try: np.savetxt('a', [])\n    except Exception: pass\n"
    "(thread := threading.Thread(target=empty)).start(); thread.join()",
    "creat in C": "c('close', c('creat', b'a', 0o644))",
    "unlink in C": "c('unlink', b'a')",
    "rename in C": "c('close', c('creat', name := b'%d' % os.getpid(), 0o644))\n"
    "c('rename', name, b'a'); c('unlink', name)",
    "write in C": "c('fputs', b'0', file := c('fopen', b'a', b'r+')); c('fclose', file)",
    "cut a log in C": "c('ftruncate', file := c('open', b'a', os.O_WRONLY | os.O_APPEND), 1); c('close', file)",
    "map in C": "c('mmap', 0, 4, 3, 1, file := c('open', b'a', os.O_RDWR), 0); c('close', file)",
    "in a thread of C's": "thread = ctypes.c_long()\n"
    "c('pthread_create', ctypes.byref(thread), 0, ctypes.CDLL(None).unlink, b'a')\n"
    "c('pthread_join', thread, 0); del thread",
    "after a library's import": "import numpy.polynomial; c('unlink', b'a')",
    "h5py": "import h5py; h5py.File('a', 'w').close()",
    "netCDF4": "import netCDF4; netCDF4.Dataset('a', 'w').close()",
    "netCDF4's subclass": "import netCDF4\nclass Survey(netCDF4.Dataset): ...\nSurvey(filename='a', mode='w').close()",
    "segyio": "import segyio; segyio.tools.from_array2D('a', np.ones((2, 2), 'f4'))",
    "polars": "import polars; polars.DataFrame({'x': [1]}).write_csv('a')",
}


def import_and_save(module, text):
    """The caller's own import, and then its results."""
    os.mkdir("tree")
    Path("a").write_text("the last run's")
    loaded = module(text)
    for name in ("a", "b", "tree/d"):
        Path(name).write_text(f"results in {name}")
    if os.path.exists("c.npy"):
        np.load("c.npy", "r+")[:] = 5
    return loaded, contents()


@pytest.mark.parametrize("name", SKIPPED)
def test_what_the_callers_import_has_done_is_skipped(cluster, module, name):
    loaded, before = import_and_save(module, SKIPPED[name])
    assert cluster.map_reduce(loaded.shoot, operator.add, range(8)) == 28
    assert {path: each for path, each in contents().items() if not path.name.isdigit()} == before


RENEWALS = {
    "unlink": "os.unlink('latest'); os.symlink('first', 'latest')",
    "pathlib": "(link := pathlib.Path('latest')).unlink(missing_ok=True); link.symlink_to('first', True)",
    "keep the last": "os.rename('latest', 'previous'); os.symlink('first', 'latest')",
    "replace": "os.symlink('first', new := f'new {os.getpid()}'); os.replace(new, 'latest')",
}


@pytest.mark.parametrize("name", RENEWALS)
def test_a_link_that_the_import_renews_stays_as_the_caller_has_it(cluster, module, name):
    os.mkdir("first")
    os.symlink("earlier", "latest")
    loaded = module(RENEWALS[name])
    Path("previous").unlink(missing_ok=True)
    os.unlink("latest")
    os.symlink("later", "latest")
    assert cluster.map_reduce(loaded.shoot, operator.add, range(8)) == 28
    assert {path.name: os.readlink(path) for path in Path().iterdir() if path.is_symlink()} == {"latest": "later"}


def test_an_import_hears_of_a_link_that_it_has_not_removed(cluster, module):
    loaded = module("try: os.symlink('x', 'data')\nexcept FileExistsError: pass\nelse: os.mkdir(str(os.getpid()))")
    assert cluster.map_reduce(loaded.shoot, operator.add, range(8)) == 28
    assert [each for each in os.listdir() if each.isdigit()] == [str(os.getpid())]


def test_an_import_owns_its_link_though_another_worker_has_just_had_that_name(tmp_path, monkeypatch):
    monkeypatch.setattr(import_guard, "is_precious", lambda path, _: os.path.lexists(path))
    monkeypatch.setattr(import_guard, "_is_a_librarys_call", lambda: False)
    guard, link = import_guard.ImportGuard(str(tmp_path)), tmp_path / "latest.tmp"
    guard.is_callers = True
    link.symlink_to("theirs")

    def symlink(*paths):
        try:
            os.symlink(*paths)
        except FileExistsError:
            link.unlink()
            raise

    import_guard._symlink(guard, symlink, "ours", link)
    assert os.readlink(link) == "ours"
    assert not guard.is_precious(str(link))


def test_an_import_enters_the_folder_that_the_caller_is_in_already(cluster, module):
    os.makedirs("data/survey")
    Path("data/survey/gain").write_text("3")
    loaded = module("os.chdir('data/survey/'); GAIN = int(pathlib.Path('gain').read_text())")
    assert cluster.map_reduce(lambda shot: shot * loaded.GAIN * len(os.listdir()), operator.add, range(8)) == 84


@pytest.mark.parametrize("name", REFUSED)
def test_any_other_damage_is_refused_by_the_files_name(request, module, tmp_path, name):
    # A second worker could still have its own file there when the first one's refusal comes.
    cluster = request.getfixturevalue("one_worker" if name == "rename in C" else "cluster")
    if library := re.match("h5py|netCDF4|segyio|polars", name):
        pytest.importorskip(library[0])
    loaded, before = import_and_save(module, REFUSED[name])
    with pytest.raises(treefold.JobError, match=f"{tmp_path}/a"):
        cluster.map_reduce(loaded.shoot, operator.add, range(8))
    assert contents() == before


NEED_A_TRACER = ("a program writes in place", "a program gives up its lock")


@pytest.fixture(scope="module")
def untraced():
    with nodes(NO_PTRACE) as (cluster, _):
        yield cluster


def test_a_module_is_imported_once_where_ptrace_is_forbidden(untraced, module):
    """A fork that tried the import would move the position of a file that the worker has open."""
    Path("model").write_bytes(bytes(range(250)) * 400)
    store = module("FILE = open('model', 'rb'); FILE.read(8)", is_imported=False)
    tables = module(f"from {store} import FILE; FILE.seek(800); DATA = FILE.read(80_000)", is_imported=False)

    def fn(names):
        return [*map(importlib.import_module, names)][-1].DATA

    with pytest.raises(treefold.ImpureFunction, match="moves its position"):
        untraced.map_reduce(fn, max, [(store, tables)])
    assert untraced.map_reduce(fn, max, [(store, tables)], scratch=True) == Path("model").read_bytes()[800:80_800]


@pytest.mark.parametrize("name", [name for name in SKIPPED if name not in NEED_A_TRACER])
def test_a_harmless_import_works_there_too(untraced, module, name):
    test_what_the_callers_import_has_done_is_skipped(untraced, module, name)


def test_compiled_code_is_guarded_in_a_worker_that_is_watched(cluster, module, tmp_path):
    loaded, _ = import_and_save(module, REFUSED["write in C"])
    with pytest.raises(treefold.JobError, match=f"{tmp_path}/a"):
        cluster.map_reduce(loaded.shoot, operator.add, range(8), checkpoint="saved")
    assert Path("a").read_text() == "results in a"


def test_compiled_code_may_add_to_a_log_and_the_import_leaves_no_thread_traced(one_worker, module):
    def fn(shot):
        loaded.c("close", loaded.c("creat", b"result", 0o644))
        return Path("/proc/thread-self/status").read_text().split("TracerPid:")[1].split()[0]

    Path("log").write_text("old ")
    loaded = module("c('fseek', file := c('fopen', b'log', b'r+'), 0, 2); c('fputs', b'new ', file); c('fclose', file)")
    Path("result").write_text("the last run's")
    assert one_worker.map_reduce(fn, max, [0]) == "0"
    assert (Path("log").read_text(), Path("result").read_text()) == ("old new new ", "")


def test_a_traced_import_leaves_no_audit_hook_to_slow_fn(module):
    loaded = module("np.savetxt(name := f'{os.getpid()}', [1]); os.remove(name)")
    with treefold.Cluster.local(workers=1) as cluster:
        assert cluster.map_reduce(lambda _: loaded.shoot(import_guard._add_the_hook.cache_info().misses), max, [0]) == 0
    assert not [each for each in os.listdir() if each.isdigit()]


@pytest.mark.parametrize("start", ["os.system({!r})", "subprocess.run({!r}, shell=True)"])
def test_a_program_that_the_import_starts_can_remove_and_empty_nothing(cluster, module, start):
    loaded, before = import_and_save(module, start.format("(rm -f a; echo >b) 2>/dev/null"))
    assert cluster.map_reduce(loaded.shoot, operator.add, range(8)) == 28
    assert contents() == before


@pytest.mark.parametrize("command", ["rm -f uv.lock", "echo >uv.lock", "echo >$$; mv $$ uv.lock || rm $$"])
def test_a_program_that_the_import_starts_keeps_a_lock_file_that_was_there(cluster, module, command):
    loaded = module(f"os.system('exec 2>/dev/null; {command}')")
    Path("uv.lock").write_text("pins")
    assert cluster.map_reduce(loaded.shoot, operator.add, range(8)) == 28
    assert contents() == {Path("uv.lock"): b"pins"}


@pytest.mark.parametrize("journal", ["delete", "wal"])
@pytest.mark.parametrize("statement", ["create table if not exists picks (shot)", "delete from picks"])
def test_a_database_is_only_read(cluster, module, statement, journal):
    with closing(sqlite3.connect("picks.db", isolation_level=None)) as database:
        database.execute(f"pragma journal_mode = {journal}")
        database.execute("create table picks (shot)")
        loaded = module(f"db = sqlite3.connect('picks.db'); db.execute({statement!r}); db.commit(); db.close()")
        database.execute("insert into picks values (7)")
        if statement.startswith("delete"):
            with pytest.raises(treefold.JobError, match=r"picks\.db"):
                cluster.map_reduce(loaded.shoot, operator.add, range(8))
        else:
            assert cluster.map_reduce(loaded.shoot, operator.add, range(8)) == 28
        assert database.execute("select * from picks").fetchall() == [(7,)]


@pytest.mark.parametrize("step", ["file.root.shots[0]", "file.root.shots[0] = 0"])
def test_pytables_writes_to_any_store_that_it_opens_for_updating(one_worker, module, step):
    """Of two workers, one may meet the other's lock, and HDF5's error for that may come first."""
    tables = pytest.importorskip("tables")
    with tables.open_file("survey.h5", "w") as file:
        file.create_array("/", "shots", [7])
    loaded = module(f"import tables\nwith tables.open_file('survey.h5', 'a') as file: {step}\ndel file")
    before = contents()
    with pytest.raises(treefold.JobError, match=r"survey\.h5"):
        one_worker.map_reduce(loaded.shoot, operator.add, range(8))
    assert contents() == before


@pytest.mark.parametrize("step", ["file['shots'][0]", "file['shots'][0] = 0"])
def test_h5py_writes_to_any_store_that_it_opens_for_updating(one_worker, module, step):
    with pytest.importorskip("h5py").File("survey.h5", "w") as file:
        file["shots"] = [7]
    loaded = module(f"import h5py\nwith h5py.File('survey.h5', 'a') as file: {step}\ndel file")
    before = contents()
    with pytest.raises(treefold.JobError, match=r"survey\.h5"):
        one_worker.map_reduce(loaded.shoot, operator.add, range(8))
    assert contents() == before


def test_an_import_may_renew_a_cache_of_its_own_only_if_that_is_listed(cluster, module, tmp_path):
    (cache := tmp_path / "cache").write_text("old")
    name = module(f"pathlib.Path({str(cache)!r}).write_text('new')", is_imported=False)
    with contextlib.suppress(treefold.JobError):
        cluster.map_reduce(lambda _: bool(importlib.import_module(name)), max, [0])
    assert cache.read_text() == "old"
    name = module(f"pathlib.Path({str(cache)!r}).write_text('new') # again", is_imported=False)
    assert cluster.map_reduce(lambda _: bool(importlib.import_module(name)), max, [0], ignore_files=[cache])
    assert cache.read_text() == "new"


def test_a_function_that_was_bound_during_the_import_works_afterwards(cluster, module):
    name = module("from os import remove", is_imported=False)

    def fn(shot):
        Path(f"shot{shot}").touch()
        importlib.import_module(name).remove(f"shot{shot}")
        return os.path.exists(f"shot{shot}")

    assert cluster.map_reduce(fn, max, range(4)) is False


@pytest.mark.parametrize("mode", ["a", "w"])
def test_a_modules_open_file_gets_every_line_or_is_refused(cluster, module, mode):
    loaded = module(f"LOG = open('picks.txt', {mode!r})\ndef pick(shot): return print(shot, file=LOG) or shot")
    with loaded.LOG:
        print("first", file=loaded.LOG)
        if mode == "w":
            with pytest.raises(treefold.NotSerializable, match="LOG"):
                cluster.map_reduce(loaded.pick, max, range(4))
        else:
            cluster.map_reduce(loaded.pick, max, range(4))
        print("last", file=loaded.LOG)
    first, *picks, last = Path("picks.txt").read_text().split()
    assert (first, sorted(picks), last) == ("first", [*"0123"] * (mode == "a"), "last")


def test_the_caller_can_rewrite_a_modules_file_between_calls(one_worker, module):
    h5py = pytest.importorskip("h5py")
    h5py.File("model.h5", "w").close()
    store = module("import h5py\nFILE = h5py.File('model.h5')")
    for speed in range(1500, 1504):
        store.FILE.close()
        with h5py.File("model.h5", "w") as file:
            file["vp"] = [speed]
        store.FILE = h5py.File("model.h5")
        assert one_worker.map_reduce(lambda _: int(store.FILE["vp"][0]), max, range(2)) == speed
    store.FILE.close()


AUTOSAVE = """
STATE, go = [0], threading.Event()
def autosave():
    go.wait()
    try:
        pathlib.Path("state").write_text(str(STATE[0]))
    except Exception:
        pass
saver = threading.Thread(target=autosave, daemon=True, name="saver")
saver.start()
saver.go = go
"""


def test_a_thread_of_the_import_damages_nothing_and_ends_with_the_job(one_worker, module):
    def let_it_save(_):
        (saver,) = (each for each in threading.enumerate() if each.name == "saver")
        saver.go.set()
        saver.join()
        return run.shoot(1)

    run = module(AUTOSAVE)
    run.STATE[0] = 7
    run.go.set()
    run.saver.join()
    first = one_worker.map_reduce(lambda _: run.shoot(os.getpid()), max, [0])
    assert one_worker.map_reduce(lambda _: os.getpid(), max, [0]) != first
    assert one_worker.map_reduce(let_it_save, max, [0]) == 1
    assert Path("state").read_text() == "7"


def test_an_import_in_mid_item_leaves_the_process_as_it_was(one_worker, module, tmp_path):
    text = "np.seterr(over='ignore'); os.environ['STAGE'] = 'import'; os.chdir('/')"
    with np.errstate(), pytest.MonkeyPatch.context() as patch:
        patch.setenv("STAGE", "caller")
        name = module(text).__name__
    os.chdir(tmp_path)
    os.mkdir("shot")

    def fn(name):
        os.chdir("shot")
        os.environ["STAGE"] = "item"
        with np.errstate(over="raise"):
            importlib.import_module(name)
            return os.getcwd(), os.environ.pop("STAGE"), np.geterr()["over"]

    assert one_worker.map_reduce(fn, max, [name]) == (str(tmp_path / "shot"), "item", "raise")


@pytest.mark.parametrize(
    ("change", "look"),
    [("np.setbufsize(1600)", np.getbufsize), ("os.environ['BITS'] = '1600'", lambda: int(os.getenv("BITS", "0")))],
)
def test_what_a_workers_own_import_sets_holds_for_each_job_that_imports_it(one_worker, module, change, look):
    name, usual = module(change, is_imported=False), look()
    for _ in range(3):
        assert one_worker.map_reduce(lambda _: importlib.import_module(name) and look(), min, range(4)) == 1600
    assert one_worker.map_reduce(lambda _: look(), max, range(4)) == usual


@pytest.mark.parametrize("name", ["fast_square", "msvcrt", "survey_package.fast"])
def test_a_module_that_only_the_nodes_copy_of_a_folder_has_is_not_imported(cluster, write_module, tmp_path, name):
    """Each process sees a folder of its own behind that link."""

    def fn(name):
        os.chdir(tmp_path / "node")
        importlib.invalidate_caches()
        try:
            return importlib.import_module(name).__name__
        except ImportError:
            return "absent"

    def with_its_folder(name):
        sys.path.append(str(tmp_path / "node/code"))
        try:
            return fn(name)
        finally:
            sys.path.pop()
            sys.modules.pop(name, None)

    for side in ("caller", "node"):
        write_module(f"{side}/code/survey_package/__init__.py")
    write_module(f"node/code/{name.replace('.', '/')}.py")
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(tmp_path / "caller")
        patch.syspath_prepend("/proc/self/cwd/code")
        assert cluster.map_reduce(fn, max, [name]) == "absent"
        assert "." in name or cluster.map_reduce(with_its_folder, max, [name]) == name


@pytest.mark.skipif(not hasattr(_bisect, "__file__"), reason="needs an extension module to copy")
def test_a_compiled_module_that_the_worker_cannot_read_is_taken_from_the_job(cluster, write_module):
    path = Path(shutil.copy(_bisect.__file__, write_module("unreadable/__init__.py").parent))

    def fn(_):
        path.unlink()
        path.symlink_to("/proc/self/mem")  # Not even root can read its start.
        from unreadable import _bisect

        return _bisect.bisect_left([1, 2, 3], 3)

    assert cluster.map_reduce(fn, max, [0]) == 2


@pytest.mark.skipif(not hasattr(_bisect, "__file__"), reason="needs an extension module to copy")
def test_a_compiled_module_that_was_built_again_since_the_caller_loaded_it_is_refused(cluster, write_module):
    path = Path(shutil.copy(_bisect.__file__, write_module("rebuilt/__init__.py").parent))
    loaded = importlib.import_module("rebuilt._bisect")
    path.unlink()
    shutil.copy(_bisect.__file__, path)
    with pytest.raises(treefold.NotSerializable, match="built again"):
        cluster.map_reduce(lambda _: loaded.bisect_left([1], 1), max, [0])


@pytest.mark.parametrize("propagates", [True, False])
def test_a_log_that_a_module_has_started_anew_gets_each_record_once(cluster, module, propagates):
    loaded = module(
        f"log = logging.getLogger(__name__)\nlog.propagate = {propagates}\n"
        "log.addHandler(logging.FileHandler('run.log', 'w'))"
    )
    cluster.map_reduce(lambda shot: loaded.log.error(f"shot{shot}") or loaded.shoot(0), max, range(4))
    loaded.log.error("the end of the run, which is a longer line than any shot's")
    loaded.log.handlers.pop().close()
    assert sorted(re.findall(r"shot\d", Path("run.log").read_text())) == [f"shot{k}" for k in range(4)]


def test_an_import_in_an_item_leaves_the_items_log_alone(cluster, module):
    Path("model").write_bytes(pickle.dumps(module("").shoot))

    def fn(shot):
        log = logging.getLogger(f"shot{shot}")
        log.addHandler(handler := logging.FileHandler(f"{shot}.log", "w"))
        pickle.loads(Path("model").read_bytes())
        log.error("done")
        log.removeHandler(handler)
        return handler.close() or shot

    cluster.map_reduce(fn, max, range(4))
    assert [Path(f"{shot}.log").read_text() for shot in range(4)] == ["done\n"] * 4


@pytest.mark.parametrize("earlier", ["10", "1"])
def test_a_workers_own_import_never_reads_an_earlier_runs_file_for_the_one_it_wrote(cluster, module, earlier):
    name = module("pathlib.Path('gain').write_text('10')\nGAIN = pathlib.Path('gain').read_text()", is_imported=False)
    Path("gain").write_text(earlier)
    with nullcontext() if earlier == "10" else pytest.raises(treefold.JobError, match="gain anew"):
        assert cluster.map_reduce(lambda _: importlib.import_module(name).GAIN, min, range(4)) == "10"
    assert Path("gain").read_text() == earlier


def test_a_process_that_the_import_has_forked_drops_no_write(one_worker, module):
    name = module("import multiprocessing\nPOOL = multiprocessing.get_context('fork').Pool(1)", is_imported=False)
    (result := Path("result")).write_text("old")
    with pytest.raises(treefold.JobError, match="result"):
        one_worker.map_reduce(lambda _: importlib.import_module(name).POOL.apply(result.write_text, ["new"]), max, [0])


def test_a_pool_of_new_pythons_that_the_import_has_started_may_write_for_fn(one_worker, module):
    name = module("import multiprocessing\nPOOL = multiprocessing.get_context('spawn').Pool(1)", is_imported=False)
    (result := Path("result")).write_text("old")
    one_worker.map_reduce(lambda _: importlib.import_module(name).POOL.apply(result.write_text, ["new"]), max, [0])
    assert result.read_text() == "new"


def shown_to_a_program(name):
    return subprocess.check_output(["sh", "-c", f"echo ${name}"], text=True).strip()


def test_a_variable_that_a_module_sets_reaches_programs_though_the_callers_shell_had_it(module, monkeypatch):
    name = "solver_scale".upper()  # One that the job's code names is always sent.
    with treefold.Cluster.local(workers=1) as cluster:
        assert cluster.map_reduce(shown_to_a_program, max, [name]) == ""
        monkeypatch.setenv(name, "3")
        monkeypatch.setitem(VARIABLES_AT_START, name.encode(), b"3")
        solver = module(f"os.environ[{name!r}] = '3'")
        for _ in range(2):
            assert cluster.map_reduce(lambda each: solver.shoot(shown_to_a_program(each)), max, [name]) == "3"


def test_a_modules_choice_of_devices_holds_for_its_jobs_and_no_other(one_worker, module, monkeypatch):
    monkeypatch.setenv(name := "HIP_VISIBLE_DEVICES", "")
    usual = one_worker.map_reduce(shown_to_a_program, max, [name])
    solver = module(f"os.environ[{name!r}] = '-1'")
    for _ in range(2):
        assert one_worker.map_reduce(lambda each: solver.shoot(shown_to_a_program(each)), max, [name]) == "-1"
    assert one_worker.map_reduce(shown_to_a_program, max, [name]) == usual


TIMED = """
import signal
def too_slow(*_):
    raise TimeoutError
before = signal.signal(signal.SIGALRM, too_slow)
def solve(shot):
    try:
        signal.raise_signal(signal.SIGALRM)
    except TimeoutError:
        return shot
"""


def test_a_modules_handler_of_alarms_works(one_worker, module):
    solver = module(TIMED)
    signal.signal(signal.SIGALRM, solver.before)  # It is pytest's.
    del solver.before
    assert [one_worker.map_reduce(solver.solve, operator.add, range(4)) for _ in range(2)] == [6, 6]


def test_a_librarys_pool_that_the_import_has_started_may_write_for_fn(one_worker, module):
    pytest.importorskip("dask")
    steps = module(
        "import dask\nrun = lambda step, *parts: dask.delayed(step)(*parts).compute(num_workers=1)\nrun(abs, 1)\n"
        "save = lambda shot: run(np.savetxt, 'image', [shot]) or shot"
    )
    Path("image").write_text("the last run's")
    assert one_worker.map_reduce(steps.save, max, [7]) == 7 == np.loadtxt("image")


def test_netcdfs_class_is_its_own_and_may_be_subclassed(cluster, module):
    pytest.importorskip("netCDF4").Dataset("a.nc", "w").close()
    survey = module(
        "import netCDF4\nclass Survey(netCDF4.Dataset): ...\n"
        "def kinds(path):\n    with netCDF4.Dataset(path) as plain, Survey(path) as own:\n"
        "        return type(plain) is netCDF4.Dataset, type(own) is Survey"
    )
    assert cluster.map_reduce(survey.kinds, min, ["a.nc"]) == (True, True)


def test_a_progress_bar_of_the_import_does_not_end_the_worker(one_worker, module):
    pytest.importorskip("tqdm")
    tables = module("import tqdm\nTABLE = list(tqdm.tqdm(range(4)))")
    assert len({one_worker.map_reduce(lambda _: tables.shoot(os.getpid()), max, [0]) for _ in range(3)}) == 1


def test_a_modules_log_keeps_its_dialect_and_its_ends_of_lines(one_worker, module):
    loaded = module(
        "import csv\nLOG = open('picks.csv', 'a', newline='\\r\\n')\n"
        "PICKS = csv.writer(LOG, delimiter=';', lineterminator='\\n')\n"
        "def pick(shot): return PICKS.writerow([shot, 'p']) + LOG.write('end\\n')"
    )
    with loaded.LOG:
        one_worker.map_reduce(loaded.pick, max, [7])
    assert Path("picks.csv").read_bytes() == b"7;p\r\nend\r\n"


@pytest.mark.timeout(120)
def test_the_tracers_of_imports_count_as_the_nodes_memory(module, tmp_path):
    gate = f"import os, time\nwhile os.getpid() != {os.getpid()} and not os.path.exists({str(tmp_path / 'go')!r}):"
    loaded = module(f"{gate}\n    time.sleep(0.05)")
    with WatchedNode(workers=8) as node:
        job = node.cluster.submit(loaded.shoot, max, range(8))
        wait_until(lambda: node.status()["memory_used_bytes"] > 8 * WORKER_BYTES + 7 * 3 * MB)
        (tmp_path / "go").touch()
        assert job.result() == 7
