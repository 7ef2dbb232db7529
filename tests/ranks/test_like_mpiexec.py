"""A group gives what the same program gives under `mpiexec`, or the call says why it cannot."""

import functools
import glob
import importlib.util
import ipaddress
import operator
import subprocess
import sys

import pytest

import treefold
from tests.ranks import plain_programs as programs
from tests.ranks.mpis import nodes_with, variables_for

TWO = {"ranks_per_worker": 2}
only_mpich = pytest.mark.parametrize("mpi", ["mpich"], indirect=True)


def test_no_process_of_a_group_listens_beyond_loopback(cluster):
    addresses = cluster.map_reduce(programs.listeners, operator.add, [0], **TWO)
    assert addresses and all(ipaddress.ip_address(each).is_loopback for each in addresses)


@only_mpich
@pytest.mark.parametrize(("mode", "how"), [("binary", "raises"), ("text", "raises"), ("text", "dies")])
def test_one_ranks_failure_does_not_hide_anothers_half_record(cluster, tmp_path, mode, how):
    fn = functools.partial(programs.append_a_record, tmp_path, mode, how)
    with pytest.raises(treefold.JobError, match=r"rank 1 .*, and rank 0 may have left half a record in .*records"):
        cluster.map_reduce(fn, operator.add, [0], **TWO)


@only_mpich
@pytest.mark.parametrize(("mode", "ignored"), [("lines", "other"), ("binary", "records")])
def test_but_whole_lines_and_ignored_files_let_the_item_be_retried(cluster, tmp_path, mode, ignored):
    fn = functools.partial(programs.append_a_record, tmp_path, mode, "raises")
    assert cluster.map_reduce(fn, operator.add, [0], ignore_files=[tmp_path / ignored], **TWO) == 1


@pytest.mark.parametrize(
    ("fn", "wanted"),
    [(programs.add_the_slabs_in_tmpdir, 9), (programs.correlate, 1800), (programs.sum_over_a_grid, 6)],
)
def test_ranks_share_a_tmpdir_and_make_their_cached_calls_together(cluster, fn, wanted):
    for _ in range(2):
        assert cluster.map_reduce(fn, operator.add, range(3), timeout=120, **TWO) == wanted


HEAD = """
import functools
from tests.ranks.items import world as real

class comm:
    rank, size = 0, 1
    Get_rank, bcast = staticmethod(int), staticmethod(abs)

model = range(10)
"""
FROM_A_WORLD_OF_ONE = {
    "rank": "rank = comm.Get_rank()\nfn = lambda shot: rank",
    "who": "mpi = comm\nwho = mpi.Get_rank()\nfn = lambda shot: who",
    "slab": "rank, size = comm.rank, comm.size\nslab = model[rank::size]\nfn = lambda shot: sum(slab)",
    "mine": "def cut():\n    return model[comm.rank :]\nmine = cut()\nfn = lambda shot: sum(mine)",
    "me": "def init():\n    global me\n    me = comm.rank\ninit()\nfn = lambda shot: me",
    "place": "def make():\n    place = comm.rank\n    return lambda shot: place\nfn = make()",
    "lo": "if comm.rank == 0:\n    lo = 0\nelse:\n    lo = 5\nfn = lambda shot: lo",
    "is_root": "is_root = False\nif comm.rank == 0:\n    is_root = True\nfn = lambda shot: is_root",
    "asked": "asked = getattr(comm, 'Get_rank')()\nfn = lambda shot: asked",
    "rows": "rows = []\nfor row in model[comm.rank :]:\n    rows.append(row)\nfn = lambda shot: sum(rows)",
    "fn": "def fn(shot, rank=comm.rank):\n    return rank",
    "Solver.at": "class Solver:\n    at = comm.rank\nfn = lambda shot: Solver.at",
    "Solver.parts": "class Solver:\n    def __init__(self):\n        self.parts = comm.size\n"
    "    def run(self, shot):\n        return self.parts\nfn = Solver().run",
    "Solver.slab": "class Solver:\n    @functools.cached_property\n    def slab(self):\n"
    "        return model[comm.rank :]\nsolver = Solver()\nsolver.slab\nfn = lambda shot: sum(solver.slab)",
}
SOUND = """
rank = comm.rank
weight = 2 + rank
weight = comm.bcast(weight)

def floor():
    return comm.rank

import math
size = math.floor(len(model))

class Solver:
    def __init__(self):
        comm = real()
        self.rank = comm.rank

    @functools.cached_property
    def slab(self):
        comm = real()
        size = comm.size
        return model[self.rank :: size]

def whole():
    return 3 if comm.rank == 0 else None

factor = whole()
if rank == 0:
    unit = 1

def share(count, parts):
    return count // parts

rows, one = share(10, comm.size), share(10, 10)

def fn(shot):
    return real().reduce(sum(Solver().slab) * weight * size * factor * unit * one)
"""


