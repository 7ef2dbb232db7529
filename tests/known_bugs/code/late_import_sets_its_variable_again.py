"""A variable that the script sets after the first call stands, though a module that only fn imports sets it too.

--control imports the module in the script.
"""

import operator
import os
import pathlib
import sys

import treefold

IS_CONTROL = "--control" in sys.argv
pathlib.Path("survey.py").write_text("import os\nos.environ['GAIN'] = '2'\n")
sys.path.insert(0, os.getcwd())


def fn(shot):
    import survey

    return int(survey.os.environ["GAIN"])


if IS_CONTROL:
    fn(0)
treefold.map_reduce(fn, operator.add, range(8))
os.environ["GAIN"] = "5"
got, expected = treefold.map_reduce(fn, operator.add, range(8)), 40
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
