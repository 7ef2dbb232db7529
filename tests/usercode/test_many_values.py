"""The shortcuts for many small items, long lists and large captured collections."""

import gc
import operator
from pathlib import Path

import numpy as np
import pytest

import treefold
from treefold._shipping.pack.variables import changes, take_marks


def stored(encoded):
    out = memoryview(bytearray(encoded.form.nbytes))
    encoded.write_into(out)
    return out


@pytest.mark.parametrize("large", [{7: 3_000_000}, {7: 20_000_000}, dict.fromkeys(range(900, 906), 1_000_000)])
def test_a_few_large_items_do_not_make_every_page_tiny(packed, cluster, large):
    items = ["x" * large.get(i, 20) for i in range(100_000)]
    assert packed(len, operator.add, items).page_items >= 512
    assert cluster.map_reduce(len, operator.add, items) == sum(map(len, items))


def test_pages_of_objects_are_shorter_than_pages_of_their_text(packed, cluster):
    names = [f"shot{i}.sgy" for i in range(140_000)]
    paths = [*map(Path, names)]
    assert 1024 <= packed(str, max, paths).page_items <= 4096 < packed(str, max, names).page_items
    assert cluster.map_reduce(lambda path: len(path.name), operator.add, paths) == sum(map(len, names))


@pytest.mark.parametrize("op", [operator.add, operator.iadd, lambda a, b: a + b, lambda a, b: b + a])
def test_long_lists_of_tiny_arrays_come_back_in_order_and_writable(remotely, op):
    def fn(item):
        return [item * 2, item.astype("i1").reshape(1, -1)]

    items = [np.arange(i, i + 1 + i % 5) for i in range(1500)]
    result, expected = remotely(fn, op, items), treefold.serial_map_reduce(fn, op, items)
    assert type(result) is list
    assert [(a.dtype, a.tolist()) for a in result] == [(a.dtype, a.tolist()) for a in expected]
    assert all(array.flags.behaved for array in result)


@pytest.mark.parametrize("entry", [lambda i: [i], lambda i, text="x" * 100_000: [text]])
def test_a_change_deep_in_a_long_collection_is_seen(entry):
    table = [entry(i) for i in range(10_000)]
    variables = [("table", table)]
    before = take_marks(variables)
    assert not changes(before, take_marks(variables))
    table[9000].append(0)
    assert list(changes(before, take_marks(variables))) == ["table"]
    table.append(table)
    before = take_marks(variables)
    assert not changes(before, take_marks(variables))
    table[9000].append(0)
    assert list(changes(before, take_marks(variables))) == ["table"]


def test_a_window_that_fn_keeps_is_not_added_into(anywhere):
    window = treefold.Window(np.ones(4), 0, 8)
    assert anywhere(lambda i: window, operator.add, range(8)).tolist() == [8] * 4 + [0] * 4


@pytest.mark.parametrize("enabled", [True, False])
def test_the_cycle_collector_is_left_as_it_was(cluster, enabled):
    (gc.enable if enabled else gc.disable)()
    try:
        assert cluster.map_reduce(lambda item: [item], operator.add, [(1,), (2,)]) == [(1,), (2,)]
        assert gc.isenabled() == enabled
    finally:
        gc.enable()


def test_a_set_that_fn_keeps_is_not_added_into(anywhere):
    shared = {-1}
    assert anywhere(lambda i: {i} if i % 2 else shared, operator.ior, range(4)) == {-1, 1, 3}
    assert shared == {-1}


@pytest.mark.parametrize("length", [1, 100, 5000])
@pytest.mark.parametrize(
    ("entry", "edit"),
    [
        (lambda: 0.0, lambda held: -held[0]),
        (lambda: [0], lambda held: held[-1]),
        (lambda: np.arange(4.0).reshape(2, 2), lambda held: held[0].T),
    ],
)
def test_a_change_that_leaves_values_equal_or_memory_as_it_was_is_seen(length, entry, edit):
    held = [entry() for _ in range(length + 1)]
    before = take_marks([("held", held)])
    held[0] = edit(held)
    assert list(changes(before, take_marks([("held", held)]))) == ["held"]


@pytest.mark.parametrize("size", [4, 4000])
def test_an_iterator_may_reshape_its_buffer_or_yield_it_twice(one_worker, size):
    def items(pack, step):
        buffer = np.zeros(size)
        for k in range(4):
            buffer.resize((k % 2 + 1, size // (k % 2 + 1)))
            buffer += step
            yield pack(buffer)

    for pack, step in ((lambda buffer: (buffer, 0), 0), (lambda buffer: (buffer, buffer), 1)):

        def fn(item):
            return [(item[0].shape, item[0].sum(), item[0] is item[1])]

        assert one_worker.map_reduce(fn, operator.add, items(pack, step)) == [fn(each)[0] for each in items(pack, step)]
