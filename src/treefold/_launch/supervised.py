"""How a launcher and its nodes talk, whether they are joined by a pipe, by ssh or by srun.

The launcher writes the key to the node's standard input, so that it is in no command line, and holds that input open.
The node prints its address, and stops when its input ends. The kernel ends it however the launcher dies.
"""

import json
import os
import re

# A node does no linear algebra, and the pools that numpy would start for it cost start-up time and threads.
SINGLE_THREADED = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1", "MKL_NUM_THREADS": "1"}

_ANNOUNCEMENT = "treefold node listening on "


def node_command(python: str, host: str, workers: int | None, memory_bytes: int | None) -> list[str]:
    """Starts a node that others reach at `host`, on a free port, so that two clusters on one machine don't collide."""
    # -P: a file such as random.py in the working directory must not shadow a module that the node needs.
    command = [python, "-P", "-m", "treefold", "node", "--supervised"]
    if host in ("127.0.0.1", "localhost"):
        command += ["--listen", "127.0.0.1:0"]
    elif ":" in host:
        command += ["--listen", "[::]:0", "--advertise", f"[{host}]"]
    else:  # not `host` itself, which on that machine often resolves to loopback
        command += ["--listen", "0.0.0.0:0", "--advertise", host]
    if workers is not None:
        command += ["--workers", str(workers)]
    if memory_bytes is not None:
        command += ["--memory", str(memory_bytes)]
    return command


def encode_key(key: str) -> bytes:
    return json.dumps(key).encode() + b"\n"


def read_key(descriptor: int) -> str:
    line = b""
    while not line.endswith(b"\n"):
        if not (more := os.read(descriptor, 4096)):
            raise ValueError("standard input ended before the launcher sent the key")
        line += more
    return str(json.loads(line))


def announce(address: str) -> None:
    print(_ANNOUNCEMENT + address, flush=True)


def announced_address(line: str) -> str | None:
    # Not anchored at the start: a login script may have printed something with no line end.
    match = re.search(_ANNOUNCEMENT + r"(\S+:\d+)$", line)
    return match[1] if match else None
