"""A log has the loop's lines, whether the script or the job's own code sets it up."""

import os
import subprocess
import sys

import pytest

SCRIPT = """
import functools, logging, logging.config, operator, pathlib, sys, warnings
import treefold
def run(fn, count=8):
    if sys.argv[1] == "loop":
        return [*map(fn, range(count))]
    treefold.map_reduce(lambda i: fn(i) or 0, operator.add, range(count))
"""
GUARDED = """
def log():
    logger = logging.getLogger("qc")
    if not {}:
        logger.addHandler(logging.FileHandler("shots.log", "{}"))
    return logger
"""
TWICE = """
for _ in range(2):
    run(lambda i: log().warning(i))
"""
PROGRAMS = {
    "the script has set it up": GUARDED.format("logger.handlers", "w") + "log().warning('start')" + TWICE,
    "nothing has set it up": GUARDED.format("logger.hasHandlers()", "a") + TWICE,
    "a cached function sets it up": "@functools.cache" + GUARDED.format("False", "a") + TWICE,
    "basicConfig in fn": 'run(lambda i: logging.basicConfig(filename="shots.log", level="INFO") or logging.info(i))',
    "a level that fn sets": """
logging.basicConfig(filename="shots.log")
run(lambda i: logging.getLogger("qc").setLevel("INFO") or logging.getLogger("qc.shots").info(i))
logging.getLogger("qc").setLevel(logging.NOTSET)
run(lambda i: logging.getLogger("qc.shots").info(i))
""",
    "captured warnings": """
logging.basicConfig(filename="shots.log", format="%(name)s")
logging.captureWarnings(True)
run(lambda i: warnings.warn(f"dead trace {i}"))
run(lambda i: warnings.warn(f"noisy trace {i}"))
logging.captureWarnings(False)
run(lambda i: warnings.warn(f"late trace {i}"))
""",
    "loguru": """
import threading
from loguru import logger
logger.add("shots.log", format="{level} {extra[shot]} {message}", level="INFO")
run(lambda i: logger.debug("no") or logger.bind(shot=i, lock=threading.Lock()).info("{}%", i))
""",
    "rows that all workers append": """
table = functools.cache(lambda: open("shots.log", "a"))
run(lambda i: print(i, "shot", i / 2, file=table()), 50_000)
table().close()
""",
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_it_has_the_loops_lines(name, standing, tmp_path):
    if name == "loguru":
        pytest.importorskip(name)

    def lines(how):
        (folder := tmp_path / how).mkdir()
        (folder / "main.py").write_text(SCRIPT + PROGRAMS[name])
        subprocess.run([sys.executable, "main.py", how], cwd=folder, env=os.environ | standing, check=True)
        return sorted((folder / "shots.log").read_text().splitlines())

    expected, got = lines("loop"), lines("treefold")
    assert expected and (len(got), {*got} ^ {*expected}) == (len(expected), set())
