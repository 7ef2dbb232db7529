"""EXPECTED: a caller that was paused while publishing to S3 leaves its successor's result alone.

S3's version of an object is a digest of its bytes, and a second successor stores the bytes that the chunk had.
With --control it stores others.
"""

import runpy
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import obstore.store
import zarr
from _storage_rig import CONTROL, SCRIPT, a_node, verdict

import treefold


def connect(url):
    keys = {"access_key_id": "a", "secret_access_key": "b", "region": "here"}
    return zarr.storage.ObjectStore(
        obstore.store.S3Store("bucket", endpoint=url, client_options={"allow_http": True}, **keys)
    )


def store(url, value):
    out = zarr.open_array(connect(url), mode="r+", zarr_format=3)
    treefold.map_reduce(lambda _: np.full(4, value, "f4"), treefold.add, [0], out=out)


def hold(method, key):
    if (method, key) == ("PUT", "c/0") and not arrived.is_set():
        arrived.set()
        may_land.wait()


if "--caller" in sys.argv:
    sys.exit(store(sys.argv[-1], 1))

bucket = runpy.run_path(Path(SCRIPT).parents[2] / "storage/bucket.py")["Bucket"]()
threading.Thread(target=bucket.serve_forever, daemon=True).start()
array, wanted = zarr.create_array(connect(bucket.url), data=np.full(4, 7, "f4")), 2 if CONTROL else 7
arrived, may_land, bucket.before = threading.Event(), threading.Event(), hold
with a_node(), subprocess.Popen([sys.executable, SCRIPT, "--caller", bucket.url], stderr=subprocess.DEVNULL):
    arrived.wait()
    try:
        store(bucket.url, 3)
        store(bucket.url, wanted)
    finally:
        may_land.set()
verdict([f"the last call stored {wanted}, and the array holds {array[0]}"] * bool(array[0] != wanted))
