"""A job's spec is plain data that says all about it. The client and the checker both build the job from it.

What workers run does not import this file, which would then count towards `CODE_BYTES` in promises.py.
"""

import functools
import math
import operator
import random
import types
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from soak import work

Spec = dict[str, Any]

MIB = 1 << 20
KINDS = {"hash": 5, "list": 1, "striped": 4, "maximum": 1, "whole": 2, "in place": 2, "container": 2, "window": 3}
KINDS |= {"unseeded": 2}
ARRAY_KINDS = {"striped": "f4", "maximum": "f4", "whole": "f8", "in place": "f4"}
HABITS = {"": 75, "work array": 12, "listed work array": 6, "impure": 7}
RECORD_SHAPES = [(60, 20_000), (700, 1000), (150, 2), (9000, 1), (17_000, 100)]  # items, and words in each
TROUBLES = {"": 80, "cancel": 5, "timeout": 4, "raises": 4, "crashes": 4, "too large": 3}
STATIONS = 12
METERED_MODEL_BYTES = 64 * MIB
MOST_RESULT_ELEMENTS = 1_000_000
MOST_ELEMENTS_A_JOB = 12_000_000
DENSE_ELEMENTS = (1_100_000, 2_500_000)  # from 4 MiB on, leaves are made in shared memory and folded by the node


class Built(NamedTuple):
    fn: Callable[[Any], Any]
    op: Callable[[Any, Any], Any]
    items: Iterable[Any]
    initial: dict[str, Any]
    """Empty, or the keyword argument."""
    scratch: list[Any]
    on_error: Callable[[Any, Any], Any] | None


def build(
    spec: Spec,
    model: np.ndarray,
    records: list[Any],
    *,
    add: Callable[..., Any],
    window: Callable[..., Any],
    read_file: Callable[[], str] = str,
    stations: Sequence[Any] = range(STATIONS),
) -> Built:
    """The functions are treefold's and a real file's in the client, and the checker's own in the checker."""
    value_of, op = {
        "hash": (work.digest, work.hash_pair),
        "list": (work.singleton, operator.add),
        "stations": (functools.partial(work.station, stations), operator.add),
        "striped": (work.singles, operator.add),
        "maximum": (work.singles, np.maximum),
        "whole": (work.doubles, work.damp),
        "in place": (work.singles, work.damp_in_place),
        "container": (work.container, add),
        "window": (functools.partial(work.window, window), add),
        "unseeded": (work.with_a_draw, operator.add),
    }[spec["kind"]]
    items: Iterable[Any] = range(spec["count"])
    if spec["records"] or spec["chain"]:
        items = records
    elif spec["item_words"]:
        items = ((index, work.words([spec["seed"], index], spec["item_words"])) for index in range(spec["count"]))
    initial = {"initial": value_of(spec["seed"], spec["size"])} if spec["initial"] else {}
    scratch = []
    if habit := spec["habit"]:
        array = np.zeros(1, int) if habit == "impure" else np.zeros(spec["size"], ARRAY_KINDS[spec["kind"]])
        state = types.SimpleNamespace(**{state_name(spec): array})
        value_of = functools.partial(work.counting if habit == "impure" else work.refilling, state, value_of)
        scratch = [array] if habit == "listed work array" else []
    on_error = functools.partial(work.stand_in, value_of, spec) if spec["replaced"] else None
    return Built(
        functools.partial(work.map_item, value_of, spec, model, read_file), op, items, initial, scratch, on_error
    )


def state_name(spec: Spec) -> str:
    """Of the variable that `fn` changes."""
    return f"state{spec['seed']}"


def costs(spec: Spec) -> list[float] | None:
    rng, indices = random.Random(spec["seed"]), range(spec["count"])
    if spec["hint"] == "wrong":
        return [rng.choice([0, 1, rng.paretovariate(0.5)]) for _ in indices]
    return [work.item_s(spec, index) for index in indices] if spec["hint"] else None


