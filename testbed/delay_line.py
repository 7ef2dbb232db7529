"""The process that delays packets, since not every kernel has netem.

It makes a TUN device, and gives back each packet that is routed there after so many seconds. It ends with its input.
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_TUN_WITH_OFFLOAD_HEADERS = 0x0001 | 0x1000 | 0x4000  # IFF_TUN, IFF_NO_PI and IFF_VNET_HDR
_CHECKSUMS_AND_SEGMENTS = 0x01 | 0x02  # so that one read takes up to 64 KiB


def main(name: str, seconds: float) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _TUN_WITH_OFFLOAD_HEADERS))
    fcntl.ioctl(device, _TUNSETOFFLOAD, _CHECKSUMS_AND_SEGMENTS)
    print(flush=True)
    held: deque[tuple[float, bytes]] = deque()
    while 0 not in (
        ready := select.select([0, device], [], [], max(held[0][0] - time.monotonic(), 0) if held else None)[0]
    ):
        if ready:
            held.append((time.monotonic() + seconds, os.read(device, 66_000)))
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
