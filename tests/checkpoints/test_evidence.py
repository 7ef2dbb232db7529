"""A job resumes only on evidence that what its workers used is as it was, whatever code used it."""

import operator
import os
import platform
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
import textwrap
import time
import zlib

import numpy as np
import pytest

SCRIPT = """
import ctypes, json, operator, os, pathlib, runpy, sqlite3, subprocess, sys, warnings
import numpy as np
import treefold

warnings.simplefilter("ignore")
op, items, options = operator.add, range(9), json.loads(os.environ.get("OPTIONS", "{}"))
BODY
print(treefold.map_reduce(fn, op, items, checkpoint="saved", **options), treefold.last_report().items_resumed)
"""
OWN_NODE = {"TREEFOLD_CLUSTER": "", "TREEFOLD_MIN_NODES": ""}


@pytest.fixture
def run(tmp_path, run_script):
    """It gives the value and the number of items resumed. Nothing in a body names a file by a whole string."""

    def run(body, **variables):
        if not (script := tmp_path / "job.py").exists():
            script.write_text(SCRIPT.replace("BODY", textwrap.dedent(body)))
        printed, run.said = run_script(**variables)
        return tuple(map(int, printed.split()))

    return run


def text(name, form="{}"):
    def write(folder, gain):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(form.format(gain))

    return write


def late(name, form="{}"):
    return lambda folder, gain: gain > 1 and text(name, form)(folder, gain)


def database(folder, gain):
    connection = sqlite3.connect(folder / "line0.db")
    connection.executescript(f"drop table if exists t; create table t as select {gain}")
    connection.close()


def library(folder, gain):
    def build(name, code, *more):
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", name, *more]
        subprocess.run(command, input=code, text=True, cwd=folder, check=True)

    build("libgain.so", f"int gain(void) {{ return {gain}; }}")
    if gain == 1:
        build("solver0.so", "int gain(void); int solve(void) { return gain(); }", "-L.", "-lgain", "-Wl,-rpath,$ORIGIN")


def behind_a_link(folder, gain):
    text("disk/gain0")(folder, gain)
    if gain == 1:
        (folder / "disk/shots").mkdir()
        (folder / "shots").symlink_to("disk/shots")


def database_with_a_log(folder, gain):
    database(folder, gain)
    connection = sqlite3.connect(folder / "line0.db")
    connection.execute("pragma journal_mode=wal")
    connection.close()


def commit_in_the_log(folder, gain):
    if gain == 1:
        database_with_a_log(folder, gain)
    else:
        update = f"delete from t; insert into t values ({gain})"
        code = f"import os, sqlite3; (held := sqlite3.connect('line0.db')).executescript({update!r}); os._exit(0)"
        subprocess.run([sys.executable, "-c", code], cwd=folder, check=True)


def switched_link(first):
    def write(folder, gain):
        text(f"version{gain}")(folder, gain)
        (folder / "gain0").unlink(missing_ok=True)
        (folder / "gain0").symlink_to(first if gain == 1 else f"version{gain}")

    return write


def solver(code, write):
    def write_all(folder, gain):
        if gain == 1:
            (folder / "solver0.py").write_text(code)
        write(folder, gain)

    return write_all, "fn = lambda i: int(subprocess.check_output([sys.executable, f'solver{i * 0}.py']))"


def hdf5(folder, gain):
    with pytest.importorskip("h5py").File(folder / "model0.h5", "w") as file:
        file["gain"] = [gain]


def optional(statement):
    return f"def fn(i):\n    try:\n        {statement}\n    except ImportError:\n        return 1\n    return GAIN"


