"""A value means the same by every route: as a result, through `imap`, and from one `persist` to the next."""

import functools
import operator

import pytest
from program_tables import LAYOUTS, loaded, table
from serial_loop import plain

import treefold
from treefold._shipping.call.parts import Held


def same(value):
    return value


def gather(call, fn, items):
    return call(lambda item: [fn(item)], operator.add, items)


def two_links(cluster, fn, items):
    return cluster.persist(same, cluster.persist(fn, items))


ROUTES = {
    "plain": lambda cluster, make, use, items: gather(cluster.map_reduce, lambda item: use(make(item)), items),
    "submit": lambda cluster, make, use, items: gather(cluster.submit, lambda item: use(make(item)), items).result(),
    "imap": lambda cluster, make, use, items: cluster.imap(lambda item: use(make(item)), items),
    "one link": lambda cluster, make, use, items: gather(cluster.map_reduce, use, cluster.persist(make, items)),
    "two links": lambda cluster, make, use, items: cluster.imap(use, two_links(cluster, make, items)),
    "fetched": lambda cluster, make, use, items: cluster.persist(use, two_links(cluster, make, items)),
    "reversed": lambda cluster, make, use, items: reversed(cluster.persist(lambda it: use(make(it)), items[::-1])),
}
STATIONS = """
        class Station:
            def __init__(self, survey=None):
                self.total, self.survey, self.gains = 0, survey, [np.ones((3, 2)).T, {"z"}]
        class Bare:
            total = 0
        def same(value):
            return value
"""
PROGRAMS = {
    "items are themselves": """
        def program(run):
            items = [Station(), Bare(), object(), float("nan"), lambda: 1] * 8
            return [got is item for (got, _), item in zip(run(lambda item: (item, np.ones(3)), same, items), items)]
    """,
    "captured objects are themselves": """
        def program(run):
            stations = [Station(), Bare()]
            return [got is stations[k % 2] for k, got in enumerate(run(lambda k: stations[k % 2], same, range(9)))]
    """,
    "a later step finds them in a set": """
        def program(run):
            stations = [Station(), Bare(), Station()]
            noisy = set(stations[:2])
            return [*run(lambda item: [item], lambda row: row[0] in noisy, stations * 5)]
    """,
    "a later step makes them keys": """
        def program(run):
            stations = [Station(), Bare()]
            return [stations.index(*each) for each in run(lambda item: [item], lambda row: {row[0]: 1}, stations * 5)]
    """,
    "the body adds to them": """
        def program(run):
            stations = [Station(), Bare(), Station(np.random.SeedSequence(1))]
            for station, energy in run(lambda item: (item, np.ones(100_000)), same, stations * 40):
                station.total += energy[0]
                stations[0].gains[0][:] += 1
                stations[2].survey.spawn(1)
            return [station.total for station in stations]
    """,
    "the body adds to those that hold what reads change": """
        def program(run):
            stations = [Station(np.ma.array([1.0, 2.0], mask=[0, 1])), Station(np.ones(3, np.dtype("i1,f8", True)))]
            for station, energy in run(lambda item: (item, np.ones(100_000)), same, stations * 60):
                station.total += energy[0]
            return [station.total for station in stations]
    """,
    "the body changes what they share": """
        def program(run):
            shots = [Station(survey) for survey in [Station()] * 120]
            for shot, energy in run(lambda item: (item, np.ones(100_000)), same, shots):
                shot.total = 1
                shot.survey.total += 1
            return sum(shot.total for shot in shots), shots[0].survey.total
    """,
    "a closure has its globals": """
        from numpy import sum
        MODEL = np.arange(9).reshape(3, 3)
        def program(run):
            return [*run(lambda shot: lambda: shot * sum(MODEL, 1), lambda forward: forward(), range(4))]
    """,
    "a method has its globals": """
        MODEL = np.arange(9)
        class Shot:
            def energy(self):
                return MODEL.sum()
        def make(_):
            class Inner:
                def energy(self):
                    return np.max(MODEL)
            return Shot(), Inner()
        def program(run):
            MODEL[0] = 100
            return [*run(make, lambda row: [each.energy() for each in row], range(4))]
    """,
    "a cached function has its globals": """
        MODEL = np.arange(9)
        @functools.cache
        def energy(shot):
            return int(MODEL.sum()) * shot
        def program(run):
            MODEL[0] = 100
            return [*run(lambda shot: functools.partial(energy, shot), operator.call, range(4))]
    """,
}


