"""The rate of bare TCP. Run it on all machines, each with two others as its sources, as a relay has."""

from __future__ import annotations

import argparse
import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

WARM_UP_SHARE = 3 / 8


def serve(listener: socket.socket) -> None:
    def send(connection: socket.socket) -> None:
        zeros = bytes(1 << 20)
        with connection, contextlib.suppress(ConnectionError):
            while True:
                connection.sendall(zeros)

    while True:
        threading.Thread(target=send, args=[listener.accept()[0]], daemon=True).start()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.breakdown.links", description=__doc__)
    parser.add_argument("start", type=float, help="a Unix time by which all machines run this")
    parser.add_argument("sources", nargs="+", metavar="HOST")
    parser.add_argument("--seconds", type=float, default=8, help="(8)")
    parser.add_argument("--port", type=int, default=7419, help="(7419)")
    args = parser.parse_args()

    def receive(host: str) -> int:
        counted, room = 0, bytearray(1 << 20)
        with socket.create_connection((host, args.port), timeout=30) as connection:
            while (now := time.time() - start - WARM_UP_SHARE * args.seconds) < args.seconds:
                counted += connection.recv_into(room) * (now > 0)
        return counted

    threading.Thread(target=serve, args=[socket.create_server(("", args.port))], daemon=True).start()
    time.sleep(max(args.start - time.time(), 0))
    start = time.time()
    with ThreadPoolExecutor(len(args.sources)) as pool:
        print(f"{sum(pool.map(receive, args.sources)) * 8e-6 / args.seconds:.0f} Mbit/s received")
    time.sleep(1)  # others may still be reading


if __name__ == "__main__":
    main()
