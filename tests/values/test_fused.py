"""A subtree that is folded in one pass has the bits of numpy's operations on whole arrays, pair by pair."""

import mmap
import multiprocessing
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tests.values.samples import assert_same, awkward, codes, fold, load, quick, random_window, seeds, store
from treefold._engine.core.tree import children
from treefold._engine.partials import fused
from treefold._engine.partials.fused import FusedValue, stored_flat
from treefold._engine.partials.operations import UFUNCS, is_allowed
from treefold._engine.partials.runs import runs_of_array
from treefold._values.window import Window

shapes = st.sampled_from([(1,), (7,), (4095,), (4097,), (8192,), (12_289,), (90, 300), (9, 40, 70), (3, 5000)])


def in_one_pass(values, op, rng, each=map, threads=1):
    """Some subtrees are operands of others."""

    def combined(spans, operands):
        total = FusedValue(list(map(stored_flat, operands)), spans, b"alike")
        out = np.full(total.form.nbytes, 0xA5, np.uint8).data
        total.write_into(out, each, threads)
        return out

    def operands(span):
        if span[1] - span[0] == 1:
            return {span: store(values[span[0]], op)[1]}
        parts = {key: part for child in children(span) for key, part in operands(child).items()}
        return {span: combined(list(parts), parts.values())} if rng.random() < 0.3 else parts

    parts = operands((0, len(values)))
    return load(combined(list(parts), parts.values()))


@quick
@given(seeds, st.sampled_from(sorted(UFUNCS)), shapes, codes, st.integers(1, 21))
def test_every_ufunc_on_windows_and_arrays(rng, name, shape, code, count):
    code = code if is_allowed(name, np.zeros(1, code)) else next(each[0] for each in UFUNCS[name].types)
    pairs = [random_window(rng, shape, code) for _ in range(count)]
    if rng.random() < 0.3:
        pairs[rng.integers(count)] = (awkward(rng, shape, code),) * 2
    with np.errstate(all="ignore"):
        expected = fold(UFUNCS[name], [dense for _, dense in pairs])
    assert_same(np.asarray(in_one_pass([value for value, _ in pairs], UFUNCS[name], rng)), expected)


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("code", "fdDi")
def test_zeros_with_boxes_on_many_threads(order, code, monkeypatch):
    monkeypatch.setattr(fused, "SLICE_BYTES", 50_000)
    rng, images = np.random.default_rng(0), [np.zeros((701, 1999), code, order) for _ in range(11)]
    for image in images:
        x, y = rng.integers(0, 30, 2) * 23
        image[x : x + 30, y : y + 60] = awkward(rng, image[x : x + 30, y : y + 60].shape, code)
    assert store(images[0], np.add)[0].nbytes < images[0].nbytes / 5
    with np.errstate(all="ignore"), ThreadPoolExecutor(4) as threads:
        assert_same(in_one_pass(images, np.add, rng, threads.map, np.inf), fold(np.add, images))


def test_negative_zero_survives_only_where_every_leaf_has_it():
    images = [np.zeros(1 << 20, "f") for _ in range(3)]
    for number, image in enumerate(images):
        image[: 10_000 * (number + 1)] = -0.0
    total = in_one_pass(images, np.add, np.random.default_rng(0))
    assert np.flatnonzero(np.signbit(total)).tolist() == [*range(10_000)]


def test_a_sum_of_windows_is_stored_as_their_union_and_loads_as_a_window():
    windows = [Window(np.ones((10, 10)), (5 * k, 0), (10**6, 10**6)) for k in range(4)]
    total = in_one_pass(windows, np.add, np.random.default_rng(0))
    assert type(total) is Window and total.nbytes == 25 * 10 * 8


def check_a_nearly_untouched_image():
    image = np.zeros(1 << 27, "f")
    image[5_000_000] = 1
    runs, held_bytes = runs_of_array(image, ())
    assert runs.table[0] <= 5_000_000 < runs.table[1] <= runs.table[0] + mmap.PAGESIZE
    assert held_bytes == runs_of_array(image, ())[1] <= 8 << 20


def test_pages_that_were_never_written_are_not_read():
    # If earlier tests have left this process a large free heap, np.zeros writes to every page.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as fresh:
        fresh.submit(check_a_nearly_untouched_image).result()


def test_absent_pages_of_a_file_are_not_taken_for_zeros(tmp_path):
    np.ones(1 << 20).tofile(tmp_path / "ones")
    assert load(store(np.asarray(np.memmap(tmp_path / "ones", float, "r")), np.add)[1]).sum() == 1 << 20


@pytest.mark.parametrize("row, number", [(0, -5), (1, 10**15), (2, 10**15), (2, -1)])
def test_a_run_outside_its_elements_is_refused(row, number):
    flats = [stored_flat(store(Window(np.ones(10), 100, 10**5), np.add)[1]) for _ in range(2)]
    total = FusedValue(flats, [(0, 1), (1, 2)], b"alike")
    flats[1].arrays[0].table[row] = number
    with pytest.raises(ValueError, match="outside its elements"):
        total.write_into(memoryview(bytearray(total.form.nbytes)))