@pytest.mark.parametrize("route", ROUTES)
@table({name: STATIONS + text for name, text in PROGRAMS.items()})
def test_each_route_gives_the_loops_answer(clusters, home, tmp_path, program, route):
    def answer(folder, run):
        with loaded(program, tmp_path / folder, home, 0) as names:
            return plain(names["program"](run))

    expected = answer("loop", lambda make, use, items: map(use, map(make, items)))
    assert answer("cluster", functools.partial(ROUTES[route], clusters(LAYOUTS[-1]))) == expected


class Shot:
    def __init__(self):
        self.picks = [0]


def test_what_fn_has_changed_is_a_copy_though_the_caller_has_changed_it_too(clusters):
    shots = [Shot() for _ in range(8)]
    job = gather(clusters(LAYOUTS[-1]).submit, lambda shot: shot.picks.append(1) or shot, shots)
    for shot in shots:
        shot.picks.append(2)
    assert [shot.picks for shot in job.result()] == [[0, 1]] * 8


@pytest.mark.parametrize("route", ["plain", "imap", "one link"])
def test_an_object_is_itself_beside_its_older_state(clusters, route):
    cluster, shots = clusters(LAYOUTS[-1]), [Shot() for _ in range(8)]
    old = cluster.persist(same, shots)
    for shot in shots:
        shot.picks.append(1)
    pairs = [*ROUTES[route](cluster, same, same, old.zip(cluster.persist(same, shots)))]
    assert [(before.picks, after) for before, after in pairs] == [([0], shot) for shot in shots]


@pytest.mark.parametrize("way", ["indexes", "a loop"])
def test_fetches_and_jobs_agree_after_a_change_to_what_a_fetch_gave(clusters, way):
    cluster, shots = clusters(LAYOUTS[-1]), [Shot() for _ in range(8)]
    rows = cluster.persist(same, shots)
    for shot in map(rows.__getitem__, range(8)) if way == "indexes" else rows:
        shot.picks.append(1)
    assert [shot.picks for shot in shots] == [[0, 1]] * 8
    in_a_job = gather(cluster.map_reduce, lambda shot: shot.picks, rows)
    assert in_a_job == [shot.picks for shot in cluster.imap(same, rows)] == [[0]] * 8
    for fetch in (list, operator.itemgetter(3)):
        with pytest.raises(treefold.InputChanged, match="hold a Shot of yours, which has changed"):
            fetch(rows)
    shots[3].picks.pop()
    assert rows[3] is shots[3]


def test_to_fill_a_cached_property_is_no_change_to_a_persisted_object(clusters):
    class Station:
        noise = functools.cached_property(lambda self: [1])

    rows = clusters(LAYOUTS[-1]).persist(same, stations := [Station(), Station()])
    assert rows[0].noise == [1]
    assert [*rows] == stations


def test_a_persisted_value_does_not_become_the_object_that_has_its_address(clusters):
    cluster = clusters(LAYOUTS[-1])
    values = cluster.persist(same, rows := [[float("nan"), Shot()] for _ in range(2000)])
    addresses = [[*map(id, row)] for row in rows]
    del rows
    others = {each for _ in range(20_000) for each in (float("nan"), Shot())}
    assert not any(gather(cluster.map_reduce, others.intersection, values))
    assert [[*map(id, row)] for row in values] == addresses


def test_a_section_that_is_merged_in_the_caller_keeps_what_it_has_collected():
    held = Held({"shots": treefold.Collect((shot := Shot(), 1))})
    assert treefold.add(held.copy(), held.copy())["shots"]._values == [(shot, 1)] * 2
    assert held.look()["shots"]._values == [(shot, 1)]
