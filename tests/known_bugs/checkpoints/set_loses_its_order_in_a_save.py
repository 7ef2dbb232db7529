"""A result that is a set of numbers has the same order after a resume. With --control its members never collide."""

import subprocess
import sys
from pathlib import Path

SHIFT = 0 if "--control" in sys.argv else 10
SCRIPT = f"""
import operator, os
import treefold

fn = lambda shot: {{shot * 7 % 8 << {SHIFT}, 8 + shot * 3 % 8 << {SHIFT}}}
shots = treefold.map_reduce(fn, operator.or_, range(8), checkpoint="saved")
print(list(shots), flush=True)
os.kill(os.getpid(), 9)
"""

Path("job.py").write_text(SCRIPT)
first, resumed = (subprocess.run([sys.executable, "job.py"], stdout=subprocess.PIPE).stdout for _ in range(2))
assert first and first == resumed, (first, resumed)
