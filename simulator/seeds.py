"""Tries a seed, and says how to replay it if it fails."""

from collections.abc import Iterator
from dataclasses import replace

from .chains import FIRST_WITH_PERSIST, draw_chain
from .files import with_writers
from .lasting import FIRST_WITH_STATE, InversionWorld, draw_inversion
from .needs import also_with_needs
from .persist import ChainWorld
from .scenario import (
    FIRST_AS_IF_LARGE,
    FIRST_WITH_DEPARTURES,
    FIRST_WITH_IMAP,
    FIRST_WITH_OUT,
    FIRST_WITH_STREAMS,
    FIRST_WITH_SUBMIT,
    draw,
)
from .sites import FIRST_WITH_SITES, draw_at_a_site
from .world import World

FIRSTS = [
    hundred + offset
    for hundred in range(0, FIRST_WITH_IMAP + 1, FIRST_WITH_DEPARTURES)
    for offset in (*range(0, FIRST_WITH_DEPARTURES, FIRST_WITH_STREAMS), FIRST_AS_IF_LARGE)
] + [FIRST_WITH_PERSIST, FIRST_WITH_OUT, FIRST_WITH_SUBMIT, FIRST_WITH_SITES]
"""Of each kind of scenario."""


def mixed(number: int) -> int:
    """The seed that has this number, if all kinds take turns."""
    return FIRSTS[number % len(FIRSTS)] + number // len(FIRSTS)


def worlds_of(seed: int, **options) -> Iterator[World]:
    if FIRST_WITH_STATE <= seed < FIRST_WITH_OUT:
        return iter([InversionWorld(draw_inversion(seed), **options)])
    if FIRST_WITH_PERSIST <= seed < FIRST_WITH_OUT:
        chain = draw_chain(seed)
        return iter([ChainWorld(replace(chain, scenario=with_writers(chain.scenario, seed)), **options)])
    drawn = draw_at_a_site(seed) if seed >= FIRST_WITH_SITES else draw(seed)
    return (World(scenario, **options) for scenario in also_with_needs(with_writers(drawn, seed)))


def try_seed(seed: int) -> str:
    """What went wrong, or "" if nothing did. An exception in the engine counts, as it would stop a node or a job."""
    try:
        for world in worlds_of(seed):
            world.play()
    except Exception as error:
        return f"{type(error).__name__}: {str(error)[:300]}; replay with: python -m simulator --seed {seed}"
    return ""
