"""What callers that reach only the head cost it, and how long each takes to reach all nodes.

The head and the callers are real. The nodes are those of `light_nodes`, so no answer is computed. The head has the
first core to itself, and the callers connect one after another. All is on the loopback interface.
"""

import argparse
import os
import signal
import time
from multiprocessing.connection import Connection
from typing import Any

import treefold
from benchmarks.figures import positive, spread
from benchmarks.loopback import Loopback
from treefold._driver import links
from treefold._engine.core.timings import beat_s

NODES_A_PROCESS = 250


def call(head: str, nodes: int, is_direct: bool, pipe: Connection) -> None:
    """Tells the seconds and the processor time that connecting took, and then its count of heartbeats when asked."""
    dial, beats = links.dial_as_driver, 0

    def behind_a_firewall(address: str, keys: Any, role: Any, wait_s: float, *more: Any, **options: Any) -> Any:
        if not (is_direct or options["gateway"] or address == head):
            time.sleep(wait_s)
            raise TimeoutError
        return dial(address, keys, role, wait_s, *more, **options)

    def count(*_: object) -> None:
        nonlocal beats
        beats += 1

    links.dial_as_driver = behind_a_firewall
    began, used = time.monotonic(), time.process_time()
    with treefold.Cluster(head, min_nodes=nodes, connect_timeout=60) as cluster:
        pipe.send((time.monotonic() - began, time.process_time() - used))
        cluster._session.heard = count
        while pipe.recv():
            pipe.send(beats)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.head_load", description=__doc__)
    parser.add_argument("callers", type=positive)
    parser.add_argument("nodes", type=positive)
    parser.add_argument("--direct", action="store_true", help="the callers reach the nodes too")
    parser.add_argument("--seconds", type=float, default=5, help="of heartbeats (5)")
    args = parser.parse_args()
    first, *others = sorted(os.sched_getaffinity(0))
    with Loopback() as machine:

        def head_s() -> float:
            return sum(head.cpu_times()[:2])

        os.sched_setaffinity(0, [first])
        head, address = machine.start_head()
        os.sched_setaffinity(0, others or [first])
        counts = [min(NODES_A_PROCESS, args.nodes - at) for at in range(0, args.nodes, NODES_A_PROCESS)]
        hosts = [machine.start("benchmarks.light_nodes", address, count, args.nodes) for count in counts]
        for host in hosts:
            host.stdout.readline()

        descriptors, memory, used, pipes, times = head.num_fds(), head.memory_info().rss, head_s(), [], []
        for _ in range(args.callers):
            pipes.append(machine.fork(call, address, args.nodes, args.direct))
            times.append(pipes[-1].recv())
        pairs, (wall_s, callers_s) = args.callers * args.nodes, zip(*times, strict=True)
        print(f"all nodes reached in {spread(wall_s)} s; processor time: the caller's {spread(callers_s)} s, ", end="")
        print(f"the head's {(head_s() - used) / args.callers:.2f} s")

        def beats() -> int:
            for pipe in pipes:
                pipe.send(True)
            return sum(pipe.recv() for pipe in pipes)

        for host in hosts:
            host.send_signal(signal.SIGUSR1)
        time.sleep(1)
        before, began, used = beats(), time.monotonic(), head_s()
        time.sleep(args.seconds)
        used, seconds, heard = head_s() - used, time.monotonic() - began, beats() - before
        due = pairs / beat_s(args.nodes)
        print(f"heartbeats: {heard / seconds:.0f} of {due:.0f} a second came, for {used / seconds:.2f} cores, ", end="")
        print(f"or {1e6 * used / max(heard, 1):.0f} microseconds each")
        more_bytes = head.memory_info().rss - memory
        print(f"the head has {head.num_fds() - descriptors} more descriptors, and {more_bytes / 1e6:.0f} MB more")


if __name__ == "__main__":
    main()
