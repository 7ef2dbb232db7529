"""Devito's objects arrive whole, also where its own pickle drops something."""

from program_tables import table

GRID = """
        # needs: devito
        from devito import *
        configuration["log-level"] = "ERROR"
        grid = Grid(shape=(12, 12), extent=(11.0, 11.0))
        (x, y), f = grid.dimensions, Function(name="f", grid=grid, space_order=8)
        f.data[:] = np.arange(144).reshape(12, 12) ** 2
        items = range(2)
"""
PROGRAMS = {
    "a view of a source's data": """
        class Source(SparseFunction):
            def __init_finalize__(self, *args, **kwargs):
                super().__init_finalize__(*args, **kwargs)
                self.data[:] = 7
        src = Source(name="src", grid=grid, npoint=2)
        wavelet, options = src.data[:1], dict(scratch=True)
        fn = lambda i: wavelet.fill(i) or [np.array(src.data)]
    """,
    "receivers with a radius": """
        rec = SparseFunction(name="rec", grid=grid, npoint=1, interpolation="sinc", r=2, coordinates=[[5.3, 5.6]])
        record, options = Operator(rec.interpolate(f)), dict(scratch=[rec])
        fn = lambda i: (record(), [np.array(rec.data)])[1]
    """,
    "shifts and attributes": """
        u, f.gain = TimeFunction(name="u", grid=grid), 3
        held = f.dx.subs(x, x + x.spacing), f.dx2.evaluate, Eq(u.forward, u.backward)
        fn = lambda i: [f.gain, *(str(each.evaluate) for each in held)]
    """,
    "attributes of any kind": """
        import types
        f.bounds, f._taper, f.mask, f.model = (1.5, 4.5), np.ones(3), None, types.SimpleNamespace(vp=f)
        fn = lambda i: [getattr(f, name, "lost") for name in ("bounds", "_taper", "mask")] + [f.model.vp is f]
    """,
    "a field that is staggered to the left": """
        u = TimeFunction(name="u", grid=grid, space_order=2, staggered=(-x, y))
        step = Eq(u.forward, u + u.dx + f)
        ready, options = Operator(step), dict(scratch=[u])
        def run(operator):
            u.data[:] = 0
            operator(time_M=2)
            return np.array(u.data)
        fn = lambda i: [run(ready), run(Operator(step)), str(u.dx.evaluate)]
    """,
    "an evaluated derivative": """
        stencil = f.dx.evaluate + f.dx.dy.evaluate
        def fn(i):
            Operator(Eq(out := Function(name="out", grid=grid), stencil))()
            return [np.array(out.data)]
    """,
    "an operator on a set of subdomains": """
        class Patches(SubDomainSet):
            name = "patches"
        patches = Patches(N=2, bounds=tuple(np.array([[1, 6], [7, 2], [1, 2], [3, 4]], np.int32)), grid=grid)
        mute, options = Operator(Eq(f, 0, subdomain=patches)), dict(scratch=[f])
        fn = lambda i: (mute(), [np.array(f.data)])[1]
    """,
    "a buffer of time steps": """
        u = TimeFunction(name="u", grid=grid, save=Buffer(3))
        options = dict(scratch=[u])
        def fn(i):
            u.data[:] = i
            Operator(Eq(u.forward, u + u.backward + 1))(time_M=9)
            return [np.array(u.data)]
    """,
    "vector and tensor functions": """
        v = VectorTimeFunction(name="v", grid=grid, space_order=2)
        tau = TensorTimeFunction(name="tau", grid=grid, space_order=2)
        ready, options = Operator(Eq(v.forward, v + div(tau))), dict(scratch=[v, tau])
        def fn(i):
            for field in [*v, *tau]:
                field.data[:] = 0
            tau[0, 1].data[0, 5 + i, 5] = 1
            ready(time_M=0)
            return [np.array(v[1].data), tau[0, 1] is tau[1, 0], tau.is_symmetric, str(div(tau).evaluate)]
    """,
}


@table({name: GRID + text for name, text in PROGRAMS.items()})
def test_it_gives_the_loops_answer(script, program):
    script(program)
