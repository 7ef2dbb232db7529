"""Items' rows have the format of the script's console sink, which has replaced a module's.

--control has a module that adds no sink.
"""

import pathlib
import subprocess
import sys
import tempfile

MODULE = f"""
import sys
from loguru import logger
{"" if "--control" in sys.argv else "logger.add(sys.stdout)"}
def migrate(shot):
    logger.info("row")
    return shot
"""
SCRIPT = """
import sys, treefold, physics
from loguru import logger
logger.remove()
logger.add(sys.stdout, format="survey {message}")
treefold.map_reduce(physics.migrate, max, range(8))
"""
with tempfile.TemporaryDirectory() as folder:
    pathlib.Path(folder, "physics.py").write_text(MODULE)
    pathlib.Path(folder, "main.py").write_text(SCRIPT)
    rows = subprocess.check_output([sys.executable, "main.py"], cwd=folder, text=True).count("survey row")
print(f"got {rows}; expected 8")
sys.exit(rows != 8)
