"""fn can read a resource of a folder that has no __init__.py through importlib.resources, as the caller can."""

import importlib.resources
from pathlib import Path

from _module import CONTROL, compare, module

Path("tables").mkdir()
Path("tables/gain.txt").write_text("3")
if CONTROL:
    Path("tables/__init__.py").touch()
module("anything", "")
compare(lambda i: int(importlib.resources.files("tables").joinpath("gain.txt").read_text()), range(4))
