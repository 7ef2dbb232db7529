"""Each worker's first item fills a cache, so a fill that draws may neither use that item's seed nor move its draws."""

import functools
import operator
import os

import numpy as np
import pytest
from program_tables import Program, table

import treefold


def program(fill, item, decorator="cache"):
    return f"""
class Holder:
    @functools.{decorator}
    def made(self, *key):
        {fill}
holder = Holder()
def fn(i):
    {item}
"""


NET = "weights = np.random.rand(3); weights[:] = 1; return weights"
OWN_SEED = "np.random.seed(7); return np.random.rand(3)"
SEEDED = "np.random.seed(i); "
DRAWS_AFTER = "return [holder.made().sum() + np.random.rand()]"
READS = "return [*holder.made]"
INNER = "@functools.cache\ndef inner(key): return np.random.rand(3)\n"
SEEDS_INNER = "np.random.seed(7); return [*inner(-1), *inner(-2)]"
OWN_ENTRY = "return [holder.made(i) + np.random.rand()]"
NUMBA = """
# needs: numba
import numba
seed, draw = numba.njit(lambda i: np.random.seed(i)), numba.njit(lambda: np.random.rand())
"""
REFUSED = {
    "keeps a kernel's draw": program("return draw()", "seed(i); return [holder.made()]") + NUMBA,
    "seeds over a kernel's seed": program("seed(7); return draw()", "seed(i); return [holder.made(), draw()]") + NUMBA,
    "keeps a number": program("return np.random.rand()", SEEDED + "return [holder.made()]"),
    "keeps an array": program("return np.random.rand(3)", SEEDED + "return [*holder.made()]"),
    "keeps a choice": program("return [np.random.randint(2)]", SEEDED + "return [*holder.made()]"),
    "keeps it in a closure": program("x = np.random.rand(); return lambda: x", SEEDED + "return [holder.made()()]"),
    "keeps it and puts the state back": program(
        "state, x = np.random.get_state(), np.random.rand(3); np.random.set_state(state); return x",
        SEEDED + "return [*holder.made()]",
    ),
    "moves the item's draws": program(NET, SEEDED + DRAWS_AFTER),
    "seeds over the item's seed": program(OWN_SEED, SEEDED + DRAWS_AFTER),
    "property": program(NET, SEEDED + DRAWS_AFTER.replace("made()", "made"), "cached_property"),
    "property that keeps an array": program("return np.random.rand(3)", SEEDED + READS, "cached_property"),
    "keeps what another cache drew": program("return [*inner(-1)]", SEEDED + "return holder.made()[:]") + INNER,
    "property that keeps what a cache drew": program("return [*inner(-1)]", SEEDED + READS, "cached_property") + INNER,
    "keeps nothing, after the item's draws": program(NET, SEEDED + "return [np.random.rand() + holder.made().sum()]"),
    "property that keeps nothing": program(NET, SEEDED + READS, "cached_property"),
    "calls a cache that keeps nothing": program("return [*inner()]", SEEDED + "return holder.made()[:]")
    + f"@functools.cache\ndef inner(): {NET}",
    "entries that seed share another": program("return np.random.rand(3)", "return [*outer(i % 2 + 99)]")
    + "@functools.cache\ndef outer(key): np.random.seed(key); return holder.made()",
}
RIGHT = {
    "between a kernel's draws": program("return 1", "seed(i); return [draw(), holder.made(-i), draw()]") + NUMBA,
    "seeds a kernel first": program("seed(7); return draw()", "return [holder.made(), seed(i), draw()]") + NUMBA,
    "the item's entry in a kernel": program("return draw()", "seed(i); return [holder.made(i), draw()]") + NUMBA,
    "a kernel's draws in scratch": program("return draw()", "seed(i); return [holder.made(str(i)), draw()]")
    + NUMBA
    + "options = {'scratch': True}",
    "while another thread's kernel draws": program(
        "return key[1].submit(draw).result()",
        "with ThreadPoolExecutor(1) as pool: return [pool.submit(seed, i).result(), holder.made(str(i), pool)]",
    )
    + NUMBA
    + "from concurrent.futures import ThreadPoolExecutor",
    "seeds a kernel and calls another": NUMBA
    + "inner, outer = functools.cache(lambda: draw()), functools.cache(lambda: seed(7) or inner())\n"
    + "fn = lambda i: [outer()]",
    "draws nothing": program("return np.ones(3)", SEEDED + DRAWS_AFTER),
    "seeds before the item does": program(OWN_SEED, "holder.made(); " + SEEDED + DRAWS_AFTER),
    "seeds and puts the state back": program(
        "state = np.random.get_state(); np.random.seed(7); x = np.random.rand(3); np.random.set_state(state); return x",
        SEEDED + DRAWS_AFTER,
    ),
    "another generator": program("random.seed(7); return np.full(3, random.random())", SEEDED + DRAWS_AFTER),
    "an entry for each item": program("return np.random.rand()", SEEDED + "return [holder.made(i)]"),
    "a draw after the item's entry": program("return np.random.rand()", SEEDED + OWN_ENTRY),
    "the item's entry seeds": program("np.random.seed(key); return np.random.rand()", OWN_ENTRY),
    "seeds and calls another": INNER + f"@functools.cache\ndef outer(): {SEEDS_INNER}\nfn = lambda i: outer()[:]",
    "filled before the job": program(NET, SEEDED + DRAWS_AFTER) + "holder.made()",
}
NETWORK = """
# needs: torch
import torch
weights = torch.nn.Linear(2, 1).state_dict()
@functools.cache
def net():
    made = torch.nn.Linear(2, 1)
    made.load_state_dict(weights)
    return made
def fn(i):
    torch.manual_seed(i)
    noise = torch.randn(2)
    return [(captured or net())(noise).item()]
captured = None
def program(run):
    global captured
    if run is treefold.map_reduce:
        try:
            sys.exit(f"got {run(fn, operator.add, range(COUNT))}")
        except treefold.ImpureFunction as error:
            assert "cache of `net`" in str(error) and "Call it before the job" in str(error), error
    captured = net()
    return run(fn, operator.add, range(COUNT))
"""


@table(REFUSED)
def test_a_fill_that_would_follow_the_schedule_is_refused(check, program):
    check.refused(program, treefold.ImpureFunction, "Filling the cache of `(Holder.)?made`")


@table(RIGHT)
def test_any_other_gives_the_loops_answer(check, program):
    check.same(program)


def test_a_draw_after_the_entry_of_an_item_that_comes_twice_is_refused(check):
    text = RIGHT["a draw after the item's entry"] + "items = [0, 1, 2] * 4"
    check.refused(Program(text), treefold.ImpureFunction, "Filling the cache of `made`")


def test_a_network_that_is_built_from_an_items_seed_is_refused_until_it_is_captured(script):
    script(Program(NETWORK))


def test_a_fill_that_keeps_its_draws_in_a_file_is_refused(tmp_path):
    @functools.cache
    def made():
        np.save(path := tmp_path / f"{os.getpid()}.npy", np.random.rand(3))
        return [path]

    with treefold.Cluster.local(workers=2) as cluster, pytest.raises(treefold.ImpureFunction, match="cache of `made`"):
        cluster.map_reduce(lambda i: np.random.seed(i) or np.load(made()[0]), operator.add, range(6))
