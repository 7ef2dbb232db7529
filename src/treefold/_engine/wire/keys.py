"""What counts as part of a cluster key."""

NODES_KEY, ACCOUNTS_KEY = "treefold-nodes:", "treefold-account:"
"""How the keys of a group's cluster begin. Any other key is shared by nodes and callers alike."""


def bare_key(text: str) -> str:
    """Without the byte order mark and the white space that editors add."""
    return text.removeprefix("\ufeff").strip()
