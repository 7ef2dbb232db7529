"""How broadcast inputs are cut up: into blocks, which are named and cached, and chunks, which travel."""

from collections.abc import Iterable
from itertools import accumulate

from blake3 import blake3

from treefold._engine.core.tree import ceil_power_of_two, floor_power_of_two

DIGEST_BYTES = 16
TREES = (0, 1)
UNIT_BYTES = 32 << 10
"""Chunks begin at multiples of this, so jobs whose chunks differ in size can share the fetch of a block."""
LEAST_SHIFTED_BYTES = 256 << 10  # a smaller array shares its buffer
MOST_CHUNK_BYTES = 8 << 20
MOST_PATH_BYTES = 48 << 20  # a chunk for each hop; a relay also takes time to decode one
CHUNKS_PER_HOP = 100  # a chunk takes two turns on the link at each hop, so filling the trees adds 2 parts in this many
LEAST_CHUNK_S = 0.002  # on the link; a chunk holds up a relay's GIL for up to 1 ms, whatever its size
LEAST_CHUNKS, SMALL_CHUNK_BYTES = 16, 128 << 10  # however fast the link, or each hop would hold up a large share
FAST_LINK_RATE = 1.25e9  # one lane to a tree fills 10 Gbit/s, and there a second would only overtake it
TWO_LANES_CHUNK_BYTES, TWO_LANES_CORES = 4 << 20, 6  # with less, the GIL or the cores are the limit

BlockKey = tuple[bytes, int]
"""A block's BLAKE3 digest and its size."""
Place = tuple[int, int, int]
"""A chunk: its block's number in the job, and where in that block it starts and stops."""


def digest(*parts: memoryview) -> bytes:
    hasher = blake3()
    for part in parts:
        hasher.update(part)
    return hasher.digest(DIGEST_BYTES)


def block_sizes(buffer_bytes: int) -> list[int]:
    """At most 128 blocks up to 8 GiB, so that the names stay small and a 1% edit touches under 5%.

    An array that is too small for that has larger blocks, since a model may have hundreds, and each costs time.
    """
    least = 256 << 10 if buffer_bytes > 8 << 20 else 1 << 20
    block = min(max(ceil_power_of_two(-(-buffer_bytes // 128)), least), 64 << 20)
    return [min(block, buffer_bytes - start) for start in range(0, buffer_bytes, block)]


def all_block_sizes(buffer_sizes: Iterable[int]) -> list[int]:
    return [size for buffer_bytes in buffer_sizes for size in block_sizes(buffer_bytes)]


def blocks_of(buffer_sizes: Iterable[int], buffers: Iterable[int]) -> list[range]:
    """The numbers of the blocks of each of those buffers."""
    firsts = [*accumulate((len(block_sizes(nbytes)) for nbytes in buffer_sizes), initial=0)]
    return [range(firsts[buffer], firsts[buffer + 1]) for buffer in buffers]


def turns_in(order: Iterable[int]) -> dict[int, int]:
    """By block. One that the order leaves out has the turn 0, since no worker can begin without it."""
    return {block: turn for turn, block in enumerate(order, 1)}


def half(block_bytes: int, tree: int) -> range:
    """The bytes that travel down a tree. That depends on the block alone, so no job's tree waits for the other tree."""
    middle = min(-(-block_bytes // (2 * UNIT_BYTES)) * UNIT_BYTES, block_bytes)
    return range(middle, block_bytes) if tree else range(middle)


def chunks(number: int, block_bytes: int, tree: int, chunk_bytes: int) -> list[Place]:
    part = half(block_bytes, tree)
    return [(number, start, min(start + chunk_bytes, part.stop)) for start in part[::chunk_bytes]]


def chunk_size(input_bytes: int, nodes: int, link_rate: float) -> int:
    """Large chunks cost less to handle, and small ones reach the last node sooner. Shorter ones fill such a frame."""
    hops = max(nodes.bit_length() * 3 // 2 - 1, 1)
    brief = min(int(link_rate * LEAST_CHUNK_S), max(input_bytes // LEAST_CHUNKS, SMALL_CHUNK_BYTES))
    wanted = max(input_bytes // (hops * CHUNKS_PER_HOP), brief, UNIT_BYTES)
    return floor_power_of_two(min(wanted, MOST_PATH_BYTES // hops, MOST_CHUNK_BYTES))


def lane_count(chunk_bytes: int, received: int, on_wire: int, link_rate: float, cores: int) -> int:
    """For each tree. One thread cannot seal and send half of a fast link.

    Chunks that shrink keep to one lane. Their decoding is the limit, and the ledger counts one lane's buffers for it.
    """
    is_plain = received - on_wire < chunk_bytes <= on_wire
    return 1 + (
        is_plain and link_rate > FAST_LINK_RATE and chunk_bytes >= TWO_LANES_CHUNK_BYTES and cores >= TWO_LANES_CORES
    )
