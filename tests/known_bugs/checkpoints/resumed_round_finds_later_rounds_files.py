"""A script lists a folder after a round that has resumed, and finds the next round's files. --control: no kill."""

import subprocess
import sys
from pathlib import Path

SCRIPT = """
import operator, os, sys
from pathlib import Path
import treefold

for step in range(2):
    fn = lambda shot: Path(f"picks/{step}-{shot}").write_text("pick")
    treefold.map_reduce(fn, operator.add, range(8), checkpoint="saved")
    print(len(os.listdir("picks")), flush=True)
if sys.argv[1:]:
    os.kill(os.getpid(), 9)
"""

Path("picks").mkdir()
Path("rounds.py").write_text(SCRIPT)
if "--control" not in sys.argv:
    subprocess.run([sys.executable, "rounds.py", "killed"], check=False)
assert subprocess.check_output([sys.executable, "rounds.py"], text=True).split() == ["8", "16"]
