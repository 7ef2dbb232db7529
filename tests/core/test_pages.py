"""When a node fetches pages of items, and which it keeps."""

import pytest

from treefold._engine.core.messages import Admit
from treefold._engine.core.node.commands import Discard, FetchPage
from treefold._engine.core.node.ledger import Ledger
from treefold._engine.core.node.pages import Pages

MB = 1 << 20


@pytest.mark.parametrize(
    ("model_bytes", "has_inputs", "fetches"), [(MB, False, 2), (99 * MB, False, 0), (99 * MB, True, 2)]
)
def test_pages_wait_for_a_large_model(model_bytes, has_inputs, fetches):
    admit = Admit("job", 8, [model_bytes], page_items=4, page_bytes=MB, private_bytes=0, environment=b"")
    commands = []
    Pages(admit, 2, 100 * MB, Ledger(1000 * MB, commands), commands).stream([(0, 8)], (), has_inputs, lambda: 100 * MB)
    assert [type(each) for each in commands] == [FetchPage] * fetches


def test_cached_pages_keep_to_the_caches_room_and_go_when_memory_is_needed_or_their_driver_has_gone():
    ledger = Ledger(100 * MB, commands := [])
    values = [ledger.reserve("job", MB) for _ in range(200)]
    for number, value in enumerate(values):
        ledger.cache(value, b"driver %d" % number)
    assert 0 < ledger.used_bytes == ledger.cached_bytes <= 100 * MB
    ledger.evict(MB)
    assert commands[-1] == Discard(values[:1], [])
    assert [ledger.take_cached("next", b"driver %d" % number) for number in (0, 1, 199)] == [None, values[1], None]
    ledger.forget_cached(b"driver ")
    assert (ledger.cached_bytes, ledger.value_bytes) == (0, MB)
