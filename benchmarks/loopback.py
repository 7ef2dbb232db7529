"""A head, nodes and forked callers on the loopback interface, where they start sooner than on a test bed."""

import contextlib
import multiprocessing
import os
import secrets
import subprocess
import sys
from collections.abc import Callable
from multiprocessing.connection import Connection

import psutil


class Loopback(contextlib.ExitStack):
    """All that it starts is killed at its end."""

    def start(self, *argv: object) -> psutil.Popen:
        command = [sys.executable, "-m", *map(str, argv)]
        process = self.enter_context(psutil.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        self.callback(lambda: process.poll() is None and process.kill())
        return process

    def start_node(self, *options: object) -> psutil.Popen:
        return self.start("treefold", "node", "--listen", "127.0.0.1:0", *options)

    def start_head(self) -> tuple[psutil.Popen, str]:
        os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
        head = self.start_node("--workers", 0)
        return head, head.stdout.readline().decode().split()[-1]

    def fork(self, function: Callable[..., None], *args: object) -> Connection:
        """The function also gets the other end of this pipe."""
        here, there = multiprocessing.Pipe()
        with there:
            (process := multiprocessing.get_context("fork").Process(target=function, args=(*args, there))).start()
        self.callback(process.kill)
        return here
