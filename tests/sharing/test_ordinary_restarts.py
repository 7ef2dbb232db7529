"""Ordinary scripts end with an uninterrupted run's answers and files, wherever they are killed, and are not stopped."""

import os
import signal
import textwrap

import numpy as np
import pytest

from tests.sharing.test_submit import Site, printed

pytestmark = pytest.mark.timeout(600)
HEAD = """
import contextlib, glob, logging, shutil, threading
KILL = dict(enumerate(sys.argv[1].split(), 1)).get(ATTEMPT)

def reach(point):
    if point == KILL:
        os.kill(os.getpid(), signal.SIGKILL)

def turns():
    for turn in range(4):
        if KILL == f"in-{turn}":
            threading.Timer(0.5, reach, [KILL]).start()
        yield turn
        reach(f"after-{turn}")

def call(item, **options):
    def slowly(shot):
        return [item(shot), time.sleep(0.2)][0]
    value = treefold.map_reduce(slowly, operator.add, range(8), **options)
    print("answer", value)
    return value

model = np.load("start.npy")
"""
SCRIPTS = {
    "models-rows-plots": """
        import matplotlib.figure
        os.makedirs("results", exist_ok=True)
        shots = sorted(glob.glob("data/*.npy"))
        for turn in turns():
            model = model + call(lambda shot: float(np.load(shots[shot]) * model))
            np.save(f"results/model_{turn:03}.npy", model)
            np.save("results/latest.npy", model)
            with open("results/misfit.csv", "a") as rows:
                print(turn, model, file=rows)
            figure = matplotlib.figure.Figure()
            figure.add_subplot().plot(np.loadtxt("results/misfit.csv", ndmin=2))
            figure.savefig(f"results/misfit_{turn:03}.png")
    """,
    "a-file-for-each-item": """
        for turn in turns():
            os.makedirs(f"results/{turn}", exist_ok=True)
            call(lambda shot: np.save(f"results/{turn}/{shot}.npy", model + shot) or 1)
            model = sum(np.load(each) for each in sorted(glob.glob(f"results/{turn}/*.npy")))
            np.save(f"model_{turn:03}.npy", model)
    """,
    "cleared-results-and-a-log": """
        shutil.rmtree("results", ignore_errors=True)
        os.makedirs("results")
        logging.basicConfig(filename="results/run.log", level=logging.INFO, format="%(message)s")
        def item(shot):
            np.save(f"results/{turn}-{shot}.npy", model + shot)
            logging.info("turn %d, shot %d", turn, shot)
            return shot
        for turn in turns():
            model = model + call(item) + len(os.listdir("results"))
            logging.info("turn %d, model %s", turn, model)
    """,
    "one-model-file": """
        for turn in turns():
            np.save("start.npy", np.load("start.npy") + call(lambda shot: float(np.load("start.npy") * shot)))
    """,
    "items-make-their-folder": """
        def item(shot):
            os.makedirs(f"results/{turn}", exist_ok=True)
            with treefold.output(f"results/{turn}/{shot}.txt") as name:
                pathlib.Path(name).write_text(f"{model + shot}")
            return shot
        for turn in turns():
            model = model + call(item)
    """,
    "hdf5-and-sqlite": """
        import h5py, sqlite3
        pathlib.Path("misfits.db").unlink(missing_ok=True)
        with h5py.File("models.h5", "w") as models, contextlib.closing(sqlite3.connect("misfits.db")) as misfits:
            misfits.execute("create table misfits (value)")
            for turn in turns():
                models[f"{turn}"] = model = model + call(lambda shot: float(model * shot))
                misfits.execute("insert into misfits values (?)", [float(model)])
                misfits.commit()
                print("answer", len(models), *misfits.execute("select count(*) from misfits").fetchone())
    """,
    "imap": """
        os.makedirs("results", exist_ok=True)
        def item(shot):
            np.save(f"results/{turn}-{shot}.npy", np.load("results/model.npy") + shot)
            return time.sleep(0.2) or shot
        for turn in turns():
            np.save("results/model.npy", model)
            model = sum(np.load(f"results/{turn}-{shot}.npy") for shot in treefold.imap(item, range(8)))
            print("answer", model)
    """,
    "own-checkpoint": """
        os.makedirs("results", exist_ok=True)
        for turn in turns():
            model = model + call(lambda shot: np.save(f"results/{turn}-{shot}.npy", model) or 1, checkpoint="saved")
            np.save(f"model_{turn:03}.npy", model)
    """,
}
MORE_KILLS = ["after-2", "in-2", "in-3 after-1"] * bool(os.getenv("CI_FULL"))
KILLS = {False: ["in-2 after-3", *MORE_KILLS], True: MORE_KILLS or ["after-2"]}
"""By whether the folder has old results."""


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    yield (site := Site(tmp_path_factory.mktemp("site")))
    site.stop_node(signal.SIGINT)


def files_in(folder):
    """Items' records come in any order."""
    paths = (path for path in folder.rglob("*") if "saved" not in path.parts and path.name != "script.py")
    files = {str(path.relative_to(folder)): path.is_file() and path.read_bytes() for path in paths}
    return {name: sorted(it.splitlines()) if name.endswith(".log") else it for name, it in files.items()}


def run(site, folder, script, kills):
    row, log = site.outcome(site.submit(folder, HEAD + textwrap.dedent(SCRIPTS[script]), kills))
    return row, printed(log.rpartition(" begins on ")[2], "answer"), files_in(folder)


@pytest.mark.parametrize("script", SCRIPTS)
def test_an_ordinary_script_restarts_unaided(site, tmp_path, script):
    """In a new folder, and over the results of an earlier submission that began with another model."""
    pytest.importorskip("h5py")
    pytest.importorskip("matplotlib")
    for has_old_results, plans in KILLS.items():
        ends = []
        for number, kills in enumerate(["", *plans]):
            (folder := tmp_path / f"{has_old_results}-{number}" / "data").mkdir(parents=True)
            for shot in range(8):
                np.save(folder / f"{shot}.npy", shot + 1.0)
            if has_old_results:
                os.system(f"cp -a {tmp_path}/False-0/. {folder.parent}; rm -rf {folder.parent}/saved")
            np.save(folder.parent / "start.npy", 2.0 + has_old_results)
            row, *ended = run(site, folder.parent, script, kills)
            assert (row["state"], row["attempt"]) == ("finished", 1 + len(kills.split())), row
            ends.append(ended)
        assert ends == ends[:1] * len(ends)