IN_A_RUN_FOLDER = """
    import tempfile
    def fn(i):
        with tempfile.TemporaryDirectory(dir=".") as own:
            for _ in range(LINKS):
                pathlib.Path(own, "input").unlink(missing_ok=True)
                os.symlink(os.path.abspath(f"gain{i * 0}"), f"{own}/input")
            return int(np.loadtxt(f"{own}/input"))
"""
GAIN, MODULE = text("gain0"), "GAIN = {}"
INPUTS = {
    "another program": (GAIN, "fn = lambda i: int(subprocess.check_output(['cat', f'gain{i * 0}']))"),
    "a fork": (
        GAIN,
        """
        import multiprocessing
        def fn(i):
            with multiprocessing.get_context("fork").Pool(1) as pool:
                return int(pool.apply(np.loadtxt, [f"gain{i * 0}"]))
        """,
    ),
    "a folder's mtime": (
        lambda folder, gain: (folder / "line0").mkdir(exist_ok=True) or os.utime(folder / "line0", (gain, gain)),
        "fn = lambda i: int(pathlib.Path(f'line{i * 0}').stat().st_mtime)",
    ),
    "a folder's mtime, by index": (
        lambda folder, gain: (folder / "line0").mkdir(exist_ok=True) or os.utime(folder / "line0", (gain, gain)),
        "fn = lambda i: os.stat(f'line{i * 0}')[8]",
    ),
    "the script's text": (
        lambda folder, gain: gain > 1 and (job := folder / "job.py").write_text(job.read_text() + "#" * 6),
        "fn = lambda i: 1 + len(pathlib.Path(__file__).read_text().split('\\n')[-1])",
    ),
    "the script's text, through a library": (
        lambda folder, gain: gain > 1 and (job := folder / "job.py").write_text(job.read_text() + "#" * 6),
        "import tokenize\nfn = lambda i: 1 + len(tokenize.open(__file__).read().split('\\n')[-1])",
    ),
    "a flag": (late("mute0"), "fn = lambda i: 7 if os.path.exists(f'mute{i * 0}') else 1"),
    "a size": (lambda folder, gain: GAIN(folder, "x" * gain), "fn = lambda i: os.path.getsize(f'gain{i * 0}')"),
    "a database": (
        database,
        "fn = lambda i: sqlite3.connect(f'line{i * 0}.db').execute('select * from t').fetchone()[0]",
    ),
    "a file open for updating": (GAIN, "fn = lambda i: int(open(f'gain{i * 0}', 'r+').read())"),
    "an empty file open for updating": (
        lambda folder, gain: GAIN(folder, gain if gain > 1 else ""),
        "fn = lambda i: int(open(f'gain{i * 0}', 'r+').read() or 1)",
    ),
    "the size of a file open for updating": (
        lambda folder, gain: GAIN(folder, "x" * gain),
        "fn = lambda i: open(f'gain{i * 0}', 'r+').close() or os.path.getsize(f'gain{i * 0}')",
    ),
    "a folder that a rename fails to replace": (
        text("shot/gain0"),
        """
        import contextlib, tempfile
        def fn(i):
            with tempfile.TemporaryDirectory(dir=".") as own, contextlib.suppress(OSError):
                pathlib.Path(own, "gain0").write_text("3")
                os.rename(own, "shot")
            return int(np.loadtxt(f"shot/gain{i * 0}"))
        """,
    ),
    "a file that a rename fails to replace": (
        GAIN,
        """
        import contextlib
        def fn(i):
            with contextlib.suppress(FileNotFoundError):
                os.replace("draft", f"gain{i * 0}")
            return int(np.loadtxt(f"gain{i * 0}"))
        """,
    ),
    "a file that mv may not replace": (
        GAIN,
        """
        def fn(i):
            os.system(f"echo 3 >draft{i}; mv -n draft{i} gain0; rm draft{i}")
            return int(np.loadtxt(f"gain{i * 0}"))
        """,
    ),
    "a file that a rename from another disk fails to replace": (
        GAIN,
        """
        import contextlib, tempfile
        def fn(i):
            with tempfile.NamedTemporaryFile(dir="/dev/shm") as default, contextlib.suppress(OSError):
                os.rename(default.name, f"gain{i * 0}")
            return int(np.loadtxt(f"gain{i * 0}"))
        """,
    ),
    "a file that rmdir fails to remove": (
        GAIN,
        "fn = lambda i: ctypes.CDLL(None).rmdir(b'gain0') and int(np.loadtxt(f'gain{i * 0}'))",
    ),
    "a file that an open fails to make": (
        late("cache/gain0"),
        """
        import contextlib
        def fn(i):
            with contextlib.suppress(OSError):
                open("cache/gain0", "x")
            return int(np.loadtxt("cache/gain0")) if os.path.exists("cache/gain0") else 1
        """,
    ),
    "the end of a file open for updating": (
        lambda folder, gain: GAIN(folder, "x" * gain),
        "fn = lambda i: open(f'gain{i * 0}', 'r+b').seek(0, 2)",
    ),
    "a folder that is not empty enough to remove": (
        lambda folder, gain: [text(f"shot{i}/{each}")(folder, gain) for i in range(9) for each in range(gain)],
        "fn = lambda i: os.mkdir(f'shot{i}/tmp') or os.removedirs(f'shot{i}/tmp') or len(os.listdir(f'shot{i}'))",
    ),
    "a map for updating": (GAIN, "fn = lambda i: int(np.memmap(f'gain{i * 0}', 'u1', 'r+')[0]) - 48"),
    "HDF5": (
        hdf5,
        "import h5py\nfn = lambda i: int(h5py.File(f'model{i * 0}.h5')['gain'][0])",
    ),
    "a library's library": (library, "fn = lambda i: ctypes.CDLL(f'./solver{i * 0}.so').solve()"),
    "a path through a link": (behind_a_link, "fn = lambda i: int(np.loadtxt(f'shots/../gain{i * 0}'))"),
    "a folder's descriptor": (
        text("disk/gain0"),
        "fn = lambda i: int(os.read(os.open(f'gain{i * 0}', 0, dir_fd=os.open('disk', 0)), 9))",
    ),
    "a link in the temporary folder": (
        GAIN,
        """
        import tempfile
        def fn(i):
            with tempfile.TemporaryDirectory() as own:
                os.symlink(os.path.abspath(f"gain{i * 0}"), f"{own}/input")
                return int(np.loadtxt(f"{own}/input"))
        """,
    ),
    "a hard link in a run folder": (GAIN, IN_A_RUN_FOLDER.replace("LINKS", "1").replace("symlink", "link")),
    "a link in a run folder": (switched_link("version1"), IN_A_RUN_FOLDER.replace("LINKS", "1")),
    "a link that is made again": (GAIN, IN_A_RUN_FOLDER.replace("LINKS", "2")),
    "two links in a run folder": (
        switched_link("version1"),
        IN_A_RUN_FOLDER.replace("LINKS", "1").replace(
            'return int(np.loadtxt(f"{own}/input"))',
            'os.symlink(f"../{os.path.basename(own)}/input", f"{own}/new"); os.rename(f"{own}/new", f"{own}/second")\n'
            '            return int(np.loadtxt(f"{own}/second"))',
        ),
    ),
    "a link that setup has made": (
        switched_link("version1"),
        """
        link = lambda: os.environ["TMPDIR"] + "/input"
        options = {"setup": lambda: os.symlink(os.path.abspath(f"gain{items[0]}"), link())}
        fn = lambda i: int(np.loadtxt(link()))
        """,
    ),
    "a file that the open makes": (
        late("gain0"),
        # Workers that make it at the same instant could each take the other for a repeat that has torn it.
        """
        fn = lambda i: int(os.read(os.open(f"gain{i * 0}", os.O_CREAT), 9) or 1)
        treefold.map_reduce = treefold.Cluster.local(workers=1).map_reduce
        """,
    ),
    "a file for each item that is made if need be": (
        lambda folder, gain: [late(f"gain{item}")(folder, gain) for item in range(9)],
        "fn = lambda i: open(f'gain{i}', 'a').close() or int(open(f'gain{i}').read() or 1)",
    ),
    "a cache that an earlier task has filled": (
        late("gain0"),
        """
        options = {"setup": lambda: os.path.exists("gain0") or pathlib.Path("gain0").write_text("1")}
        def fn(i):
            return int(np.loadtxt(f"gain{i * 0}"))
        treefold.map_reduce = treefold.Cluster.local(workers=1).map_reduce
        """,
    ),
    "a commit in a database's log": (
        commit_in_the_log,
        """
        def fn(i):
            connection = sqlite3.connect(f"line{i * 0}.db")
            return connection.execute("select * from t").fetchone()[0] + bool(connection.close())
        """,
    ),
    "a link to a device": (switched_link("/dev/null"), "fn = lambda i: int(open(f'gain{i * 0}').read() or 1)"),
    "a database with a log": (
        database_with_a_log,
        """
        def fn(i):
            subprocess.run([sys.executable, "-c", HOLD], check=True)
            return sqlite3.connect(f"line{i * 0}.db").execute("select * from t").fetchone()[0]
        options = {"ignore_files": ["line0.db*"]}
        HOLD = "import os, sqlite3; rows = sqlite3.connect('line0.db').execute('select * from t'); os._exit(0)"
        """,
    ),
    "a package's resources": (
        lambda folder, gain: text("layers/b" if gain > 1 else "layers/__init__.py")(folder, gain),
        "from importlib import resources\nfn = lambda i: 1 + 6 * ('b' in resources.contents('layers'))",
    ),
    "another Python's listing": solver("import glob; print(1 + 6 * len(glob.glob('*.layer')))", late("b.layer")),
    "another Python's first listing": solver("import os; print(1 + 6 * ('b' in os.listdir()))", late("b")),
    "another Python's listing after a look": solver(
        "import os, sys, string; os.stat(sys.path[0]); print(1 + 6 * ('b' in os.listdir(sys.path[0]))); import json",
        late("b"),
    ),
    "another Python's last listing": solver(
        "import os, sys, string; os.stat(sys.path[0]); os.write(1, b'%d' % (1 + 6 * ('b' in os.listdir(sys.path[0]))))"
        "; os._exit(0)",
        late("b"),
    ),
    "another Python's new module": solver(
        "try: from extra import GAIN\nexcept ImportError: GAIN = 1\nprint(GAIN)", late("extra.py", MODULE)
    ),
    "Python as data": (text("params0.py", MODULE), "fn = lambda i: runpy.run_path(f'params{i * 0}.py')['GAIN']"),
    "a new module": (late("local_settings.py", MODULE), optional("from local_settings import GAIN")),
    "a module on fn's own path": (
        text("solvers/acoustic.py", MODULE),
        optional("sys.path.insert(0, os.path.abspath('solvers')); from acoustic import GAIN"),
    ),
    "a new module on fn's own path": (
        late("solvers/elastic.py", MODULE),
        optional("sys.path.insert(0, os.path.abspath('solvers')); from elastic import GAIN"),
    ),
    "a stand-in for a missing file": (
        late("gain0"),
        "fn, options = lambda i: int(np.loadtxt(f'gain{i * 0}')) if i == 5 else 0, {'on_error': lambda *_: 1}",
    ),
    "a stand-in for a missing output folder": (
        late("out/log"),
        "fn, options = lambda i: 7 * open('out/5', 'w').write('x') if i == 5 else 0, {'on_error': lambda *_: 1}",
    ),
    "an entry's type": (
        lambda folder, gain: (
            (folder / "d/a").unlink() or text("d/a/b")(folder, 1) if gain > 1 else text("d/a")(folder, 1)
        ),
        "fn = lambda i: 1 + 6 * sum(each.is_dir() for each in os.scandir('d'))",
    ),
    "an open dataset": (
        lambda folder, gain: pytest.importorskip("xarray").Dataset({"v": ("x", [gain] * 9)}).to_netcdf(folder / "v.nc"),
        "import xarray\nmodel = xarray.open_dataset('v.nc')\nfn = lambda i: int(model.v[i])",
    ),
    "a KDTree": (
        GAIN,
        """
        from scipy.spatial import KDTree
        tree = KDTree(np.arange(500)[:, None] + np.loadtxt("gain0"))
        fn = lambda i: int(tree.query([0])[0])
        """,
    ),
    "a stand-in for a crash": (
        GAIN,
        """
        options = {"on_error": lambda *_: 1}
        def fn(i):
            gain = int(np.loadtxt(f"gain{i * 0}")) if i == 5 else 0
            return os._exit(1) if gain == 1 else gain
        """,
    ),
}


