"""Seeded programs over arrays, views, containers and globals, which the cluster and a plain loop must agree on."""

import random

import numpy as np
import pytest
from program_tables import LAYOUTS, Check, Program

DTYPES = ["u1", "i2", ">i4", "i8", "f4", "f8", "c8"]

START = """
# file: store.py
class Shelf:
    pass
def read(name):
    return getattr(sys.modules[__name__], name)
# main
import types, zlib, store
def numbers(shape, dtype, order):
    return np.resize(np.arange(97).astype(dtype), math.prod(shape)).reshape(shape, order=order)
def closure(value):
    return lambda: value
def describe(array):
    # The bits of the sum depend on the order in memory.
    return array.shape, array.dtype.str, zlib.crc32(array.tobytes()), array.sum()
memo, calls, defaults, gain = {}, [0], collections.defaultdict(int), 1
"""

# How to keep `{value}` under `{name}`, and how to get it back.
PLACES = [
    ("{name} = {value}", "{name}"),
    ("{name} = [None, ({value},)]", "{name}[1][0]"),
    ("{name} = dict(key={value})", "{name}['key']"),
    ("{name} = collections.deque([{value}])", "{name}[0]"),
    ("{name} = types.SimpleNamespace(field={value})", "{name}.field"),
    ("{name} = closure({value})", "{name}()"),
    ("{name} = lambda kept={value}: kept", "{name}()"),
    ("{name} = np.empty(1, object); {name}[0] = {value}", "{name}[0]"),
    ("store.{name} = {value}", "store.{name}"),
    ("store.{name} = {value}", "store.read('{name}'.upper().lower())"),
    ("store.Shelf.{name} = {value}", "store.Shelf.{name}"),
]

BOOKKEEPING = [
    ("calls[0] += 1", "0"),
    ("memo.setdefault(i % 2, [i % 2])", "memo[i % 2][0]"),
    ("pass", "defaults[i]"),
    ("store.last = i", "store.last"),
]


def draw_view(rng, ndim):
    """The text of up to two steps to a view."""
    steps = ""
    for _ in range(rng.randrange(3)):
        cuts = [rng.choice([":", "::2", "::-1", "::-3", "1:", ":-1", ":"]) for _ in range(ndim)]
        steps += rng.choice([f"[{', '.join(cuts)}]"] * 3 + [".T", ".swapaxes(0, -1)"])
    return steps


def draw_shape(rng, count):
    sides = [rng.randint(4, 9) for _ in range(rng.randrange(3) if count >= 1000 else 0)]
    return (*sides, max(count // int(np.prod(sides)), 5))


def draw_program(rng, nbytes):
    """Each item overwrites the same cells before it reads, or restores what it changes. So none depends on another."""
    setup, before, reads, after, between, written = [], [], [], [], [], []
    for base in range(rng.randint(1, 3)):
        dtype = rng.choice(DTYPES if nbytes > 40 else DTYPES[:2])
        shape = draw_shape(
            rng, (rng.choice([100, min(nbytes, 1 << 20)]) if base else nbytes) // np.dtype(dtype).itemsize
        )
        setup.append(f"base = numbers({shape}, {dtype!r}, {rng.choice('CF')!r})")
        if np.dtype(dtype).kind in "fc":
            setup.append("base *= 0.1")
        views = []
        for number in range(rng.randint(1, 3)):
            keep, fetch = rng.choice(PLACES)
            names = {"name": f"view{base}{number}", "value": "base" + draw_view(rng, len(shape))}
            setup.append(keep.format(**names))
            views.append(fetch.format(**names))
        reads += (f"describe({view})" for view in views)
        target = rng.choice(views)
        match use := rng.choice(["read", "overwrite", "overwrite part", "perturb"]):
            case "overwrite":
                before.append(f"{target}[...] = i")
            case "overwrite part":
                before.append(f"{target}[..., ::2] = i + gain")
            case "perturb":
                before.append(f"saved{base} = {target}.flat[-1]; {target}.flat[-1] = 100 + i")
                after.append(f"{target}.flat[-1] = saved{base}")
        written += views if use.startswith("overwrite") else []
        if rng.random() < 0.5:
            between.append(f"{rng.choice(views)}.flat[0] = 99")
    for statement, read in rng.sample(BOOKKEEPING, rng.randrange(3)):
        before.append(statement)
        reads.append(read)
    fn = ["def fn(i):", *before, f"value = [gain, {', '.join(reads)}]", *after, "return [value]"]
    scratch = "True" if "store.last" in reads else f"[calls, memo, defaults, {', '.join(written)}]"
    job = f"run(fn, operator.add, range({'min(COUNT, 3)' if nbytes > 1e7 else 'COUNT'}), scratch={scratch})"
    program = ["def program(run):", "global gain", f"first = {job}", "gain = 2", *between, f"return first, {job}"]
    return Program("\n".join([START, *setup, "del base", "\n    ".join(fn), "\n    ".join(program)]))


def cases():
    """Sizes are spread evenly over the orders of magnitude, with a few far larger."""
    sizes = [round(10 ** (1 + 6 * step / 149)) for step in range(150)] + [40_000_000, 140_000_000, 300_000_000]
    return [pytest.param(seed, nbytes, id=f"seed{seed}-{nbytes}B") for seed, nbytes in enumerate(sizes)]


@pytest.mark.parametrize(("seed", "nbytes"), cases())
def test_the_cluster_gives_the_loops_answer(clusters, tmp_path, seed, nbytes):
    rng = random.Random(seed)
    layout, home = rng.choice(LAYOUTS[:2] if nbytes > 1e8 else LAYOUTS), rng.choice(["script", "module"])
    program = draw_program(rng, nbytes)
    print(f"As a {home} on {layout}:{program.text}")
    Check(clusters(layout), layout.items, home, tmp_path).same(program)
