"""What the kernel says of a process's memory."""

import contextlib
import re
from collections import Counter
from pathlib import Path


def kernel_bytes(pid, file):
    """The sizes in one of a process's files, all 0 if it has ended."""
    with contextlib.suppress(OSError):
        lines = re.findall(r"^(\w+):\s+(\d+) kB", Path(f"/proc/{pid}/{file}").read_text(), re.MULTILINE)
        return Counter({name: 1024 * int(size) for name, size in lines})
    return Counter()


def own_growth_bytes(call):
    """How far above its present size this process gets during `call()`, by the kernel's high-water mark."""
    Path("/proc/self/clear_refs").write_text("5")
    before = kernel_bytes("self", "status")["VmRSS"]
    result = call()
    return max(kernel_bytes("self", "status")["VmHWM"] - before, 0), result