@pytest.mark.parametrize("how", INPUTS)
def test_a_changed_input_is_noticed_and_an_unchanged_one_resumes(run, tmp_path, how):
    (write, body), items = INPUTS[how], 1 if "stand-in" in how else 9
    write(tmp_path, 1)
    assert run(body) == (items, 0)
    assert run(body) == (items, 9), run.said
    write(tmp_path, 7)
    assert run(body) == (7 * items, 0)


def test_extended_attributes_are_inputs(run, tmp_path):
    body = "fn = lambda i: int(os.getxattr(f'gain{i * 0}', 'user.gain'))"
    GAIN(tmp_path, 0)
    try:
        os.setxattr(tmp_path / "gain0", "user.gain", b"1")
    except OSError:
        pytest.skip("this file system has none")
    assert [run(body), run(body)] == [(9, 0), (9, 9)]
    os.setxattr(tmp_path / "gain0", "user.gain", b"7")
    assert run(body) == (63, 0)


LOADS = "fn = lambda i: int(np.loadtxt(f'gain{i * 0}'))"
ASKS_ITS_SIZE = "fn = lambda i: os.path.getsize(f'gain{i * 0}')"
RUNS_IT = "fn = lambda i: 1 + 6 * os.access(f'gain{i * 0}', os.X_OK)"
NEWEST = "fn = lambda i: [int(open(each).read()) for each in @][-1]"
BY_AGE = NEWEST.replace("@", "sorted(['gain1', 'gain0'], key=os.path.getmtime)")
BY_LS = NEWEST.replace("@", "subprocess.check_output(['ls', '-tr', 'gain0', 'gain1']).split()")
OTHER_TIMES = {
    "written again": (LOADS, "printf 1 >gain0", (9, 9)),
    "restored": (LOADS, "cp -p gain0 backup && mv backup gain0", (9, 9)),
    "hard-linked": (LOADS, "ln gain0 backup", (9, 9)),
    "only looked at, and hard-linked": (ASKS_ITS_SIZE, "ln gain0 backup", (9, 9)),
    "open in the caller": ("held = np.load('gains.npz')\nfn = lambda i: held['gain']", "ln gains.npz backup", (9, 9)),
    "open in the caller, and changed": (
        "held = np.load('gains.npz')\nfn = lambda i: held['gain']",
        "touch -r gains.npz others.npz && cp -p others.npz gains.npz",
        (63, 0),
    ),
    "other bytes under the old mtime": (LOADS, "touch -r gain0 gain1 && cp -p gain1 gain0", (63, 0)),
    "other rights": (RUNS_IT, "chmod +x gain0", (63, 0)),
    "chosen by its time": (BY_AGE, "touch gain1", (63, 0)),
    "chosen by a default key": (
        "key = lambda name, of=os.path.getmtime: of(name)\n" + BY_AGE.replace("os.path.getmtime", "key"),
        "touch gain1",
        (63, 0),
    ),
    "chosen by an attrgetter": (
        "age = operator.attrgetter('st_mtime')\n" + BY_AGE.replace("os.path.getmtime", "lambda f: age(os.stat(f))"),
        "touch gain1",
        (63, 0),
    ),
    "chosen by an index": (BY_AGE.replace("os.path.getmtime", "lambda f: os.stat(f)[8]"), "touch gain1", (63, 0)),
    "chosen by a place": (BY_AGE.replace("os.path.getmtime", "lambda f: [*os.stat(f)][-2]"), "touch gain1", (63, 0)),
    "its size by an index": (LOADS + " * os.stat('gain0')[6]", "ln gain0 backup", (9, 9)),
    "chosen by its time in another program": (BY_LS, "touch gain1", (63, 0)),
}


