"""Objects whose state or identity plain pickling would lose."""

import pytest
from program_tables import Program, table

BORG = """
class Borg:
    state = {}
    def __init__(self):
        self.__dict__ = self.state
first, second = Borg(), Borg()
first.gain = 3
"""
FACTORY = """
class Filter:
    def __new__(cls, width=None):
        return object.__new__(cls if width else Unit)
    def __init__(self, width=None):
        self.width = width
    def gain(self):
        return self.width
class Unit(Filter):
    def gain(self):
        return 1
"""
VALUES = "program = lambda run: [each.gain() for each in run(lambda i: [Filter(i)], operator.add, range(COUNT))]"
OBJECTS = {
    "borgs": BORG + "fn, options = lambda i: setattr(first, 'gain', i) or second.gain, dict(scratch=True)",
    "new borg": BORG + "fn, options = lambda i: setattr(Borg(), 'gain', i) or second.gain, dict(scratch=True)",
    "borgs as items": BORG + "fn, items = lambda each: [each.gain, vars(each) is vars(first)], [Borg(), Borg()]",
    "borgs as values": BORG
    + "program = lambda run: [each.gain for each in run(lambda i: [Borg()], operator.add, [0, 1])]",
    **{
        f"returned borgs {name}": BORG
        + f"{more}\ndef program(run):\n"
        + "    borgs = run(lambda i: [Borg()], operator.add, range(COUNT))\n"
        + "    first.gain = 4\n"
        + "    return [each.gain for each in borgs]"
        for name, more in {
            "of numbers": "",
            "with a list": "first.taps = [1]",
            "with ==": "Borg.__eq__ = lambda *_: 1",
        }.items()
    },
    "factory's values": FACTORY + VALUES,
    "factory with hooks": FACTORY + "Filter.__setstate__ = lambda self, state: vars(self).update(state)\n" + VALUES,
    "library's __new__ that is generated on first use": """
        # needs: networkx
        import networkx
        graph = networkx.path_graph(3)
        fn = lambda i: len(graph.copy())
    """,
    "set-up in __new__": """
        class Filter:
            taper = abs
            def __new__(cls, gain=1):
                (self := object.__new__(cls)).taper = lambda x: 2 * x
                return self
            def __getstate__(self):
                return {"gain": self.gain}
        (made := Filter()).gain = 3
        fn = lambda i: made.gain * made.taper(i)
    """,
    "interned by __new__": """
        class Filter:
            def __new__(cls, gain=1, known={}):
                vars(known.setdefault(gain, object.__new__(cls))).setdefault("gain", gain)
                return known[gain]
            def __getstate__(self):
                return {"gain": self.gain}
        made = [Filter(gain) for gain in (2, 3, 5)]
        fn = lambda i: made[i % 3].gain
    """,
    "key that is hashed by a field called id": """
        class Station:
            __eq__, __hash__ = lambda self, other: self.id == other.id, lambda self: hash(self.id)
            def __init__(self, number):
                self.id, self.picks = number, []
        pick = lambda each: each.picks.append(1.5) or {each: 1}
        program = lambda run: [each.picks for each in run(pick, operator.or_, [*map(Station, range(COUNT))])]
    """,
    "key that sets its dict": """
        class Shot:
            offset = functools.cached_property(lambda self: self.x**2)
            def __init__(self, **fields):
                self.__dict__ = fields
        shots = [Shot(x=each) for each in range(COUNT)]
        program = lambda run: [*map(run(lambda shot: {shot: shot.offset}, operator.or_, shots).get, shots)]
    """,
    "chain of cached properties": """
        class Layer:
            depth = functools.cached_property(lambda self: 1 + self.above.depth if self.above else 0)
            def __init__(self, above):
                self.above = above
        count = functools.cache(lambda n: n and 1 + count(n - 1))
        layers = [Layer(None) for _ in range(350)]
        def fn(i):
            limit, last = sys.getrecursionlimit(), functools.reduce(lambda last, _: Layer(last), range(350), None)
            return [last.depth, count(350), layers[i].depth, sys.getrecursionlimit() - limit]
    """,
    "cached method": """
        # needs: cachetools
        import cachetools
        class Model:
            def __init__(self):
                self.cache = {}
            @cachetools.cachedmethod(lambda self: self.cache)
            def table(self, shot):
                return 2 * shot
        used, unused = Model(), Model()
        used.table(1)
        fn = lambda i: [Model().table(i), used.table(1), len(unused.cache)]
    """,
    "property with a lock": """
        class lazy(property):
            def __init__(self, get):
                super().__init__(get)
                self.lock = threading.RLock()
            def __get__(self, owner, kind=None):
                with self.lock:
                    return vars(owner).setdefault(self.fget.__name__, self.fget(owner)) if owner else self
        class Beam:
            @lazy
            def widths(self):
                return [2]
        beam = Beam()
        fn = lambda i: Beam().widths + beam.widths
    """,
    "key that is hashed by its address": """
        class Symbol:
            __eq__, __hash__ = lambda self, other: self is other, lambda self: id(self)
        x = Symbol()
        program = lambda run: run(lambda i: collections.Counter({x: i + 1}), operator.add, range(COUNT))[x]
    """,
}
LIBRARIES = {
    "scipy's normal": """
        # needs: scipy
        import scipy.stats
        hasattr(scipy.stats, "Normal") or sys.exit()
        law = scipy.stats.Normal(mu=3.0, sigma=2.0)
        def program(run):
            made = run(lambda i: [scipy.stats.Normal(mu=float(i), sigma=2.0)], operator.add, range(COUNT))
            drawn = run(lambda each: [law.sample(rng=1), each.sample(rng=1)], operator.add, made)
            return drawn, [each.cdf(1.0) for each in made]
    """,
    "uncertainties": """
        # needs: uncertainties
        from uncertainties import ufloat
        x, items = ufloat(2, 0.5), [ufloat(i, 0.25) for i in range(40)]
        product = x * ufloat(3, 1)
        def fn(item):
            value = item * x + product
            return value if value.s and product.s else 0
        made = functools.cache(lambda: ufloat(1, 1))
        try:
            sys.exit(treefold.map_reduce(lambda i: made() * i, operator.add, range(8)))
        except treefold.NotSerializable:
            pass
        def program(run):
            total = run(fn, operator.add, items)
            return round(total.s, 9), round((total - 40 * product - sum(items) * x).s, 9)
    """,
}


@table(OBJECTS)
def test_an_object_is_what_it_was(check, program):
    check.same(program)


@table(LIBRARIES)
def test_so_is_a_librarys(script, program):
    script(program)


@pytest.mark.parametrize("kind", ["int", "np.float32", "fractions.Fraction", "Trace"])
def test_a_cache_of_a_class(script, kind):
    text = f"""
        import abc, fractions, functools
        import numpy as np
        class Trace(int, abc.ABC):
            pass
        make = functools.cache({kind})
        make.gain = 3
        def program(run):
            return run(lambda i: int(make(i)) * make.gain, operator.add, range(10))
    """
    script(Program(text))


def test_a_cache_works_under_the_highest_recursion_limit(script):
    text = """
        import functools, sys
        sys.setrecursionlimit(2**31 - 1)
        @functools.cache
        def paths(steps):
            return 1 if steps < 2 else paths(steps - 1) + paths(steps - 2)
        def program(run):
            paths.cache_clear()
            return run(paths, operator.add, range(10))
    """
    script(Program(text))
