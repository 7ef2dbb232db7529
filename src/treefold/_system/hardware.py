"""This machine's processor, as the kernel and the compiler describe it."""

import contextlib
import functools
import re
import shlex
import subprocess
from pathlib import Path

import msgspec


class Machine(msgspec.Struct, array_like=True, frozen=True):
    """What the libraries that choose their own instructions go by."""

    features: tuple[str, ...] = ()
    """The processor's maker, and its instruction sets for arithmetic."""
    variables: dict[str, str] = {}
    """Those that steer them, as far as they are set."""
    brand: str = ""
    native: tuple[str, ...] = ()
    """gcc's version, and the options that `-march=native` stands for."""


@functools.cache
def _first_core() -> str:
    return Path("/proc/cpuinfo").read_text().partition("\n\n")[0]


@functools.cache
def features() -> tuple[str, ...]:
    wanted = r"\b(?:Genuine|Authentic|avx|amx|sse|ssse|fma|f16c|asimd|sve|bf16|i8mm)\w*"
    return tuple(sorted(re.findall(wanted, _first_core())))


def brand() -> str:
    return "".join(re.findall(r"^model name\s*: (.*)", _first_core(), re.MULTILINE))


@functools.cache
def native_options() -> tuple[str, ...]:
    """Nothing without gcc. The sizes of caches are left out, since they steer only prefetching."""
    with contextlib.suppress(OSError, StopIteration, subprocess.TimeoutExpired):
        command = ["gcc", "-###", "-march=native", "-E", "-"]
        said = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=10).stderr.decode()
        words = shlex.split(next(line for line in said.splitlines() if "cc1 " in line))
        return " ".join(re.findall(r"^gcc \D*(\S+)", said, re.MULTILINE)), *(it for it in words if it[:2] == "-m")
    return ()
