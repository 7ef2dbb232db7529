"""The rate that prices a further piece, when lost items are shared out."""

import pytest

from treefold._engine.core.job.peak_rate import PeakRate
from treefold._engine.core.messages import Flow, Peer, Round

CHUNK_BYTES, LINK_RATE = 1 << 16, 10e6
CHUNK_S = CHUNK_BYTES / LINK_RATE


def rate_of(looks, connections=4):
    part = Round(1, CHUNK_BYTES, 4, [], 1.5, inbound=[Flow((0, 16), 1, Peer("a"))] * connections)
    peak = PeakRate(part, 0.0)
    return max(peak.note(chunks, now) for now, chunks in looks)


def test_a_late_start_and_waits_for_a_processor_do_not_count():
    looks = [(0.4 + chunks * CHUNK_S + 0.1 * (chunks // 12), chunks) for chunks in range(1, 60)]
    assert max(chunks * CHUNK_BYTES / now for now, chunks in looks) < LINK_RATE / 3
    assert rate_of(looks) == pytest.approx(LINK_RATE)


def test_chunks_that_end_together_or_have_waited_in_buffers_show_no_fast_link():
    together = [(-(-chunks // 32) * 32 * CHUNK_S + chunks * 1e-6, chunks) for chunks in range(1, 320)]
    assert rate_of(together, connections=32) == pytest.approx(LINK_RATE, rel=0.01)
    buffered = [(100 * CHUNK_S + chunks * 1e-6, chunks) for chunks in range(1, 100)]
    assert rate_of(buffered) <= 4 * LINK_RATE
