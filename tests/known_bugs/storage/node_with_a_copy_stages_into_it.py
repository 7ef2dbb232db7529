"""Expected: with no shared disk, the caller writes for a node that has only a copy of the Zarr folder.

Each machine copies the working folder as it boots. The first is lost during the map, and a second takes its place.
With --control the second has made its copy before the call. It needs root.
"""

import os
import secrets
import shutil
import socket
import subprocess
import sys
import time

import _storage_rig as rig
import numpy as np
import zarr

import treefold

SHAPE, HERE = (64, 1000), os.getcwd()
os.environ["TREEFOLD_KEY"], started = secrets.token_hex(32), []


def migrate(shot):
    time.sleep(0.5)
    return treefold.Window(np.ones((8, 1000), "f4"), (8 * shot, 0), SHAPE)


def start(copy):
    mounting = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" project && exec "$@"', copy]
    node = [sys.executable, "-m", "treefold", "node", "--listen", address, "--workers", "1", "--memory", "1GB"]
    started.append(subprocess.Popen(mounting + node, cwd=HERE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))


with socket.create_server(("127.0.0.1", 0)) as probe:
    address = f"127.0.0.1:{probe.getsockname()[1]}"
os.mkdir("project")
os.chdir("project")
image = zarr.create_array("image.zarr", shape=SHAPE, chunks=(8, 1000), dtype="f4")
early = shutil.copytree(".", f"{HERE}/early")
try:
    start(shutil.copytree(".", f"{HERE}/first"))
    with treefold.Cluster(address, min_nodes=1) as cluster:
        job = cluster.submit(migrate, treefold.add, range(8), out=image, timeout=150)
        time.sleep(2)
        started[0].kill()
        started[0].wait()
        start(early if rig.CONTROL else shutil.copytree(".", f"{HERE}/second"))
        error = job.exception()
finally:
    for node in started:
        node.kill()
        node.wait()
rig.verdict(repr(error).replace(HERE, "") if error else "other values" * (not (image[...] == 1).all()))
