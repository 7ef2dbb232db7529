"""Nodes of one worker each, as separate processes that end with the script."""

import atexit
import os
import secrets
import subprocess
import sys

os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
nodes = []


def node(address, *options, memory="1GB"):
    command = [sys.executable, "-m", "treefold", "node", f"--listen={address}", "--workers=1", f"--memory={memory}"]
    nodes.append(subprocess.Popen([*command, *options], stdout=subprocess.PIPE, text=True))
    atexit.register(nodes[-1].kill)
    return nodes[-1].stdout.readline().split()[-1]
