"""A module's model takes only the last 30 days, and the job is refused. `--control` has a fixed first day."""

import importlib
import operator
import pathlib
import sys
import tempfile

import treefold

folder = tempfile.TemporaryDirectory()
first = "datetime(2020, 1, 1)" if "--control" in sys.argv else "datetime.now() - timedelta(days=30)"
pathlib.Path(folder.name, "models.py").write_text(f"""
from datetime import datetime, timedelta
import pydantic
class Shot(pydantic.BaseModel):
    x: int
    fired: datetime | None = pydantic.Field(None, ge={first})
""")
sys.path.insert(0, folder.name)
models = importlib.import_module("models")

with treefold.Cluster.local(workers=2) as cluster:
    assert cluster.map_reduce(lambda i: models.Shot(x=i).x, operator.add, range(8)) == 28
