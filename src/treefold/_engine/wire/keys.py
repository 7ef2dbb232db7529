"""What counts as part of a cluster key."""


def bare_key(text: str) -> str:
    """Without the byte order mark and the white space that editors add."""
    return text.removeprefix("\ufeff").strip()
