"""EXPECTED: what the imported text gives, or a refusal. With --control, treefold is imported before the module."""

import importlib
import sys
from pathlib import Path

TEXT = "import csv\ncsv.field_size_limit({})\nlimit = lambda shot: csv.field_size_limit()"
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path.cwd()))
if "--control" in sys.argv:
    importlib.import_module("treefold")
Path("picks.py").write_text(TEXT.format(4000))
picks = importlib.import_module("picks")
Path("picks.py").write_text(TEXT.format(1000))
treefold = importlib.import_module("treefold")
try:
    sys.exit(treefold.map_reduce(picks.limit, max, range(2)) != 4000)
except treefold.InputChanged:
    sys.exit(0)
