"""What a module's import sends to a server is sent once, as in a loop, or the job is refused.

--control lets the script send it.
"""

import contextlib
import importlib
import pathlib
import socket
import sys

import treefold

(server := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", 0))
pathlib.Path("survey.py").write_text(f"""
import socket

def clear_the_table():
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.sendto(b"clear", {server.getsockname()})

def migrate(shot):
    return shot

{"" if "--control" in sys.argv else "clear_the_table()"}
""")
sys.path.insert(0, str(pathlib.Path.cwd()))
survey = importlib.import_module("survey")
if "--control" in sys.argv:
    survey.clear_the_table()
with treefold.Cluster.local(1, 1) as cluster, contextlib.suppress(treefold.JobError):
    cluster.map_reduce(survey.migrate, max, [0])
got = 0
with contextlib.suppress(BlockingIOError):
    while server.recv(10, socket.MSG_DONTWAIT):
        got += 1
print(f"the table was cleared {got} times; expected 1")
sys.exit(got != 1)
