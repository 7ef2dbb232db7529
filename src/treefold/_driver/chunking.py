"""Chooses the size of a job's chunks."""

from .._core.blocks import chunk_size
from .._pack.buffers import Buffer, memory_of
from .._wire.codec import expected_ratio
from .._wire.window import MOST_RATIO

SAMPLED_BYTES = 8 << 20  # smaller inputs are not worth the half millisecond
SAMPLE_BYTES = 256 << 10


def choose_chunk_bytes(blocks: list[Buffer], nodes: int, link_rate: float) -> int:
    """Inputs that shrink pass a link sooner, so in chunks of the same size they would keep a small node busy."""
    total, ratio = sum(map(len, blocks)), 1.0
    if total >= SAMPLED_BYTES:
        ratio = min(expected_ratio(memory_of(max(blocks[len(blocks) // 2 :], key=len)[:SAMPLE_BYTES])), MOST_RATIO)
    return chunk_size(total, nodes, link_rate * ratio)
