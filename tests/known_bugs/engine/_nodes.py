"""Nodes of one worker each, as separate processes that end with the script."""

import atexit
import contextlib
import os
import secrets
import signal
import subprocess
import sys

import psutil

os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
nodes = []


def node(address, *options, memory="1GB"):
    command = [sys.executable, "-m", "treefold", "node", f"--listen={address}", "--workers=1", f"--memory={memory}"]
    nodes.append(subprocess.Popen([*command, *options], stdout=subprocess.PIPE, text=True))
    atexit.register(nodes[-1].kill)
    return nodes[-1].stdout.readline().split()[-1]


def family(number):
    return [process := psutil.Process(nodes[number].pid), *process.children(recursive=True)]


def signal_all(number, sent):
    for process in family(number):
        _send(process, sent)
        atexit.register(_send, process, signal.SIGKILL)  # A paused worker would outlive its node.


def _send(process, sent):
    with contextlib.suppress(psutil.NoSuchProcess):
        process.send_signal(sent)
