"""An exit handler's output is written, or the job is refused, whichever function of a library it writes with.

--control writes with one that treefold knows.
"""

import atexit
import pathlib
import shutil
import sys

import treefold

IS_CONTROL = "--control" in sys.argv


def migrate(shot):
    if IS_CONTROL:
        atexit.register(lambda: pathlib.Path("rows").write_text("row"))
    else:
        atexit.register(lambda: shutil.copyfile("draft", "rows"))
    return shot


pathlib.Path("draft").write_text("row")
with treefold.Cluster.local(1, 1) as cluster:
    try:
        cluster.map_reduce(migrate, max, [0])
    except treefold.JobError as error:
        print(error)
        sys.exit(0)
sys.exit(not pathlib.Path("rows").exists())
