"""Only workers import a module that replaces a variable, which the script sets before each call. --control: once."""

import os
import pathlib
import sys
import tempfile

import treefold

CONTROL = "--control" in sys.argv
folder = tempfile.TemporaryDirectory()
pathlib.Path(folder.name, "solver.py").write_text("import os\nos.environ['GAIN'] = '2'")
sys.path.insert(0, folder.name)


def fn(_):
    import solver  # noqa: F401

    return os.environ["GAIN"]


def program(run):
    for step in range(2):
        if not (CONTROL and step):
            os.environ["GAIN"] = "5"
        yield run()


with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    try:
        got = [*program(lambda: cluster.map_reduce(fn, max, [0]))]
    except treefold.InputChanged as error:
        print("refused:", error)
        sys.exit(CONTROL)
print(got, "and the loop gives", wanted := [*program(lambda: fn(0))])
sys.exit(got != wanted)
