"""The program that `mpiexec` starts for each rank. It hands what it was given to the leader, and holds the place.

The rank itself is a fork of the leader. So it has the node's memory, and is paused, measured and killed with its group.
"""

import json
import os
import socket
import sys

if __name__ == "__main__":
    with socket.socket(socket.AF_UNIX) as leader:
        leader.connect(sys.argv[1])
        socket.send_fds(leader, [b"\n"], [int(os.environ[name]) for name in sys.argv[2:] if name in os.environ])
        leader.sendall(json.dumps(dict(os.environ)).encode() + b"\n")
        leader.recv(1)
