"""`treefold drain` must return 0 once the node has stopped, also through a forwarded port (`ssh -L`, Docker's `-p`).

--control names the node's own port.
"""

import contextlib
import socket
import subprocess
import threading

import _nodes as nodes


def copy(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def forward(server, port):
    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in ((near, far), (far, near)):
            threading.Thread(target=copy, args=ends, daemon=True).start()


with nodes.workspace(), nodes.node() as node:
    server = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=forward, args=(server, int(node.address.rpartition(":")[2])), daemon=True).start()
    address = node.address if nodes.CONTROL else f"127.0.0.1:{server.getsockname()[1]}"
    said = subprocess.run([*nodes.TREEFOLD, "drain", address], capture_output=True, text=True, timeout=50)
    got = said.returncode, node.wait(10)
nodes.verdict(got == (0, 0), f"statuses {got} of drain and node. {said.stderr.strip()}", (0, 0))
