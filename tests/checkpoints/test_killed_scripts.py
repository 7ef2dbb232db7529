"""A killed script that is run again ends with the files of an uninterrupted run."""

import json
import os
import signal
import subprocess
import sys

import pytest

from tests.memory.gauge import wait_until

KILLED = """
import functools, glob, operator, os, pathlib, shutil, time
import treefold
def call(fn, is_last=True, **options):
    def watch(progress):
        if is_last and os.environ.get("DIES") and progress.items_saved:
            os.kill(os.getpid(), 9)
    def mapped(i):
        fn(i)
        return 0
    treefold.map_reduce(mapped, operator.add, range(32), checkpoint="saved", progress=watch, **options)
    if is_last and os.environ.get("DIES"):
        os.kill(os.getpid(), 9)
def write(k, i):
    pathlib.Path(f"out/{i}").write_text(str(k))
def write_hdf5(k, i):
    with h5py.File(f"out/{i}", "w") as file:
        file.attrs["k"] = k
def look_and_write(k, i):
    os.path.exists(f"out/{i}") and os.remove(f"out/{i}")
    write(k, i)
def log(i, path=None):
    with open(path or f"out/log{os.getpid()}", "a") as file:
        print(i, file=file)
def rounds(write, before=lambda: None, after=lambda: None):
    for k in (1, 2, 3):
        before()
        call(functools.partial(write, k), k == 3)
        after()
def wipe():
    shutil.rmtree("out")
    os.mkdir("out")
total = lambda: sum(int(open(f"out/{i}").read()) for i in range(32))
os.makedirs("out", exist_ok=True)
STEPS
print(result)
"""
RESTARTS = {
    "rounds of HDF5 files": (
        "import h5py; rounds(write_hdf5); result = sum(h5py.File(f'out/{i}').attrs['k'] for i in range(32))",
        96,
    ),
    "a shared log": ("call(lambda i: log(i, 'out/log')); result = len({*open('out/log')})", 32),
    "outputs that another program has removed": (
        "os.system('rm -r out'); os.mkdir('out'); call(functools.partial(write, 1)); result = 0",
        0,
    ),
    "a sticky folder that the script clears": (
        "os.chmod('out', 0o1777); [*map(os.remove, glob.glob('out/*'))]; call(functools.partial(write, 1))\n"
        "result = sum(int(open(each).read()) for each in glob.glob('out/*'))",
        32,
    ),
    "rounds that look before they write": (
        "rounds(look_and_write); result = total()",
        96,
    ),
    "rounds that the script reads": (
        "seen = []; rounds(write, after=lambda: seen.append(total())); result = sum(seen)",
        192,
    ),
    "a folder that each round wipes first": ("rounds(write, before=wipe); result = total()", 96),
    "a folder that the script wipes first": ("wipe(); call(functools.partial(write, 1)); result = total()", 32),
    "files that the script removes by name": (
        "rounds(write, after=lambda: [os.remove(f'out/{i}') for i in range(32)]); result = len(os.listdir('out'))",
        0,
    ),
    "a first round that starts afresh": (
        "call(functools.partial(write, os.getpid()), False); call(functools.partial(write, 2)); result = total()",
        64,
    ),
    "a first round that starts afresh, before two that need not": (
        "[call(functools.partial(write, k), False) for k in (os.getpid(), 1, 2)]; call(abs); result = total()",
        64,
    ),
    "a log": ("call(log); result = len({line for each in glob.glob('out/log*') for line in open(each)})", 32),
    "a log that the script adds to": (
        "[log(0, each) for each in glob.glob('out/log*')]; call(log)\n"
        "result = treefold.last_report().items_resumed > 0",
        True,
    ),
    "a finished call's log that the script adds to": (
        "[log(0, each) for each in glob.glob('out/log*')]; call(log, False)\n"
        "result = treefold.last_report().items_resumed; call(abs)",
        32,
    ),
    "a finished call's ignored log": (
        "[log(0, each) for each in glob.glob('out/log*')]; call(log, False, ignore_files=['out/log*'])\n"
        "result = treefold.last_report().items_resumed; call(abs)",
        32,
    ),
    "a log that the script adds to and reads": (
        "logs = lambda: glob.glob('out/log*'); [log(0, each) for each in logs()]; call(log)\n"
        "result = len({line for each in logs() for line in open(each)})",
        32,
    ),
    "a listing after the script has cleared up": (
        "call(functools.partial(write, 1), False); [*map(os.remove, glob.glob('out/1*'))]\n"
        "call(lambda i, run=os.getpid(): os.listdir('out')); result = len(os.listdir('out'))",
        21,
    ),
    "an item that the script tries first": (
        "write(1, 0); call(functools.partial(write, 1)); result = total()",
        32,
    ),
    "folders that the script renames": (
        "def keep(k): shutil.rmtree(f'round{k}', ignore_errors=True); os.rename('out', f'round{k}'); os.mkdir('out')\n"
        "for k in (1, 2): call(lambda i: write(k, f'{k}_{i}'), k == 2); keep(k)\n"
        "result = len(glob.glob('round1/1_*') + glob.glob('round2/2_*'))",
        64,
    ),
    "work files that the script lists, and removes after another call": (
        "call(functools.partial(write, 1), False); names = glob.glob('out/*'); call(abs, False)\n"
        "[*map(os.remove, names)]; call(bool); result = len(names)",
        32,
    ),
    "rounds that list their files only to keep the last": (
        "old = lambda k: [each for each in glob.glob('out/*') if each < f'out/{k}']\n"
        "for k in range(4): call(lambda i: write(k, f'{k}_{i}'), k == 3); [*map(os.remove, old(k))]\n"
        "result = len(os.listdir('out'))",
        32,
    ),
    "work folders that the script removes": (
        "def work(k, i): os.makedirs(f'out/{k}', exist_ok=True); write(k, f'{k}/{i}')\n"
        "for k in (1, 2): call(functools.partial(work, k), k == 2); shutil.rmtree(f'out/{k}')\n"
        "result = len(os.listdir('out'))",
        0,
    ),
    "work files that the script counts, and wipes": (
        "call(functools.partial(write, 1), False); result = len(os.listdir('out')); wipe(); call(abs)",
        32,
    ),
    "work files that the script counts, and lists again to remove them": (
        "call(functools.partial(write, 1), False); result = len(os.listdir('out'))\n"
        "[*map(os.remove, glob.glob('out/*'))]; call(abs)",
        32,
    ),
    "work files that the script lists only to remove them": (
        "call(functools.partial(write, 1), False); [*map(os.remove, glob.glob('out/1*') + glob.glob('out/[!1]*'))]\n"
        "call(abs); result = len(os.listdir('out'))",
        0,
    ),
    "work files that a recursive glob finds for removal": (
        "call(functools.partial(write, 1), False); [*map(os.remove, glob.glob('out/**/*', recursive=True))]\n"
        "call(lambda i: write(2, f'2_{i}'), False); [*map(os.remove, sorted(pathlib.Path('out').rglob('2_*')))]\n"
        "call(abs); result = len(os.listdir('out'))",
        0,
    ),
    "outputs behind a link in a run folder that the script clears": (
        "shutil.rmtree('runs', ignore_errors=True); os.mkdir('runs')\n"
        "def link(): os.mkdir(own := f'runs/{os.getpid()}'); os.symlink('../../out', f'{own}/to')\n"
        "call(lambda i: write(1, f'../runs/{os.getpid()}/to/{i}'), setup=link); result = total()",
        32,
    ),
    "folders that the script renames unless it has done so": (
        "for k in (1, 2, 3):\n"
        "    os.makedirs('out', exist_ok=True); call(lambda i: write(k, f'{k}_{i}'), k == 3)\n"
        "    if not os.path.exists(f'round{k}'):\n"
        "        # Only once.\n\n        os.getpid()\n"
        "        shutil.move('out', f'round{k}')\n"
        "result = max(len(os.listdir(f'round{k}')) for k in (1, 2, 3))",
        32,
    ),
    "verified items": ("call(functools.partial(write, 1), verify=2); result = total()", 32),
}
MAY_RESUME = "outputs behind a link in a run folder that the script clears"
"""A link is an output of its worker's first task, which the first save need not have."""
RESTARTS["a finished call's " + MAY_RESUME] = (
    RESTARTS[MAY_RESUME][0].replace("setup=link)", "False, setup=link); call(abs)"),
    32,
)
RESUMED_CALLS = {
    MAY_RESUME: 1,
    "a log": 1,
    "a shared log": 1,
    "a log that the script adds to": 1,
    "a log that the script adds to and reads": 1,
    "a finished call's ignored log": 2,
    "an item that the script tries first": 1,
    "verified items": 1,
}