@pytest.mark.parametrize("how", OTHER_TIMES)
def test_a_file_with_other_times_counts_by_what_the_job_saw_of_it(run, tmp_path, how):
    body, command, expected = OTHER_TIMES[how]
    GAIN(tmp_path, 1)
    text("gain1")(tmp_path, 7)
    os.utime(tmp_path / "gain1", (0, 0))
    np.savez(tmp_path / "gains.npz", gain=1)
    np.savez(tmp_path / "others.npz", gain=7)
    assert run(body) == (9, 0)
    subprocess.run(["sh", "-c", command], cwd=tmp_path, check=True)
    assert run(body) == expected, run.said


WRITE, READ = "pathlib.Path(f'pick{i}').write_text('1')", "int(open(f'pick{i}').read())"
FOUND, CORRECT = "os.path.exists(f'pick{i}')", "printf 7 >pick3"
CACHES = {
    "read back": (f"fn = lambda i: ({FOUND} or {WRITE}) and {READ}", CORRECT),
    "not read back": (f"fn = lambda i: {READ} if {FOUND} else {WRITE}", CORRECT),
    "renamed into place": (
        f"fn = lambda i: {READ} if {FOUND} else os.system(f'echo 1 >draft{{i}}; mv draft{{i}} pick{{i}}') + 1",
        CORRECT,
    ),
    "in a folder of its own": (
        """
        def fn(i):
            if not (folder := pathlib.Path(f"pick{i}")).exists():
                folder.mkdir()
                (folder / "gain").write_text("1")
            return int((folder / "gain").read_text())
        """,
        "printf 7 >pick3/gain",
    ),
    "a listed folder": (
        "fn = lambda i: os.makedirs(f'pick{i}', exist_ok=True) or 1 + 6 * len(os.listdir(f'pick{i}'))",
        "touch pick3/mine",
    ),
    "a link": (f"fn = lambda i: ({FOUND} or not os.symlink('gain0', f'pick{{i}}')) and {READ}", "ln -sf gain1 pick3"),
    "a hard link": (f"fn = lambda i: ({FOUND} or not os.link('gain0', f'pick{{i}}')) and {READ}", "mv gain1 pick3"),
    "HDF5": (
        """
        import h5py
        def fn(i):
            with h5py.File(f"pick{i}", "a") as file:
                return int(file.attrs.setdefault("gain", 1))
        """,
        f"{sys.executable} -c \"import h5py; h5py.File('pick3', 'a').attrs['gain'] = 7\"",
    ),
    "a database": (
        """
        def fn(i):
            connection = sqlite3.connect(f"pick{i}")
            connection.executescript("create table if not exists t as select 1 as gain")
            return connection.execute("select * from t").fetchone()[0]
        """,
        f"{sys.executable} -c \"import sqlite3; sqlite3.connect('pick3').executescript('update t set gain = 7')\"",
    ),
}


