"""What the decisions know of a partial result."""

from msgspec import Struct


class Form(Struct, frozen=True, array_like=True):
    nbytes: int
    """Its size as it is stored."""
    signature: bytes = b""
    """Partials with the same non-empty signature can be combined stripe by stripe, without user code."""
    dense_bytes: int = 0
    """The size of such a combination. Where zeros are left out, it is not `nbytes`."""
    sparse: bool = False
    why_whole: str = ""
    """Why there is no signature, in the user's terms."""
    leaf_bytes: int = 0
    """What one of its leaves took in the worker, if they were kept apart and folded in one pass."""
