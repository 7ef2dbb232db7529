"""Byte counts as people write and read them."""

import re
from fractions import Fraction

_SIZE = re.compile(r"(\d+\.?\d*|\.\d+)\s*(?:([kmgtp])(i?))?b?", re.IGNORECASE | re.ASCII)
_PREFIXES = "kMGTP"


def parse_size(text: str) -> int:
    """The bytes in "8GB", "1.5 GiB", "512Mi" or "4096". G is 10**9 and Gi is 2**30."""
    match = _SIZE.fullmatch(text.strip())
    if match is None:
        raise ValueError(f"{text!r} is not a size: write it like 512MB, 8GB or 1.5GiB")
    number, prefix, binary = match.groups()
    power = _PREFIXES.upper().index(prefix.upper()) + 1 if prefix else 0
    size = int(Fraction(number) * (1024 if binary else 1000) ** power)
    if size < 1:
        raise ValueError(f"{text!r} is less than one byte")
    return size


def format_size(size_bytes: float) -> str:
    """Three significant digits and a decimal unit, such as "2.15 GB"."""
    for prefix in ("", *_PREFIXES):
        if abs(size_bytes) < 999.5 or prefix == _PREFIXES[-1]:
            break
        size_bytes /= 1000
    return f"{size_bytes:.3g} {prefix}B"
