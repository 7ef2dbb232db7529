"""Expected: after a change to what the items use, a restart gives a plain call's answer, or InputChanged.

The caller is killed half way. Then one thing changes: a variable from the shell that only the solver reads; the
solver itself, which lies in a folder of the system's; or what a server says over a Unix socket. In the control
nothing changes. It needs root: the solver lies on a mount over /usr/libexec that only this script sees.
"""

import pathlib
import socket
import subprocess
import threading

from _saves_rig import CONTROL, folder, in_a_mount_namespace, new_key, run, verdict, write

in_a_mount_namespace()
subprocess.run(["mount", "-t", "tmpfs", "none", "/usr/libexec"], check=True)
SOLVER, SERVER = pathlib.Path("/usr/libexec/solver"), f"\0{new_key()}"

PROGRAM = f"""
import socket, subprocess

def shoot(shot):
    time.sleep(0.08)
    with socket.socket(socket.AF_UNIX) as server:
        server.connect({SERVER!r})
        return int(server.recv(9)) * int(subprocess.check_output("{SOLVER}"))

options = dict(checkpoint="saved", progress=watch) if sys.argv[1] == "checkpoint" else dict()
with treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    tell(value=cluster.map_reduce(shoot, operator.add, range(64), **options), resumed=cluster.last_report.items_resumed)
"""


def serve(listener):
    while True:
        with listener.accept()[0] as peer:
            peer.sendall(b"%d" % state["the server's data"])


def install():
    if not SOLVER.exists() or state["the solver"] == 2:
        SOLVER.write_text(f"#!/bin/sh\necho $(({state['the solver']} * SOLVER_GAIN))\n")
        SOLVER.chmod(0o755)


listener = socket.socket(socket.AF_UNIX)
listener.bind(SERVER)
listener.listen()
threading.Thread(target=serve, args=(listener,), daemon=True).start()
complaints, cases = [], ("the variable", "the server's data", "the solver")
for case in cases:
    with folder() as place:
        write(job := place / "job.py", PROGRAM)
        state = dict.fromkeys(cases, 1)
        install()
        killed = run(job, "checkpoint", KILL_AT=32, SOLVER_GAIN=1)
        assert killed.saved and not killed.value, killed
        state[case] = 1 if CONTROL else 2
        install()
        again, plain = (run(job, how, SOLVER_GAIN=state["the variable"]) for how in ("checkpoint", "plain"))
    print(
        f"{case}: resumed {again.resumed} items and got {again.error or again.value}; a plain call gives {plain.value}"
    )
    if again.value != plain.value and not (again.error or "").startswith("InputChanged"):
        complaints.append(f"{case}: got {again.error or again.value}, expected {plain.value}")
verdict(complaints, "no stale value was resumed")