@pytest.mark.parametrize("how", CACHES)
def test_what_fn_made_since_it_was_missing_is_an_input(run, tmp_path, how):
    body, correction = CACHES[how]
    if "h5py" in body:
        pytest.importorskip("h5py")
    GAIN(tmp_path, 1)
    text("gain1")(tmp_path, 7)
    assert [run(body), run(body)] == [(9, 0), (9, 9)], run.said
    copy = "cp -a" if how in ("a hard link", "a database") else "cp -dR"  # Those two may have no digest.
    subprocess.run(["sh", "-c", f"{copy} pick5 backup; rm -r pick5; mv backup pick5"], cwd=tmp_path, check=True)
    assert run(body) == (9, 9), run.said
    subprocess.run(["sh", "-c", correction], cwd=tmp_path, check=True)
    assert run(body) == (15, 0)


def test_a_file_that_the_script_updates_through_a_map(run, tmp_path):
    body = """
        model, fn = np.memmap("model", "u1", "r+"), lambda i: int(np.fromfile("model", "u1")[0])
        for model[0], count in [(1, 16), (7, 32)]:
            print(treefold.map_reduce(fn, op, range(count), checkpoint="saved"))
        sys.exit()
    """
    text("model")(tmp_path, 0)
    assert run(body) == (16, 224)


def test_and_one_that_another_process_does(run, tmp_path):
    body = """
        print(treefold.map_reduce(lambda i: int(np.fromfile("model", "u1")[0]), op, range(16), checkpoint="saved"))
        sys.exit()
    """
    model = np.memmap(tmp_path / "model", "u1", "w+", shape=1)
    for model[0] in (1, 7):
        assert run(body) == (16 * int(model[0]),)


@pytest.mark.skipif(os.geteuid() or not shutil.which("setpriv"), reason="only root can change its groups")
@pytest.mark.parametrize("use", ["open('shots/gain0').read()", "open('shots/out', 'w').write('x')"])
def test_items_that_failed_for_want_of_rights_are_mapped_again_with_them(tmp_path, use):
    def run(groups):
        command = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", groups, sys.executable, "job.py"]
        return subprocess.check_output(command, cwd=tmp_path, env=os.environ | OWN_NODE, text=True).split()

    body = f"fn, options = lambda i: i != 5 or int({use}), {{'on_error': lambda *_: 0}}"
    (tmp_path / "job.py").write_text(SCRIPT.replace("BODY", body))
    text("shots/gain0")(tmp_path, 1)
    for name, mode in (("shots", 0o775), ("shots/gain0", 0o640)):
        os.chown(tmp_path / name, 54321, 54399)
        os.chmod(tmp_path / name, mode)
    assert [run("--clear-groups"), run("--clear-groups"), run("--groups=54399")] == [["8", "0"], ["8", "9"], ["9", "0"]]


def test_a_digest_is_only_of_the_bytes_that_were_used(run, tmp_path):
    body = """
        items = range(1)
        def fn(i):
            gain = int(open("gain0").read())
            os.write(out := os.open("gain0", os.O_WRONLY), b"7")
            os.close(out)
            return gain
    """
    GAIN(tmp_path, 1)
    assert [run(body), run(body)] == [(1, 0), (7, 0)]


