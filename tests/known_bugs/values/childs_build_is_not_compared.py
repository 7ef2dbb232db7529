"""Two nodes have other builds of a package that a child Python imports under `if`. --control: the same build."""

import collections
import contextlib
import operator
import os
import secrets
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import treefold


def fn(_):
    time.sleep(0.2)
    child = "if True: import wavelib; print(wavelib.V)"
    return collections.Counter([subprocess.check_output([sys.executable, "-c", child])])


os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
with contextlib.ExitStack() as stack:
    addresses = []
    for version in 1, 1 if "--control" in sys.argv else 2:
        site = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (site / "wavelib.py").write_text(f"V = {version}")
        (info := site / f"wavelib-{version}.dist-info").mkdir()
        (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: wavelib\nVersion: {version}\n")
        (info / "RECORD").write_text("wavelib.py,,\n")
        command = [sys.executable, "-m", "treefold", "node", "--listen", "127.0.0.1:0", "--workers=1"]
        variables = os.environ | {"PYTHONPATH": str(site)}
        node = stack.enter_context(subprocess.Popen(command, env=variables, stdout=subprocess.PIPE, text=True))
        stack.callback(node.terminate)
        addresses.append(node.stdout.readline().split()[-1])
    with treefold.Cluster(addresses, min_nodes=2) as cluster:
        print(builds := cluster.map_reduce(fn, operator.add, range(16)))
sys.exit(len(builds) != 1)