@pytest.fixture
def fn_of(tmp_path, monkeypatch):
    def load(text):
        (tmp_path / f"{tmp_path.name}.py").write_text(HEAD + text)
        monkeypatch.syspath_prepend(tmp_path)
        return importlib.import_module(tmp_path.name).fn

    yield load
    del sys.modules[tmp_path.name]


@only_mpich
@pytest.mark.parametrize("name", FROM_A_WORLD_OF_ONE)
def test_what_the_caller_took_from_its_rank_is_refused(cluster, fn_of, name):
    with pytest.raises(treefold.NotSerializable, match=f"{name}` holds what comes from"):
        cluster.map_reduce(fn_of(FROM_A_WORLD_OF_ONE[name]), operator.add, [0], **TWO)


@only_mpich
def test_what_ranks_work_out_themselves_or_have_alike_is_not(cluster, fn_of):
    assert cluster.map_reduce(fn_of(SOUND), operator.add, [0], **TWO) == 45 * 60


@only_mpich
def test_a_module_that_only_ranks_import_has_each_ones_own_rank(cluster, fn_of, tmp_path):
    (tmp_path / "own_rank.py").write_text("from mpi4py import MPI\nrank = MPI.COMM_WORLD.rank")
    fn = fn_of("def fn(shot):\n    import own_rank\n    return real().gather(own_rank.rank)")
    assert cluster.map_reduce(fn, operator.add, range(2), **TWO) == [0, 1, 0, 1]


TRIES_A_SHOT = """
import functools, numpy as np, treefold
from mpi4py import MPI

rank = MPI.COMM_WORLD.rank

@functools.cache
def slab():
    return np.array_split(whole(), MPI.COMM_WORLD.size)[MPI.COMM_WORLD.rank]

@functools.cache
def whole():
    return MPI.COMM_WORLD.bcast(np.arange(10))

def energy(shot):
    return MPI.COMM_WORLD.reduce(slab().sum())

def call(fn):
    try:
        print(cluster.map_reduce(fn, treefold.add, [0], ranks_per_worker=2, timeout=120))
    except treefold.JobError as error:
        print(" ".join(str(error).split()))

with treefold.Cluster.local(1, 2) as cluster:
    assert energy(0) == 45
    call(energy)
    slab.cache_clear()
    call(energy)
    call(lambda shot: rank or None)
"""


def test_the_callers_cached_entry_counts_only_if_each_rank_gets_the_same(mpi, tmp_path, monkeypatch):
    for name, value in variables_for(mpi, mpi, tmp_path).items():
        monkeypatch.setenv(name, value)
    (tmp_path / "script.py").write_text(TRIES_A_SHOT)
    refused, right, by_rank = subprocess.check_output([sys.executable, tmp_path / "script.py"], text=True).splitlines()
    assert "slab.cache_clear()" in refused and right == "45" and "`rank` holds what comes from" in by_rank


SPLITS_IN_THE_CALLER = """
import functools, treefold
from devito import Function, Grid, configuration

configuration["mpi"] = True
make = lambda: Function(name="field", grid=Grid((8, 8)))
field, cached = make(), functools.cache(make)
cached()
with treefold.Cluster.local(1, 2) as cluster:
    for fn in (lambda shot: field.shape and None, lambda shot: cached().shape and None):
        try:
            cluster.map_reduce(fn, treefold.add, [0], ranks_per_worker=2)
        except treefold.NotSerializable as error:
            print(error)
"""


def test_a_grid_that_the_caller_has_split_is_refused(tmp_path):
    variables_for("mpich", "mpich", tmp_path)
    if not importlib.util.find_spec("devito"):
        pytest.skip("needs Devito")
    assert subprocess.check_output([sys.executable, "-c", SPLITS_IN_THE_CALLER]).count(b"for its world of one") == 2


def test_ranks_start_under_a_node_that_open_mpi_launched(tmp_path, monkeypatch):
    monkeypatch.setenv("OMPI_UNIVERSE_SIZE", "1")
    with nodes_with("openmpi", "openmpi", tmp_path, nodes=1, workers=2) as cluster:
        assert cluster.map_reduce(programs.sum_over_a_grid, operator.add, [4], **TWO) == 8


def test_a_plain_job_that_loads_mpi_outlives_a_worker_saves_and_leaves_no_segment(tmp_path):
    (pids := tmp_path / "pids").mkdir()
    with nodes_with("mpich", "mpich", tmp_path, nodes=1, workers=1) as cluster:
        fn = functools.partial(programs.die_once_with_mpi_loaded, pids)
        assert cluster.map_reduce(fn, operator.add, range(5)) == 10
        assert cluster.map_reduce(programs.size_of_the_world, operator.add, range(5), checkpoint=tmp_path / "c") == 5
    assert not [it for each in pids.glob("[0-9]*") for it in glob.glob(f"/dev/shm/mpich_shm_{int(each.name):x}_*")]