def test_a_listing_of_a_folder_above_the_temporary_one(run, tmp_path):
    body = "fn = lambda i: len(os.listdir(f'disk{i * 0}'))"
    (temporary := tmp_path / "disk0/tmp").mkdir(parents=True)
    variables = {"TMPDIR": str(temporary), **OWN_NODE}
    assert [run(body, **variables), run(body, **variables)] == [(9, 0), (9, 9)], run.said
    (tmp_path / "disk0/layer").touch()
    assert run(body, **variables) == (18, 0)


def test_a_folder_that_is_named_like_devitos_caches(run, tmp_path):
    body, variables = "fn = lambda i: int(np.loadtxt('devito-rtm/gain0'))", {"TMPDIR": str(tmp_path), **OWN_NODE}
    for gain in (1, 7):
        text("devito-rtm/gain0")(tmp_path, gain)
        assert run(body, **variables) == (9 * gain, 0)


def test_the_arrays_of_a_result_can_be_resized_whether_or_not_it_is_resumed(run):
    body = """
        trace = treefold.map_reduce(lambda i: np.ones(1000), op, range(4), checkpoint="saved")
        trace.resize(2000, refcheck=False)
        print(int(trace.sum()), treefold.last_report().items_resumed)
        sys.exit()
    """
    assert [run(body), run(body)] == [(4000, 0), (4000, 4)]


def test_a_file_in_memory_that_is_changed_through_a_map(run):
    body = "fn = lambda i: int(np.load(os.environ['MODEL'])[0])"
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        np.save(path := f"{folder}/model.npy", [1])
        assert [run(body, MODEL=path), run(body, MODEL=path)] == [(9, 0), (9, 9)], run.said
        model = np.load(path, "r+")
        model[0] += 6
        assert run(body, MODEL=path) == (63, 0)


@pytest.mark.parametrize("top", ["share", "include"])
def test_a_disk_at_the_root_is_not_the_systems(run, tmp_path, top):
    body = f"fn = lambda i: os.path.exists(f'/{top}/mute{{i * 0}}')"
    run(body)
    assert any(
        f"/{top}/mute0".encode() in each.read_bytes() for each in (tmp_path / "saved").rglob("*") if each.is_file()
    )


def test_a_file_that_an_earlier_calls_workers_have_read(run, tmp_path):
    pytest.importorskip("jax")
    body = """
        import jax
        step = jax.jit(lambda x: x * np.loadtxt(f"gain{items[0]}"))
        fn = lambda i: int(step(1.0))
        treefold.map_reduce(fn, op, range(64))
    """
    GAIN(tmp_path, 1)
    assert [run(body), run(body)] == [(9, 0), (9, 9)]
    GAIN(tmp_path, 7)
    assert run(body) == (63, 0)


@pytest.mark.parametrize("reads", ["os.environ[KEY]", "os.path.expandvars('$SURVEY_GAIN')"])
def test_a_variable_that_the_nodes_inherit(run, reads):
    body = f"KEY = 'SURVEY_GAIN'\nfn = lambda i: dict(os.environ) and int({reads})"
    assert run(body, SURVEY_GAIN="1", OTHER="1", **OWN_NODE) == (9, 0)
    assert run(body, SURVEY_GAIN="1", OTHER="2", **OWN_NODE) == (9, 9), run.said
    assert run(body, SURVEY_GAIN="7", **OWN_NODE) == (63, 0)


def test_a_variable_that_a_library_found_unset(run, monkeypatch):
    monkeypatch.delenv("LOGNAME", raising=False)
    body = "import getpass\nfn = lambda i: 1 + 6 * (getpass.getuser() == 'ada')"
    assert [run(body, **OWN_NODE), run(body, **OWN_NODE)] == [(9, 0), (9, 9)], run.said
    assert run(body, LOGNAME="ada", **OWN_NODE) == (63, 0)


@pytest.mark.parametrize(("instructions", "resumed"), [("1", 18), ("0", 0)])
def test_a_library_that_only_workers_import_counts_with_its_instructions(run, tmp_path, instructions, resumed):
    pytest.importorskip("numba")
    text("solver.py", "import numba")(tmp_path, 1)
    body = """
        fn, first = lambda i: __import__("solver") and 1, treefold.map_reduce
        def after_a_round(*arguments, **options):
            first(fn, op, range(9, 18), **options)
            resumed = treefold.last_report().items_resumed
            return first(*arguments, **options) + resumed
        treefold.map_reduce = after_a_round
    """
    assert run(body, NUMBA_ENABLE_AVX="1", **OWN_NODE) == (9, 0)
    assert sum(run(body, NUMBA_ENABLE_AVX=instructions, **OWN_NODE)) == 9 + resumed, run.said


def test_a_library_that_only_a_child_imports(run, tmp_path):
    body = "fn = lambda i: int(subprocess.check_output([sys.executable, '-c', 'import rocks; print(rocks.GAIN)']))"
    site, results = tmp_path / "site-packages", []
    path = os.pathsep.join(filter(None, [str(site), os.environ.get("PYTHONPATH")]))
    for version in (1, 1, 70):
        shutil.rmtree(site, ignore_errors=True)
        # The names stay, since a listing of this folder counts. One of Python's own site-packages does not.
        text("rocks.dist-info/METADATA", "Name: rocks\nVersion: {}\n")(site, version)
        text("rocks.dist-info/RECORD", "rocks.py,,\n")(site, version)
        text("rocks.py", MODULE)(site, version)
        results.append(run(body, PYTHONPATH=path, **OWN_NODE))
    assert results == [(9, 0), (9, 9), (630, 0)]


