"""Sweeps that outlast their waves, in the simulator."""

import pytest

from simulator.sweeps import draw_sweep, play, sweep
from simulator.world import World
from treefold._engine.core.form import Form
from treefold._engine.core.job.rounds import scale
from treefold._engine.core.job.timetable import Timetable, beyond


def test_costly_items_do_not_hold_their_section_to_the_end(monkeypatch):
    scenario = sweep(8, 64, 1.0, [0.37])
    overhead_s, rounds = play(scenario)
    assert rounds[0].goal == (0, 256) and rounds[-1].goal == (896, 1024)
    assert rounds[-1].pieces <= 2 * 8 < rounds[0].pieces
    monkeypatch.setattr(Timetable, "_too_many", lambda *_: [])
    held_s, rounds = play(scenario)
    assert (256, 512) in [each.goal for each in rounds[-2:]] and overhead_s < held_s - 3


@pytest.mark.parametrize("seed", [2, 4, 100_000_001, 100_000_007, 108_000_005])
def test_sweeps_under_faults_keep_every_promise(seed):
    World(draw_sweep(seed)).play()


@pytest.mark.parametrize(
    ("items", "most", "late"),
    [
        ([(70, 2048)], 300, [(256, 2048)]),
        ([(1024, 2048)], 300, [(1024, 2048)]),
        ([(3, 8), (17, 64), (128, 256)], 25, [(32, 64), (128, 256)]),
        ([(3, 8)], 5, []),
    ],
)
def test_items_are_given_back_from_the_roundest_index(items, most, late):
    assert beyond(items, most) == late


def test_a_rounds_scale_is_twice_what_any_piece_lies_within():
    first, last = (Form(10, b"array", 1000, True, blank=(blank,)) for blank in ((200, 1000), (0, 900)))
    assert scale([first, first, last]) == 0.6
    assert scale([first, Form(1000, b"array", 1000)]) == 1