def make_model(recipe: Spec) -> np.ndarray:
    model = work.TEXTURES[recipe["texture"]](recipe["seed"], recipe["bytes"] // 8)
    for seed in recipe["edits"]:
        edit(model, seed)
    return model


def edit(model: np.ndarray, seed: int) -> None:
    """Overwrite 1% of it, in one region."""
    length = len(model) // 100
    start = seed % (len(model) - length)
    model[start : start + length] = work.words(seed, length)


def make_records(recipe: Spec | None) -> list[tuple[int, np.ndarray]]:
    if not recipe:
        return []
    count, length = recipe["shape"]
    records = list(enumerate(map(np.copy, work.words(recipe["seed"], count * length).reshape(count, length))))
    for seed in recipe["edits"]:
        edit_record(records, seed)
    return records


def edit_record(records: list[tuple[int, np.ndarray]], seed: int) -> None:
    """Overwrite one word of one record."""
    _, record = records[seed % len(records)]
    record[(seed >> 16) % len(record)] = seed


def draw_records(rng: random.Random, last: Spec | None) -> Spec:
    change = rng.choice(["none", "edit", "new"]) if last else "new"
    if change == "new":
        return {"seed": rng.getrandbits(48), "shape": rng.choice(RECORD_SHAPES), "edits": []}
    return last if change == "none" else {**last, "edits": [*last["edits"], rng.getrandbits(48)]}


def draw_model(rng: random.Random, last: Spec | None) -> Spec:
    change = rng.choices(["none", "edit", "new", "common"], [3, 3, 3, 1])[0] if last else "new"
    if change == "none":
        return last
    if change == "edit":
        return {**last, "edits": [*last["edits"], rng.getrandbits(48)]}
    if change == "common":  # other drivers draw the same ones, so that jobs share blocks and fetches
        seed = rng.randrange(2)
        return {"seed": seed, "bytes": 16 * MIB, "texture": ["noise", "smooth"][seed], "edits": []}
    nbytes, texture = rng.choice([8000, MIB + 8, 5_000_000, 16 * MIB]), rng.choice([*work.TEXTURES])
    return {"seed": rng.getrandbits(48), "bytes": nbytes, "texture": texture, "edits": []}


def draw(
    rng: random.Random, last_model: Spec | None, last_records: Spec | None = None, chain: Spec | None = None
) -> Spec:
    """With `chain`, the items are its values."""
    kind, trouble, habit = _pick(rng, KINDS), _pick(rng, TROUBLES), _pick(rng, HABITS)
    most_items = {"hash": 5000, "list": 2000, "window": 600}.get(kind, 200)
    count = rng.choice([_log_uniform(rng, 1, most_items), rng.randint(8, 100), 2 ** rng.randint(2, 7) + 1])
    may_have_records = kind not in ("window", "unseeded") and not chain
    records = draw_records(rng, last_records) if may_have_records and rng.random() < 0.15 else None
    count = given["shape"][0] if (given := records or chain) else count
    most_size = MOST_RESULT_ELEMENTS if kind == "window" else min(MOST_RESULT_ELEMENTS, MOST_ELEMENTS_A_JOB // count)
    size = rng.choice([_log_uniform(rng, 1, most_size), most_size])
    if kind not in ("hash", "list", "window") and not given and rng.random() < 0.2:
        count, size = rng.randint(8, 70), rng.randint(*DENSE_ELEMENTS)
    may_have_habit = not trouble and count > 1 and kind != "unseeded" if habit == "impure" else kind in ARRAY_KINDS
    serial_s = rng.uniform(10, 30) if trouble in ("cancel", "timeout") else rng.choice([0, 0.5, 2, 6])
    seconds = min(serial_s / count, 0.5)
    spec = {
        "seed": rng.getrandbits(48),
        "kind": kind,
        "count": count,
        "size": size,
        "habit": habit if may_have_habit else "",
        "hint": rng.choice(["", "", "", "right", "wrong"]),
        "records": records,
        "item_words": min(_log_uniform(rng, 1000, 100_000), MIB // count) if not chain and rng.random() < 0.2 else 0,
        "item_s": seconds,
        "slow_factor": 8 if seconds < 0.1 and rng.random() < 0.3 else 1,
        "model": draw_model(rng, last_model),
        "initial": rng.random() < 0.15,
        "rebalance": rng.random() < 0.7,
        "blocking": trouble == "too large" or (trouble != "cancel" and rng.random() < 0.5),
        "trouble": trouble,
        "bad_item": rng.randrange(count) if trouble in ("raises", "crashes") else None,
        "stop_after_s": _log_uniform(rng, 1, 2000) / 1000 if trouble in ("cancel", "timeout") else None,
        "straggler": rng.randrange(count) if rng.random() < 0.04 else None,
        "metered": False,
        "saved": False,
        "priority": 0,
        "file": "",
        "replaced": "",
        "chain": chain,
        "stream": False,
        "out": "",
    }
    spec["blocking"] |= trouble == "cancel" and spec["seed"] % 2 == 1  # by Ctrl-C
    spec["imap"] = spec["blocking"] and spec["seed"] % 5 < 2
    if not trouble and not spec["habit"] and count >= 8 and rng.random() < 0.1:
        return spec | {"replaced": rng.choice(["raises", "crashes"]), "bad_item": rng.randrange(count)}
    return spec


def draw_long(rng: random.Random, last_model: Spec | None, *_last: Spec | None) -> Spec:
    """A job with no checkpoint, which lasts long enough to outlive some of its nodes."""
    spec = draw_saved(rng, last_model)
    return spec | {"saved": False, "blocking": rng.random() < 0.5, "item_s": min(80 / spec["count"], 1.5)}


def draw_saved(rng: random.Random, last_model: Spec | None, *_last: Spec | None) -> Spec:
    """A job with a checkpoint, which lasts long enough for a kill of its driver to fall between saves."""
    while (spec := draw(rng, last_model))["trouble"] or spec["habit"] or spec["records"] or spec["count"] < 32:
        pass
    spec["imap"] = False
    return spec | {"saved": True, "blocking": True, "item_s": min(15 / spec["count"], 0.2), "slow_factor": 1}


def draw_metered(rng: random.Random, *_last: Spec | None) -> Spec:
    """A job whose traffic is nearly all a new model, so that a host's byte counter shows how often that arrived."""
    model = {"seed": rng.getrandbits(48), "bytes": METERED_MODEL_BYTES, "texture": "noise", "edits": []}
    calm = {"trouble": "", "bad_item": None, "stop_after_s": None, "blocking": True, "habit": "", "records": None}
    calm |= {"replaced": "", "imap": False}
    small = {"kind": "hash", "count": 64, "item_words": 0, "item_s": 0.1, "slow_factor": 1, "straggler": None}
    return draw(rng, None) | calm | small | {"model": model, "metered": True}


def _pick(rng: random.Random, weights: dict[str, int]) -> str:
    return rng.choices(list(weights), list(weights.values()))[0]


def _log_uniform(rng: random.Random, low: int, high: int) -> int:
    return round(math.exp(rng.uniform(math.log(low), math.log(high))))
