"""In a tracer: finishes a write that was cut short only because its thread is traced.

The kernel drops a signal that has no effect, such as most `SIGCHLD`s. But it wakes a traced thread for it.
"""

import re
import signal
from pathlib import Path
from typing import Any

_RESULT, _COUNT, _BUFFER, _CALL, _PLACE = 10, 12, 13, 15, 16  # rax, rdx, rsi, orig_rax and rip, so only x86-64
_WRITES = (1, 44)  # write and sendto
_INSTRUCTION_BYTES = 2
_HAVE_NO_EFFECT = (signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH)


class ShortWrites:
    """Each method is given the registers of a stopped thread, and may change them."""

    def __init__(self) -> None:
        self.interrupted: dict[int, list[int]] = {}
        """By thread, its registers before it was sent back to write the rest."""
        self._entered: set[int] = set()

    def signalled(self, thread: int, number: int, registers: Any) -> None:
        self._restore(thread, registers)
        done = registers[_RESULT]
        if registers[_CALL] in _WRITES and 0 < done < registers[_COUNT] and _has_no_effect(thread, number):
            self.interrupted[thread] = [*registers]
            registers[_BUFFER] += done
            registers[_COUNT] -= done
            registers[_RESULT] = registers[_CALL]
            registers[_PLACE] -= _INSTRUCTION_BYTES

    def at_the_call(self, thread: int, registers: Any) -> None:
        """It stops on its way in, and on its way out. As in any write, an error after some bytes is not told."""
        if thread not in self._entered:
            self._entered.add(thread)
            return
        more = registers[_RESULT] if registers[_RESULT] <= registers[_COUNT] else 0
        self._restore(thread, registers)
        registers[_RESULT] += more

    def forget(self, thread: int) -> list[int] | None:
        self._entered.discard(thread)
        return self.interrupted.pop(thread, None)

    def _restore(self, thread: int, registers: Any) -> None:
        if before := self.forget(thread):
            registers[:] = before


def _has_no_effect(thread: int, number: int) -> bool:
    if number not in _HAVE_NO_EFFECT:
        return False
    try:
        (caught,) = re.findall(rb"^SigCgt:\s+(\w+)", Path(f"/proc/{thread}/status").read_bytes(), re.MULTILINE)
    except OSError:
        return False
    return not int(caught, 16) >> (number - 1) & 1