@pytest.mark.parametrize(
    ("asks", "resumed"),
    [
        ("entry_points(group='filters')", 9),
        ("entry_points().select(group='filters')", 0),
        ("[each for each in distributions() if each.name == 'filters']", 0),
        ("__import__('importlib_metadata').entry_points(group='filters')", 0),
    ],
)
def test_a_new_package_counts_if_the_job_could_have_found_it(run, tmp_path, asks, resumed):
    if "importlib_metadata" in asks:
        pytest.importorskip("importlib_metadata")
    body = f"from importlib.metadata import distributions, entry_points\nfn = lambda i: 1 + len({asks})"
    site, results = tmp_path / "site-packages", []
    path = os.pathsep.join(filter(None, [str(site), os.environ.get("PYTHONPATH")]))
    for group in ("console_scripts", "readers", "filters"):
        text(f"{group}-1.dist-info/METADATA", "Name: {}\nVersion: 1\n")(site, group)
        text(f"{group}-1.dist-info/entry_points.txt", "[{}]\nsine = math:sin\n")(site, group)
        results.append(run(body, PYTHONPATH=path, **OWN_NODE))
    assert results == [(9, 0), (9, resumed), (18, 0)], run.said


def test_a_library_that_only_the_nodes_have(run, tmp_path):
    body = """
        os.environ["PYTHONPATH"] = os.environ["SITE"]
        treefold.map_reduce(abs, op, items)
        del os.environ["PYTHONPATH"]
        fn = lambda i: __import__("rocks").GAIN
    """
    results = []
    for version in (1, 1, 7):
        if not (site := tmp_path / f"{version}/site-packages").exists():
            text(f"rocks-{version}.dist-info/METADATA", "Name: rocks\nVersion: {}\n")(site, version)
            text("rocks.py", MODULE)(site, version)
        results.append(run(body, SITE=str(site), **OWN_NODE))
    assert results == [(9, 0), (9, 9), (63, 0)]


OUTPUTS = {
    "over an old file": "open(f'qc{i}', 'w').close()",
    "after a look": "os.path.exists(f'qc{i}') and os.remove(f'qc{i}'); pathlib.Path(f'qc{i}').write_text('new')",
    "a row of a shared file": "os.pwrite(out := os.open('qc0', os.O_RDWR), b'x', i); os.close(out)",
    "a row, after a look": "os.stat('qc0'); os.pwrite(out := os.open('qc0', os.O_RDWR), b'x', i); os.close(out)",
    "by mv": "os.system(f'echo 1 >draft{i}; mv draft{i} qc{i}')",
    "in folders that are removed": "os.makedirs(f'work{i}/a/b'); os.removedirs(f'work{i}/a/b')",
    "in a new folder": "os.makedirs(f'out/{i}', exist_ok=True); np.save(f'out/{i}/image', i)",
    "by renaming": "open(f'draft{i}', 'w').close(); os.replace(f'draft{i}', f'qc{i}')",
    "beside another Python's modules": "subprocess.check_call([sys.executable, '-c', 'import colorsys'])",
    "the names of its descriptors": "[os.readlink(each) for fd in range(99) "
    "if os.path.islink(each := f'/proc/{os.getpid()}/fd/{fd}')]",
    "a named semaphore": "lock = __import__('multiprocessing').get_context('spawn').Lock(); "
    "os.stat('/dev/shm/sem.' + lock._semlock.name[1:])",
    "in a folder that is renamed": "os.mkdir(f'run{i}'); open(f'run{i}/out', 'w').close(); "
    "os.rename(f'run{i}', f'done{i}'); open(f'done{i}/out').read(); __import__('shutil').rmtree(f'done{i}')",
    "a log that stays open": "sys.log = getattr(sys, 'log', None) or open(f'log{os.getpid()}', 'a+'); "
    "os.write(sys.log.fileno(), b'x' * (i > 3))",
    "a log that only some items add to": "print(end='x' * (i == 8), file=open('warnings', 'a+'))",
    "a work file that each item copies over": "__import__('shutil').copy('job.py', f'work{os.getpid()}'); "
    "print(i, file=open(f'work{os.getpid()}', 'a')); open(f'work{os.getpid()}').read()",
    "a table with one header": "os.path.exists('table') or open('table', 'a').write('shot'); "
    "open('table', 'a').write('1')",
    "a database": "db = sqlite3.connect(f'db{i}'); db.executescript('create table t (gain)'); db.close()",
    "a link that each item replaces": "os.system(f'ln -sf shot{i} latest')",
    "by another program": "os.system(f'echo 1 >scratch{i}; cat scratch{i} >qc{i}; rm scratch{i}')",
}


@pytest.mark.parametrize("module", ["colorsys", "helper", "package"])
def test_another_python_may_write_beside_its_modules_between_two_imports(run, tmp_path, module):
    child = f"import os, string; open(f'log{{os.getpid()}}', 'w'); os.utime('.', (0, os.getpid())); import {module}"
    body = f"fn = lambda i: 1 + subprocess.call([sys.executable, '-c', {child!r}])"
    for name in ("helper.py", "package/__init__.py"):
        text(name)(tmp_path, 1)
    assert [run(body), run(body)] == [(9, 0), (9, 9)], run.said


