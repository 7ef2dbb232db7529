"""A run that is submitted to the cluster of `treefold up`."""

import os
import secrets
import subprocess

from sites import TREEFOLD, wait_until

SCRIPT = """
import os, pathlib, time, treefold

attempt = os.environ["TREEFOLD_ATTEMPT"].rpartition("/")[2]
with treefold.Cluster(own := os.environ["TREEFOLD_CLUSTER"].split(",")[0], min_nodes=4 - int(attempt)) as cluster:
    nodes = [node for node in cluster.status() if "error" not in node]
    print("attempt", attempt, "sum", cluster.map_reduce(abs, treefold.add, range(9)), "on", len(nodes))
pathlib.Path(f"node{attempt}").write_text(own)
time.sleep(900 * (attempt == "1"))
"""


def test_it_uses_all_nodes_and_moves_when_its_own_is_drained(tmp_path):
    def treefold(*words):
        return subprocess.check_output([*TREEFOLD, *words], env=variables, cwd=tmp_path, text=True).strip()

    variables = os.environ | {"TREEFOLD_KEY": secrets.token_hex(32), "XDG_STATE_HOME": str(tmp_path / "state")}
    (tmp_path / "script.py").write_text(SCRIPT)
    command = [*TREEFOLD, "up", "--nodes=3", "--workers=1", "--memory=1GB"]
    with subprocess.Popen(command, env=variables, stdout=subprocess.PIPE, text=True) as up:
        try:
            variables["TREEFOLD_CLUSTER"] = up.stdout.readline().partition("=")[2].strip()
            run, first = treefold("submit", "script.py"), tmp_path / "node1"
            treefold("drain", wait_until(lambda: first.exists() and first.read_text()))
            treefold("wait", run)
            assert "attempt 2 sum 36 on 2" in treefold("logs", run)
        finally:
            up.terminate()
