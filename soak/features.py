"""The parts of a spec that say whether a job uses `persist`, `stream` or `out=`. The checker builds from them too."""

import random
from collections.abc import Iterable

import numpy as np

from soak.jobs import Spec, draw_long, edit
from soak.work import words

CHAIN_SHAPES = [(24, 200_000), (100, 20_000), (600, 2), (5, 1000)]
CHAIN_MODEL_WORDS = 50_000
LINK_NAME = "a link"
STORED_KINDS = {"striped": "f4", "maximum": "f4", "window": "f4", "unseeded": "i8"}


def live_index(model, total, index):
    """It is another number if it is built from the model as that is after later links."""
    return index + (int(model.sum()) != total)


def first_link(seed, length, index):
    return words([seed, index], length)


def next_link(model, row):
    """It depends on every word of the model, and of the item's last value."""
    _, payload, salt = row
    return payload * np.uint64(5) + words([salt, int(model.sum())], len(payload))


def link_salts(chain: Spec, link: int) -> list[int]:
    return words([chain["seed"], link], chain["shape"][0]).tolist()


def make_chain(chain: Spec, indices: Iterable[int]) -> list[tuple[int, np.ndarray]]:
    """Those items' values after its last link. The model is edited in place after each."""
    model = words(chain["seed"], CHAIN_MODEL_WORDS)
    values = {index: first_link(chain["seed"], chain["shape"][1], index) for index in indices}
    for link in range(1, chain["links"] + 1):
        salts = link_salts(chain, link)
        values = {index: next_link(model, (index, value, salts[index])) for index, value in values.items()}
        edit(model, salts[0])
    return [*values.items()]


def draw_chain(rng: random.Random, last: Spec | None) -> Spec:
    """The last one with a few more links, or a new one."""
    chain = last or {"seed": rng.getrandbits(48), "shape": rng.choice(CHAIN_SHAPES), "links": 0}
    return chain | {"links": chain["links"] + rng.choice([0, 1, 1, 2, 5])}


def draw_ways(rng: random.Random, spec: Spec) -> Spec:
    """Whether the model is a stream, and whether the result goes into `out=`."""
    may_store = spec["kind"] in STORED_KINDS and not spec["imap"]
    return spec | {"stream": rng.random() < 0.3, "out": rng.choice(["", "zarr", "zarr", "array"]) if may_store else ""}


def draw_crowding(rng: random.Random, spec: Spec) -> Spec:
    """Whether the result holds the caller's objects, many persisted items are bad, and the rows are read slowly."""
    if spec["kind"] in ("hash", "list") and not spec["saved"] and rng.random() < 0.5:
        spec = spec | {"kind": "stations"}
    if spec["trouble"] or spec["habit"]:
        return spec
    if spec["chain"] and rng.random() < 0.5:
        spec = spec | {"replaced": "raises", "bad_item": rng.randrange(spec["count"]), "bad_every": 10, "item_s": 0}
    return spec | {"slow_reader": not spec["blocking"] and rng.random() < 0.2}


def draw_neighbours(rng: random.Random, last_model: Spec | None) -> list[Spec]:
    """A job with a bad item, and one that then holds every core of that item's first node until the first has ended."""
    plain = draw_long(rng, last_model) | {"kind": "hash", "blocking": False, "replaced": "", "bad_item": None}
    plain |= {"straggler": None, "item_words": 0, "hint": "", "rebalance": True}
    failing = {"count": 2, "item_s": 3, "trouble": "crashes", "bad_item": 1, "has_neighbour": True}
    return [plain | failing, plain | {"seed": rng.getrandbits(48), "count": 100, "item_s": 1, "beside": plain["seed"]}]
