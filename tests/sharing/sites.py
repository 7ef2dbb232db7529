"""Nodes, and callers that each have a Python and variables of their own."""

import ast
import os
import secrets
import subprocess
import sys

import psutil

CALLER = """
import operator, os, sys, time, warnings
import numpy as np
import treefold

def where(_):
    import wavelib
    return {(sys.prefix, sys.version, wavelib.BUILD)}

def loaded_numpy(_):
    return {sys.modules["treefold._system.machine"].core_versions()["numpy"]}

def image(shot):
    return np.random.default_rng(shot).random(100_000, np.float32)

def call(fn, op=operator.or_, count=4, **options):
    global cluster
    cluster = cluster or treefold.Cluster(sys.argv[1])
    return cluster.map_reduce(fn, op, range(count), timeout=90, **options)

cluster = None
for line in sys.stdin:
    try:
        print(repr(eval(line)), flush=True)
    except (treefold.JobError, OSError, ImportError) as error:
        print(repr(f"{type(error).__name__}: {error}"), flush=True)
"""


class Site:
    nodes_python = os.getenv("NODES_PYTHON", sys.executable)

    def __init__(self, folder, stack):
        self._folder, self._stack, self.nodes = folder, stack, {}
        self._variables = os.environ | {"TREEFOLD_KEY": secrets.token_hex(32)}

    def _start(self, *command, **variables):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        process = subprocess.Popen(command, env=self._variables | variables, cwd=self._folder, text=True, **pipes)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def node(self, *wrapper, memory="2GB", **variables):
        options = ["--listen", "127.0.0.1:0", "--workers", "2", "--memory", memory, "--join", ",".join(self.nodes)]
        node = self._start(*wrapper, self.nodes_python, "-m", "treefold", "node", *options, **variables)
        self.nodes[node.stdout.readline().split()[-1]] = process = psutil.Process(node.pid)
        return process

    def caller(self, environment, **variables):
        """It gives the value of an expression, or the text of a job's error."""
        process = self._start(environment.python, "-c", CALLER, ",".join(self.nodes), **variables)

        def evaluate(expression, meanwhile=lambda: None):
            print(expression, file=process.stdin, flush=True)
            meanwhile()
            return ast.literal_eval(process.stdout.readline())

        assert evaluate("True")  # it has started
        return evaluate
