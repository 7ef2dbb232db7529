"""What a library's pickle would lose arrives all the same, or raises."""

import collections
import importlib
import logging
import operator
import pickle
import random
import sys
import threading

import numpy as np
import pytest
from program_tables import table

import treefold
from treefold._python import set_order
from treefold._shipping.pack.identity import Originals
from treefold._values.ownership import Ownership

ROUTES = pytest.mark.parametrize("send", [Originals().send, Ownership().copy], ids=["pickled", "copied"])
LIBRARY = """
import threading

class Filter:
    def __init__(self, corner):
        self.corner, self.order = corner, 4
    def __reduce__(self):
        return Filter, (round(self.corner, 3),)

class Link:
    def __init__(self):
        self.lock, self.is_open = threading.Lock(), False
    def __reduce__(self):
        return Link, ()

class Timer:
    def __init__(self):
        self.began = 1.5
    def __getstate__(self):
        return {"began": None}
"""


@pytest.fixture
def library(tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "lossy.py").write_text(LIBRARY)
    monkeypatch.syspath_prepend(folder)
    yield importlib.import_module("lossy")
    del sys.modules["lossy"]


@ROUTES
def test_rounded_and_reset_fields_are_put_back(library, send):
    (sent := library.Filter(1 / 3)).order, sent.notes = 8, collections.deque("a")
    assert vars(pickle.loads(pickle.dumps(sent))) == {"corner": 0.333, "order": 4}
    assert vars(send(sent)) == vars(sent)


def test_what_a_library_means_to_renew_is_left_to_it(library):
    (link := library.Link()).is_open = True
    assert not Originals().send(link).is_open
    assert Originals().send(library.Timer()).began is None


@ROUTES
def test_no_descriptor_of_a_class_is_run(send):
    """This one has no module, and an attribute that imports Sage."""
    call = pytest.importorskip("sympy").Function("f")(1)
    assert send([call]) == [call]


@ROUTES
def test_an_object_that_a_process_has_once_is_not_changed(send, monkeypatch):
    monkeypatch.setattr(logger := logging.getLogger("survey"), "shots", shots := [1], raising=False)
    assert send([logger])[0] is logger
    assert logger.shots is shots


@table(
    {
        "attribute of a counter": """
            (counts := collections.Counter("aab")).gain = 2.5
            fn = lambda i: [counts.gain]
        """,
        "attribute of a value": """
            def fn(i):
                (dice := random.Random(i)).shot = [i]
                return [dice]
            program = lambda run: [each.shot for each in run(fn, operator.add, range(COUNT))]
        """,
        "fields of a subclass": """
            class Dice(random.Random):
                def __init__(self, seed=0):
                    super().__init__(seed)
                    self._shot = seed
            dice = [*map(Dice, range(COUNT))]
            fn = lambda i: [dice[i]._shot]
        """,
        "attribute that hides a method": """
            # needs: pandas
            import pandas
            (picks := pandas.DataFrame({"time": [1.0]})).rank = 2
            fn = lambda i: [picks.rank]
        """,
        "cached value in a slot": """
            # needs: attrs
            import attrs
            @attrs.define
            class Survey:
                fold: int
                first_fold = functools.cached_property(lambda self: self.fold)
            filled, unfilled = Survey(1), Survey(5)
            filled.fold += filled.first_fold
            fn = lambda i: [filled.first_fold, unfilled.first_fold]
        """,
        "item that fills a slot": """
            # needs: attrs
            import attrs
            @attrs.define(eq=False)
            class Shot:
                picks = functools.cached_property(lambda self: [1])
            def program(run):
                shots = [Shot() for _ in range(COUNT)]
                done = run(lambda shot: shot.picks.append(2) or [shot], operator.add, shots)
                return [(each in shots, each.picks) for each in done]
        """,
        "sets of numbers": """
            dice = random.Random(0)
            def drawn():
                members = {*dice.sample(range(1000), 60)}
                members.difference_update(dice.sample(sorted(members), 20))
                return members
            captured, items = [drawn(), frozenset(drawn())], [drawn() for _ in range(COUNT)]
            fn = lambda spread: [[*spread], [*captured[0]], [*captured[1]], spread, captured[0]]
            program = lambda run: [[*each] for each in run(fn, operator.add, items)]
        """,
        "set that is captured and in items": """
            dead = {*range(0, 800, 8)}
            dead.difference_update(range(400))
            fn, items = lambda item: [item[1] is dead, [*item[1]]], [(i, dead) for i in range(COUNT)]
        """,
    }
)
def test_it_gives_the_loops_answer(check, program):
    check.same(program)


