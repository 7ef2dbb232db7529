"""A job's spec is plain data that says all about it. The client and the checker both build the job from it."""

import functools
import math
import operator
import random
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np

from soak import work

Spec = dict[str, Any]

MIB = 1 << 20
KINDS = {"hash": 5, "list": 1, "striped": 4, "maximum": 1, "whole": 2, "in place": 2, "container": 2, "window": 3}
TROUBLES = {"": 80, "cancel": 5, "timeout": 4, "raises": 4, "crashes": 4, "too large": 3}
METERED_MODEL_BYTES = 64 * MIB
MOST_RESULT_ELEMENTS = 1_000_000
MOST_ELEMENTS_A_JOB = 12_000_000


class Built(NamedTuple):
    fn: Callable[[Any], Any]
    op: Callable[[Any, Any], Any]
    items: Iterable[Any]
    initial: dict[str, Any]
    """Empty, or the keyword argument."""


def build(spec: Spec, model: np.ndarray, *, add: Callable[..., Any], window: Callable[..., Any]) -> Built:
    """`add` and `window` are treefold's in the client, and the checker's own in the checker."""
    value_of, op = {
        "hash": (work.digest, work.hash_pair),
        "list": (work.singleton, operator.add),
        "striped": (work.singles, operator.add),
        "maximum": (work.singles, np.maximum),
        "whole": (work.doubles, work.damp),
        "in place": (work.singles, work.damp_in_place),
        "container": (work.container, add),
        "window": (functools.partial(work.window, window), add),
    }[spec["kind"]]
    items: Iterable[Any] = range(spec["count"])
    if spec["item_words"]:
        items = ((index, work.words([spec["seed"], index], spec["item_words"])) for index in range(spec["count"]))
    initial = {"initial": value_of(spec["seed"], spec["size"])} if spec["initial"] else {}
    return Built(functools.partial(work.map_item, value_of, spec, model), op, items, initial)


def make_model(recipe: Spec) -> np.ndarray:
    model = work.words(recipe["seed"], recipe["bytes"] // 8)
    for seed in recipe["edits"]:
        edit(model, seed)
    return model


def edit(model: np.ndarray, seed: int) -> None:
    """Overwrite 1% of it, in one region."""
    length = len(model) // 100
    start = seed % (len(model) - length)
    model[start : start + length] = work.words(seed, length)


def draw_model(rng: random.Random, last: Spec | None) -> Spec:
    change = rng.choices(["none", "edit", "new", "common"], [3, 3, 3, 1])[0] if last else "new"
    if change == "none":
        return last
    if change == "edit":
        return {**last, "edits": [*last["edits"], rng.getrandbits(48)]}
    if change == "common":  # other drivers draw the same ones, so that jobs share blocks and fetches
        return {"seed": rng.randrange(2), "bytes": 16 * MIB, "edits": []}
    return {"seed": rng.getrandbits(48), "bytes": rng.choice([8000, MIB + 8, 5_000_000, 16 * MIB]), "edits": []}


def draw(rng: random.Random, last_model: Spec | None) -> Spec:
    kind, trouble = _pick(rng, KINDS), _pick(rng, TROUBLES)
    most_items = {"hash": 5000, "list": 2000, "window": 600}.get(kind, 200)
    count = rng.choice([_log_uniform(rng, 1, most_items), rng.randint(8, 100), 2 ** rng.randint(2, 7) + 1])
    most_size = MOST_RESULT_ELEMENTS if kind == "window" else min(MOST_RESULT_ELEMENTS, MOST_ELEMENTS_A_JOB // count)
    serial_s = rng.uniform(10, 30) if trouble in ("cancel", "timeout") else rng.choice([0, 0.5, 2, 6])
    item_s = min(serial_s / count, 0.5)
    return {
        "seed": rng.getrandbits(48),
        "kind": kind,
        "count": count,
        "size": rng.choice([_log_uniform(rng, 1, most_size), most_size]),
        "item_words": min(_log_uniform(rng, 1000, 100_000), MIB // count) if rng.random() < 0.2 else 0,
        "item_s": item_s,
        "slow_factor": 8 if item_s < 0.1 and rng.random() < 0.3 else 1,
        "model": draw_model(rng, last_model),
        "initial": rng.random() < 0.15,
        "rebalance": rng.random() < 0.7,
        "blocking": trouble == "too large" or (trouble != "cancel" and rng.random() < 0.5),
        "trouble": trouble,
        "bad_item": rng.randrange(count) if trouble in ("raises", "crashes") else None,
        "stop_after_s": _log_uniform(rng, 1, 2000) / 1000 if trouble in ("cancel", "timeout") else None,
        "straggler": rng.randrange(count) if rng.random() < 0.04 else None,
        "metered": False,
    }


def draw_metered(rng: random.Random, last_model: Spec | None) -> Spec:
    """A job whose traffic is nearly all a new model, so that a host's byte counter shows how often that arrived."""
    model = {"seed": rng.getrandbits(48), "bytes": METERED_MODEL_BYTES, "edits": []}
    calm = {"trouble": "", "bad_item": None, "stop_after_s": None, "blocking": True}
    small = {"kind": "hash", "count": 64, "item_words": 0, "item_s": 0.1, "slow_factor": 1, "straggler": None}
    return draw(rng, last_model) | calm | small | {"model": model, "metered": True}


def _pick(rng: random.Random, weights: dict[str, int]) -> str:
    return rng.choices(list(weights), list(weights.values()))[0]


def _log_uniform(rng: random.Random, low: int, high: int) -> int:
    return round(math.exp(rng.uniform(math.log(low), math.log(high))))