def are_idle(nodes):
    status = subprocess.check_output([sys.executable, "-m", "treefold", "status", "--json"], env=os.environ | nodes)
    return not any(node["jobs"] for node in json.loads(status))


class Refused(Exception):
    pass


is_refused = pytest.mark.xfail(raises=Refused, strict=True, reason="the script has changed its saved items' outputs")
MARKS = dict.fromkeys(RESTARTS.keys() - RESUMED_CALLS, is_refused) | {MAY_RESUME: is_refused(strict=False)}


@pytest.mark.parametrize("how", [pytest.param(it, marks=MARKS.get(it, ())) for it in RESTARTS])
def test_a_restart_ends_unaided(start_script, nodes, tmp_path, how):
    steps, expected = RESTARTS[how]
    if "h5py" in steps:
        pytest.importorskip("h5py")
    (tmp_path / "job.py").write_text(KILLED.replace("STEPS", steps))
    (first := start_script(DIES="1")).communicate()
    assert first.returncode == -signal.SIGKILL
    if any(word in steps for word in ("wipe", "rm -r", "rmtree")):  # The old job would write there meanwhile.
        wait_until(lambda: are_idle(nodes))
    printed, said = start_script().communicate()
    if not printed and "InputChanged: the checkpoint is kept" in said:
        raise Refused(said)
    assert (printed, said.count("resuming with")) == (f"{expected}\n", RESUMED_CALLS.get(how)), said
