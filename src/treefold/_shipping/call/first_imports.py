"""What the first import gave of each module that only workers import. A loop's would last as long as this process."""

import os
from typing import Any

from treefold._shipping.pack.moment import live_environment

Digests = tuple[tuple[str, bytes], ...]
_digests: dict[bytes, Digests] = {}
_replaced: dict[tuple[bytes, str], tuple[object, bytes | None]] = {}
"""By module and variable: the call in which an import first replaced it, and the very value that the script had set."""


class _Unshared(bytes):
    """Python has one object for each short value, so a plain one would not show that it has been assigned again."""

    def __reduce__(self) -> Any:
        return bytes, ([*self],)


def differing_name(source: bytes, digests: Digests) -> str:
    """A variable to which the first import of that source gave another value, or ""."""
    return min(dict({*_digests.setdefault(source, digests)} ^ {*digests}), default="")


def was_set_again(source: bytes, variable: str, call: object) -> bool:
    """Whether the script has assigned an environment variable since an import in an earlier call replaced it."""
    held, key = live_environment(), os.fsencode(variable)
    if type(value := held.get(key)) is bytes and len(value) < 2:
        held[key] = value = _Unshared(value)
    first_call, first = _replaced.setdefault((source, variable), (call, value))
    return first_call != call and first is not value
