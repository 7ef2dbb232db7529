"""An open that its tracer keeps from emptying the file, so that an observer can do that once the file is known."""

import ctypes
import os
from collections.abc import Callable
from typing import NamedTuple

from treefold._guards.tracing.system_calls import Architecture, names_of_calls, width_of_a_path


class LateCut(NamedTuple):
    cut: Callable[[str], None]
    """It gets a path of the file that has been opened."""
    returned: Callable[[int], None]

    def begin(
        self, thread: int, call: str, machine: Architecture, registers: "ctypes.Array[ctypes.c_uint64]"
    ) -> Callable[[int], None]:
        """It gives what follows the call, when `registers` must be the thread's again. Its code counts on them."""
        number, *arguments = machine.registers
        if call == "creat":
            code = next(code for code, name in names_of_calls(machine).items() if name == "open")
            changes = {number: code, arguments[1]: os.O_WRONLY | os.O_CREAT, arguments[2]: registers[arguments[1]]}
        else:
            flags = arguments[width_of_a_path(call)]
            changes = {flags: registers[flags] & ~os.O_TRUNC}

        def swap() -> None:
            for each in changes:
                registers[each], changes[each] = changes[each], registers[each]

        def end(error: int) -> None:
            swap()
            if not error:
                self.cut(f"/proc/{thread}/fd/{registers[machine.result]}")
            self.returned(error)

        swap()
        return end