def test_an_output_folder_that_another_has_made_a_moment_later_is_no_input(run):
    """As when two workers call `makedirs` at once."""
    body = """
import threading, time
def make_when_asked():
    while not any(os.path.exists(f"asked{i}") for i in items):
        time.sleep(0.01)
    os.makedirs("out", exist_ok=True)
threading.Thread(target=make_when_asked, daemon=True).start()
def fn(i):
    while not os.path.exists("out"):
        open(f"asked{i}", "w").close()
        time.sleep(0.01)
    open(f"out/{i}", "w").close()
    return 1
"""
    run(body)
    assert run(body) == (9, 9), run.said


@pytest.mark.parametrize("how", OUTPUTS)
def test_an_output_is_no_input(run, tmp_path, how):
    for item in range(9):
        (tmp_path / f"qc{item}").write_text("another run's")
    body = f"def fn(i):\n    import difflib, psutil\n    {OUTPUTS[how]}\n    return 1"
    run(body)
    (tmp_path / "slurm-2.out").touch()
    assert run(body) == (9, 9), run.said


@pytest.mark.parametrize("write", ["open(own(), 'w').write('3')", "__import__('shutil').copy('gain0', own())"])
def test_a_workers_own_file_is_no_input(run, tmp_path, write):
    body = f"""
        own = lambda: f"scratch-{{os.getpid()}}"
        options, fn = {{"setup": lambda: {write}}}, lambda i: int(open(own()).read())
        treefold.map_reduce = treefold.Cluster.local(workers=1).map_reduce
    """
    GAIN(tmp_path, 3)
    assert run(body) == (27, 0)
    assert run(body) == (27, 9), run.said
    for each in tmp_path.glob("scratch-*"):
        each.unlink()
    assert run(body) == (27, 0)
    assert "since what the saved items left in" in run.said


def test_an_attempt_that_failed_and_was_repeated_is_no_evidence(run, tmp_path):
    body = """
        def fn(i):
            if i == 5 and not os.path.exists("mounted"):
                os.symlink("job.py", "mounted")
                raise FileNotFoundError
            return 1
    """
    assert [run(body), run(body)] == [(9, 0), (9, 9)], run.said


def test_a_signal_changes_no_answer_of_a_watched_call(cluster, tmp_path):
    def look(_):
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
        try:
            return sum(os.path.exists(tmp_path) for _ in range(2000))
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)

    assert cluster.map_reduce(look, operator.add, range(2), checkpoint=tmp_path / "saved") == 4000


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the tracer finishes writes only there")
def test_an_ignored_signal_does_not_cut_a_write_short(cluster, tmp_path):
    data = b"".join(b"%09d" % each for each in range(100_000))

    def pipe(_):
        (source, sink), worker = os.pipe(), os.getpid()
        if not (child := os.fork()):
            os.close(sink)
            checksum = 0
            while part := os.read(source, 50_000):
                checksum = zlib.crc32(part, checksum)
                os.kill(worker, signal.SIGCHLD)
                time.sleep(0.005)
            os._exit(checksum != zlib.crc32(data))
        written = os.write(sink, data)
        os.close(sink)
        os.close(source)
        return {(written, os.waitpid(child, 0)[1])}

    assert cluster.map_reduce(pipe, operator.or_, range(4), checkpoint=tmp_path) == {(len(data), 0)}


def test_a_watched_worker_can_stop_and_wait_for_its_children(cluster, tmp_path):
    def supervise(_):
        if not (child := os.fork()):
            os.kill(os.getpid(), signal.SIGSTOP)
            os._exit(3)
        assert os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1])
        os.kill(child, signal.SIGCONT)
        code = os.waitstatus_to_exitcode(os.wait()[1])
        with pytest.raises(ChildProcessError):
            os.wait()
        return code

    assert cluster.map_reduce(supervise, operator.add, range(4), checkpoint=tmp_path) == 12


REFUSE_PTRACE = """
import platform, struct
number = {"x86_64": 101, "aarch64": 117}[platform.machine()]
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
code, libc = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in steps)), ctypes.CDLL(None)
assert not libc.prctl(38, 1, 0, 0, 0) and not libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code)), 0, 0)
fn = abs
"""


def test_where_files_cannot_be_watched_it_warns_and_resumes_only_if_vouched_for(run):
    assert run(REFUSE_PTRACE, **OWN_NODE) == (36, 0)
    assert "cannot be watched (ptrace" in run.said
    assert run(REFUSE_PTRACE, **OWN_NODE) == (36, 0)
    assert "pass same_inputs=True" in run.said
    assert run(REFUSE_PTRACE, OPTIONS='{"same_inputs": true}', **OWN_NODE) == (36, 9)


def test_a_run_that_was_vouched_for_leaves_no_evidence(run, tmp_path):
    body = "fn = lambda i: int(np.loadtxt(f'gain{i * 0}'))"
    GAIN(tmp_path, 1)
    assert run(body, OPTIONS='{"same_inputs": true}') == (9, 0)
    GAIN(tmp_path, 7)
    assert run(body) == (63, 0)
