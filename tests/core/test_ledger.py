"""What the cache of inputs keeps from one job to the next."""

import pytest

from treefold._engine.core.node.ledger import MOST_TINY_BLOCKS, Ledger

GB = 1 << 30


def run(ledger, name, blocks, block_bytes):
    """The bytes that the job found missing."""
    keys = [(b"%s %d" % (name.encode(), number), block_bytes) for number in range(blocks)]
    missing = ledger.new_bytes(keys)
    ledger.pin(name, keys)
    ledger.release(name, keys)
    return missing


@pytest.mark.parametrize(("blocks", "block_bytes"), [(8000, 256 << 10), (200, 64 << 20)])
def test_small_jobs_leave_a_model_in_the_cache(blocks, block_bytes):
    ledger = Ledger(30 * GB, [])
    run(ledger, "model", blocks, block_bytes)
    for number in range(20):
        run(ledger, f"small {number}", 2, 1 << 20)
    assert run(ledger, "model", blocks, block_bytes) == 0


def test_old_models_and_tiny_blocks_do_not_pile_up():
    ledger = Ledger(30 * GB, [])
    for number in range(3):
        run(ledger, f"model {number}", 10, GB)
    assert ledger.cached_bytes == 10 * GB
    ledger = Ledger(30 * GB, [])
    for number in range(MOST_TINY_BLOCKS + 100):
        run(ledger, f"tiny {number}", 1, 1)
    assert ledger.cached_bytes == MOST_TINY_BLOCKS