def test_a_field_with_no_pickle_raises_if_it_is_used(clusters, layout):
    (counts := collections.Counter("aab")).lock = threading.Lock()
    assert clusters(layout).map_reduce(lambda key: counts[key], operator.add, "ab") == 3
    with pytest.raises(treefold.NotSerializable, match=r"uses `\.lock`"):
        clusters(layout).map_reduce(lambda key: counts.lock.locked(), operator.add, "ab")


def test_the_codes_of_categories_are_refused(clusters, layout):
    polars, run = pytest.importorskip("polars"), clusters(layout).map_reduce
    names = polars.Series([*"abcd"], dtype=polars.Categorical)
    assert run(lambda line: [*line], operator.add, [names[3:], names[:1]]) == ["d", "a"]
    with pytest.raises(treefold.NotSerializable, match="needs an Enum"):
        run(lambda line: [*line.to_physical()], operator.add, [names[3:], names[:1]])
    names = names.cast(polars.Enum([*"abcd"]))
    assert run(lambda line: [*line.to_physical()], operator.add, [names[3:], names[:1]]) == [3, 0]


@ROUTES
def test_a_set_keeps_its_order_and_goes_on_alike(send):
    dice = random.Random(0)
    assert set_order._is_laid_out_as_expected()
    for number in range(300):
        members = {*dice.sample(range(10**5), dice.randrange(2, 200))}
        members = {(each, each / 7) for each in members} if number % 2 else members
        members.difference_update(dice.sample(sorted(members), number % 3 * len(members) // 3))
        (copy, again), frozen = send([members, members]), send([original := frozenset(members)])[0]
        assert again == copy == frozen == members
        assert ([*copy], [*frozen], hash(frozen)) == ([*members], [*original], hash(original))
        for each in (copy, members):
            each.update(range(number))
        assert [*copy] == [*members]


def test_a_rebuilt_set_holds_each_member_once():
    members = {*range(10**6, 10**6 + 600, 3)}
    members -= {*range(10**6, 10**6 + 500)}
    before = [*map(sys.getrefcount, members)]
    copy = set_order.with_slots(set, [*members], set_order.slots_to_keep(members))
    assert [*map(sys.getrefcount, members)] == [count + 1 for count in before]
    del copy
    assert [*map(sys.getrefcount, members)] == before


def pointing(wcs, form):
    cards = {"CRPIX1": 32, "CRPIX2": 32, "CD1_1": -1e-4, "CD2_2": 1e-4, "CTYPE1": "RA---TAN", "CTYPE2": "DEC--TAN"}
    if form == "tpv":
        cards |= {"CTYPE1": "RA---TPV", "CTYPE2": "DEC--TPV", "PV1_1": 1.0, "PV2_1": 1.0, "PV1_4": 1 / 70}
    frame = wcs.WCS(naxis=2) if form == "plain" else wcs.WCS(cards)
    frame.wcs.crval, frame.pixel_shape = [150 + 1 / 7, 2 + 1 / 3], (64, 32)
    if form == "sip":
        frame.sip = wcs.Sip(np.full((3, 3), 1 / 7e5), np.full((3, 3), 1 / 3e5), None, None, [32, 32])
    if form == "table":
        shifts = wcs.DistortionLookupTable(np.eye(4, dtype="f") / 3, (1, 1), (1 / 3, 1 / 3), (16, 16))
        frame.cpdis1 = frame.cpdis2 = shifts
    return frame


@ROUTES
@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("form", ["plain", "cd", "sip", "tpv", "table"])
def test_a_wcs_arrives_whole(send, form):
    frame, pixels = pointing(pytest.importorskip("astropy.wcs"), form), np.random.default_rng(0).random((9, 2)) * 64
    copy = send([frame])[0]
    assert (copy.wcs.has_cd(), copy.pixel_shape) == (frame.wcs.has_cd(), (64, 32))
    for _ in range(2):
        assert copy.all_pix2world(pixels, 0).tobytes() == frame.all_pix2world(pixels, 0).tobytes()
        copy.wcs.cd = frame.wcs.cd = np.eye(2) / 3000


def test_a_captured_wcs_may_be_read(clusters, layout):
    frame = pointing(pytest.importorskip("astropy.wcs"), "cd")

    def fn(at):
        return [frame.pixel_to_world(at, at).ra.deg]

    assert clusters(layout).map_reduce(fn, operator.add, range(4)) == [fn(at)[0] for at in range(4)]
