"""What the kernel does with a signal. `signal.getsignal` knows only what Python code has set."""

import ctypes
from typing import NamedTuple, Self

_ACTION_BYTES = 256  # more than a `struct sigaction` has
_libc = ctypes.CDLL(None)


class Action(NamedTuple):
    number: int
    struct: bytes

    @classmethod
    def of(cls, number: int) -> Self:
        _libc.sigaction(number, None, found := ctypes.create_string_buffer(_ACTION_BYTES))
        return cls(number, found.raw)

    @property
    def handler(self) -> bytes:
        return self.struct[: ctypes.sizeof(ctypes.c_void_p)]

    def put(self) -> None:
        """From any thread."""
        _libc.sigaction(self.number, self.struct, None)
