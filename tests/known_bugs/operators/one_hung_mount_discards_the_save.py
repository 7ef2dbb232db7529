"""C1, C6, F8: a checkpoint's input has been restored from a backup (same bytes, other times). At the restart the data
mount hangs on one node of three, the first. After a wait the call says that the file has changed, and maps all
again, though two nodes are sound. --control: it hangs on the last node instead. Needs root, /dev/fuse and fusepy.
It takes about two minutes.
"""

import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from _hangfs import mounted, own_mounts

own_mounts()
SCRIPT = """
import operator, os, sys, treefold
MODEL = sys.argv[1]
def migrate(shot):
    with open(MODEL) as file:
        return shot * int(file.read())
with treefold.Cluster(sys.argv[2], min_nodes=3) as cluster:
    print(cluster.map_reduce(migrate, operator.add, range(100), checkpoint="saved"), flush=True)
    os._exit(0)  # as if killed in a later round
"""
os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
nodes, addresses = [], []
with tempfile.TemporaryDirectory() as folder:
    try:
        with mounted(folder) as server:
            os.mkdir(data := f"{folder}/data"), os.mkdir(f"{folder}/work"), os.chdir(f"{folder}/work")
            Path(model := f"{data}/model").write_text("2"), Path("s.py").write_text(SCRIPT)
            for _ in range(3):
                argv = [
                    "unshare",
                    "-m",
                    sys.executable,
                    "-m",
                    "treefold",
                    "node",
                    "--listen",
                    "127.0.0.1:0",
                    "--workers",
                    "1",
                ]
                nodes.append(
                    subprocess.Popen(
                        [*argv, "--join", ",".join(addresses[:1])],
                        stdout=subprocess.PIPE,
                        stderr=subprocess.DEVNULL,
                        text=True,
                    )
                )
                addresses.append(nodes[-1].stdout.readline().split()[-1])

            def call():
                return subprocess.run(
                    [sys.executable, "s.py", model, addresses[0]], capture_output=True, text=True, timeout=240
                )

            assert (first := call()).stdout == "9900\n", first.stderr
            (
                shutil.copy(model, f"{folder}/back"),
                shutil.copy(model, f"{folder}/backup"),
                os.replace(f"{folder}/backup", model),
            )
            sick = nodes[-1 if "--control" in sys.argv else 0]
            subprocess.run(
                ["nsenter", "-m", "-t", str(sick.pid), "mount", "-n", "--bind", f"{folder}/nfs", data], check=True
            )
            server.send_signal(signal.SIGSTOP)
            again = call()
    finally:
        for node in nodes:
            node.kill(), node.wait()
print(again.stdout, again.stderr[-1500:])
sys.exit(0 if again.stdout == "9900\n" and "resuming" in again.stderr else "STARTED AFRESH with two sound nodes")
