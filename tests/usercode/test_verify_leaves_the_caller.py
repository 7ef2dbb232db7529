"""`verify=` runs `fn` in the caller. What that leaves there would travel with the next call."""

import functools
import importlib
import operator
import random
import threading

import numpy as np
import pytest
import scipy.sparse

from tests.answers.test_imap import wait_until

LOADERS = """
    import functools, numpy as np
    velocity = np.ones(4)
    memo, first_use = {}, None

    @functools.cache
    def cached():
        return velocity.copy()

    class Survey:
        @functools.cached_property
        def model(self):
            return velocity.copy()

        @functools.lru_cache(2)
        def method(self):
            return velocity.tolist()

    survey = Survey()
    a_property, a_method = lambda: survey.model, survey.method

    def a_memo():
        return memo.setdefault(0, velocity.copy())

    def a_global():
        global first_use
        first_use = velocity.copy() if first_use is None else first_use
        return first_use

    def of_a_class():
        Survey.shared = getattr(Survey, "shared", velocity.copy())
        return Survey.shared

    def by_a_computed_name():
        return globals()["dehcac"[::-1]]()

    def make(held=None):
        def load():
            nonlocal held
            held = velocity.copy() if held is None else held
            return held
        return load

    a_closure = make()
"""
LAZY = ["cached", "a_property", "a_method", "by_a_computed_name"]


@pytest.mark.parametrize("name", [*LAZY, "a_memo", "a_global", "of_a_class", "a_closure", "of_cachetools"])
def test_each_call_sees_the_model_as_it_is(one_worker, write_module, name):
    write_module("loaders.py", LOADERS)
    loaders = importlib.import_module("loaders")
    if name == "of_cachetools":
        cachetools = pytest.importorskip("cachetools")
        loaders.of_cachetools = cachetools.cached(cachetools.LRUCache(2))(loaders.cached.__wrapped__)
    load = getattr(loaders, name)
    for loaders.velocity[:] in 1, 2, 3:
        total = one_worker.map_reduce(lambda _: load()[0], operator.add, range(8), verify=2, scratch=name not in LAZY)
        assert total == 8 * loaders.velocity[0]


@pytest.mark.parametrize("size", [None, 2])
@pytest.mark.parametrize("fails", [False, True])
def test_a_cache_keeps_just_the_entries_that_it_had(one_worker, size, fails):
    model = functools.lru_cache(size)(lambda key, gain=1: np.full(2, 6 // key))
    kept = model(-1), model(-2, gain=2)
    job = functools.partial(one_worker.map_reduce, lambda key: model(key)[0], operator.add, verify=3)
    if fails:
        with pytest.raises(ZeroDivisionError):
            job([1, 2, 0])
    else:
        assert job([1, 2, 3]) == 11
    assert model.cache_info().currsize == 2
    assert model(-1) is kept[0]
    assert model(-2, gain=2) is kept[1]
    assert model(6)[0] == 1


def test_a_module_that_fn_imports_keeps_no_entry(one_worker, write_module, tmp_path):
    write_module("reader.py", "import functools\n@functools.cache\ndef load(path): return path.read_text()")
    for text in "12":
        (path := tmp_path / "model").write_text(text)
        got = one_worker.map_reduce(lambda path: importlib.import_module("reader").load(path), max, [path], verify=1)
        assert got == text


def test_scratch_space_is_as_it_was(one_worker):
    work, log = np.zeros(3), []
    one_worker.map_reduce(lambda i: work.fill(i) or log.append(i) or i, max, [1, 2], scratch=[work, log], verify=2)
    assert (work.sum(), log) == (0, [])


@pytest.mark.parametrize("is_in_a_holder", [False, True])
def test_a_matrix_that_a_read_has_tidied_is_not_put_back_by_half(one_worker, is_in_a_holder):
    rays = scipy.sparse.csr_array(([1.0, 2.0, 4.0, 8.0], [1, 1, 0, 1], [0, 3, 4]), shape=(2, 2))
    survey = {"rays": rays, "work": np.zeros(2)}
    scratch = [survey] if is_in_a_holder else [*survey.values()]
    one_worker.map_reduce(lambda i: survey["work"].fill(i) or survey["rays"].sum(), max, [1], scratch=scratch, verify=1)
    assert (rays.sum(), rays.toarray().tolist(), survey["work"].sum()) == (15, [[4, 3], [0, 8]], 0)


@pytest.mark.parametrize("library", ["random", "numpy", "torch"])
def test_an_items_seed_does_not_reach_the_callers_draws(one_worker, library):
    seed, draw = random.seed, random.random
    if library == "numpy":
        seed, draw = np.random.seed, np.random.rand
    elif library == "torch":
        torch = pytest.importorskip("torch")
        seed, draw = lambda i: torch.manual_seed(i), lambda: torch.rand(1).item()
    expected = (seed(99), draw(), seed(99))[1]
    one_worker.map_reduce(lambda i: (seed(i), draw())[1], max, range(2), verify=2)
    assert draw() == expected


def test_what_another_thread_does_meanwhile_stays_done(one_worker, tmp_path):
    begun, done, survey, draws = tmp_path / "begun", tmp_path / "done", {"gain": 2, "images": {}}, []

    def file_a_result():
        wait_until(begun.exists)
        survey["images"][0] = "image"
        draws.append(np.random.rand())
        done.touch()

    def migrate(shot):
        begun.touch()
        wait_until(done.exists)
        return survey["gain"] * shot

    (other := threading.Thread(target=file_a_result)).start()
    assert one_worker.map_reduce(migrate, operator.add, range(4), verify=2) == 12
    other.join()
    assert survey["images"] == {0: "image"}
    assert np.random.rand() not in draws


def test_an_item_that_needs_the_callers_threads_is_verified_all_the_same(one_worker, write_module):
    write_module("pooled.py", "from concurrent.futures import ThreadPoolExecutor\npool = ThreadPoolExecutor(1)")
    pooled = importlib.import_module("pooled")
    with pooled.pool:
        pooled.pool.submit(abs, 0).result()
        assert one_worker.map_reduce(lambda i: pooled.pool.submit(abs, i).result(), max, [-3, 2], verify=2) == 3
