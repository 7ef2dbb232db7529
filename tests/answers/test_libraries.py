"""Programs that use large libraries. Each is a script in a process of its own, since it changes their settings."""

import os
import subprocess
import sys
import textwrap

import pytest
from program_tables import Program, run_script, table

PROGRAMS = {
    "astropy units": """
        # needs: astropy
        import astropy.units as u
        u.add_enabled_equivalencies(u.spectral())
        def program(run):
            total = run(lambda i: i * u.m, operator.add, range(COUNT))
            return str(total), run(lambda i: [((1 + i) * u.m).to(u.Hz).value], operator.add, range(COUNT))
    """,
    "prange in serial_map_reduce": """
        # needs: numba
        import numba
        model = np.random.default_rng(0).normal(size=1_000_000)
        @numba.njit(parallel=True)
        def energy(values, shot):
            total = 0.0
            for k in numba.prange(len(values)):
                total += values[k] * shot
            return total
        job = lambda shot: energy(model, shot + 0.1), operator.add, range(COUNT)
        assert treefold.map_reduce(*job) == treefold.serial_map_reduce(*job)
        sys.exit()
    """,
    "jax pytree that its base registers": """
        # needs: jax
        import jax
        class Tree:
            def __init_subclass__(cls):
                jax.tree_util.register_pytree_node(cls, lambda self: ([1, 2], None), lambda *_: cls())
        class Model(Tree):
            pass
        fn = lambda i: sum(jax.tree_util.tree_leaves(Model()))
        program = lambda run: [run(fn, operator.add, range(COUNT)) for _ in range(2)]
    """,
    "torch writes": """
        # needs: torch
        import torch
        net, batches = torch.nn.Linear(4, 1), torch.rand(COUNT, 5, 4)
        staging = np.zeros(200_000)
        batch = torch.from_numpy(staging)
        def gradient(i):
            net.zero_grad()
            net(batches[i]).square().sum().backward()
            return [net.weight.grad.numpy().copy()]
        def program(run):
            fns = gradient, lambda i: staging.fill(i) or float(batch.sum()), lambda i: [net(batches[i]).sum()]
            gradients, staged, losses = (run(fn, operator.add, range(COUNT), scratch=[net, staging]) for fn in fns)
            return gradients, staged, [loss.item() for loss in losses]
        never_zeroed = lambda i: net(batches[i]).sum().backward() or net.weight.grad.numpy().copy()
        try:
            treefold.map_reduce(never_zeroed, np.add, range(COUNT))
        except treefold.ImpureFunction:
            pass
        else:
            sys.exit("a gradient that is never zeroed was accepted")
    """,
    "refitted estimator": """
        # needs: sklearn
        import sklearn.svm
        x, model = np.random.default_rng(0).random((60, 3)), sklearn.svm.SVC(random_state=0)
        options = dict(scratch=[model])
        fn = lambda i: [model.set_params(C=1 + i).fit(x, x[:, 0] > 0.5).score(x, x[:, 0] > 0.5)]
    """,
    "devito shots": """
        # needs: devito
        from devito import Eq, Grid, Operator, TimeFunction
        u = TimeFunction(name="u", grid=Grid(shape=(40, 40), extent=(39.0, 39.0)), space_order=2)
        diffuse = Operator(Eq(u.forward, u + 0.1 * u.laplace))
        options = dict(scratch=[u])
        def fn(i):
            u.data[:] = 0
            u.data[0, 5 + i, 20] = 1
            diffuse.apply(time_M=9)
            return [np.array(u.data[0])]
    """,
    "hdf5 file that the caller replaces": """
        # needs: h5py
        # file: survey.py
        import h5py
        DATA = h5py.File("baseline.h5", "r")
        read = lambda i: int(DATA["v"][0])
        # main
        import h5py
        for name, value in ("baseline.h5", 1), ("monitor.h5", 100):
            with h5py.File(name, "w") as file:
                file["v"] = [value]
        import survey
        def program(run):
            baseline, survey.DATA = survey.DATA, h5py.File("monitor.h5", "r")
            try:
                monitor = run(survey.read, max, range(COUNT))
            except treefold.NotSerializable:
                monitor = 100
            survey.DATA = baseline
            return monitor, run(survey.read, max, range(COUNT))
    """,
    "numba's typed containers": """
        # needs: numba
        import numba
        gathers, gains = numba.typed.List([np.arange(n + 1.0) for n in range(COUNT)]), numba.typed.Dict()
        gains.update({n: n / 3 for n in range(COUNT)})
        energy = numba.njit(lambda gathers, gains, i: gathers[i].sum() * gains[i])
        fn = lambda i: [energy(gathers, gains, i)]
    """,
    "sparse matrix that sorts itself when it is read": """
        # needs: scipy
        import scipy.sparse
        rays, smoother = (scipy.sparse.random(200, 200, 0.1, "csr", random_state=seed) for seed in (1, 2))
        kernel, untouched, slowness = rays @ smoother, smoother @ rays, np.random.default_rng(0).random((COUNT, 200))
        def program(run):
            shot = lambda i: [kernel @ slowness[i] / kernel.max(), untouched @ slowness[i]]
            try:
                run(shot, operator.add, range(COUNT))
            except treefold.ImpureFunction as error:
                assert "`kernel`." in str(error) and "sum_duplicates" in str(error) and not kernel.has_sorted_indices
                kernel.sum_duplicates()
            total = run(shot, operator.add, range(COUNT))
            assert not untouched.has_sorted_indices
            return total
    """,
    "hdf5 file that a cache holds open": """
        # needs: h5py
        import h5py, time
        survey = functools.cache(lambda: h5py.File("survey.h5", "r"))
        def write(value):
            for _ in range(600):  # workers hear of cache_clear() a moment later
                try:
                    with h5py.File("survey.h5", "w") as file:
                        file["v"] = [value]
                    return
                except OSError:
                    time.sleep(0.05)
            sys.exit("the file stays locked")
        def program(run):
            read = lambda i: int(survey()["v"][0])
            return [survey.cache_clear() or write(k) or run(read, max, range(COUNT)) for k in (1, 2)]
    """,
}

KERNELS = {
    "numba, cached on disk and called by a kernel with a signature": """
        # needs: numba
        # file: physics.py
        import numba
        @numba.njit(cache=True)
        def step(i):
            return 3.0 * i
        @numba.njit("f8(f8)")
        def twice(x):
            return step(step(x))
        # main
        import physics
        fn = lambda i: physics.step(i)
    """,
    "numba": """
        # needs: numba
        # file: physics.py
        import numba
        numba.set_num_threads(min(2, numba.config.NUMBA_NUM_THREADS))
        DT = 1.0
        step = numba.njit(lambda i: DT * i)
        # main
        import numba, physics
        step = numba.njit(lambda i: DT * i)
        def program(run):
            global DT
            totals = []
            for DT in 1.0, 10.0:
                physics.DT = -DT
                step.recompile(), physics.step.recompile()
                totals.append(run(lambda i: [(step(i), physics.step(i))], operator.add, range(COUNT)))
            return totals
    """,
    "jax": """
        # needs: jax
        # file: physics.py
        import jax
        DT = 1.0
        step = jax.jit(lambda x: DT * x)
        # main
        import jax, physics
        @jax.jit
        def step(x):
            return DT * x
        def program(run):
            global DT
            totals = []
            for DT in 1.0, 10.0:
                physics.DT = -DT
                jax.clear_caches()
                totals.append(run(lambda i: [(float(step(i)), float(physics.step(i)))], operator.add, range(COUNT)))
            return totals
    """,
}

SETTINGS = {
    "decimal": ("decimal", "decimal.localcontext(prec=4)", "decimal.Decimal(i) / 7"),
    "numpy": ("numpy", "np.printoptions(precision=2), np.errstate(all='ignore')", "str(np.ones(1) / 3), np.geterr()"),
    "jax": ("jax", "jax.enable_x64(True)", "float(jax.numpy.asarray(2.0**24) + i)"),
    "torch autocast": ("torch", "torch.autocast('cpu')", "float((torch.full((4, 4), 1.001) @ torch.ones(4, 4))[0, 0])"),
    "torch on GPUs": (
        "torch",
        "torch.device('meta'), torch.backends.cudnn.flags(enabled=True, deterministic=True, allow_tf32=False)",
        "torch.ones(1).device.type, torch.backends.cudnn.deterministic, torch.backends.cudnn.allow_tf32",
    ),
    "sklearn": (
        "sklearn.preprocessing",
        "sklearn.config_context(transform_output='pandas')",
        "type(sklearn.preprocessing.StandardScaler().fit_transform([[0.0], [2.0]])).__name__",
    ),
    "xarray": (
        "xarray",
        "xarray.set_options(arithmetic_join='outer')",
        "len(xarray.DataArray([1], {'x': [0]}) + xarray.DataArray([1], {'x': [i]}))",
    ),
    "matplotlib": ("matplotlib.figure", "matplotlib.rc_context({'figure.dpi': 300})", "matplotlib.figure.Figure().dpi"),
    "astropy": (
        "astropy.cosmology",
        "astropy.cosmology.default_cosmology.set('WMAP5')",
        "astropy.cosmology.default_cosmology.get().name",
    ),
}

WITH_AND_WITHOUT = """
import {0}
def program(run):
    job = lambda: run(lambda i: [({2})], operator.add, range(COUNT))
    with {1}:
        inside = job()
    outside = job()
    assert inside != outside, "the setting has no effect"
    return inside, outside
"""

SUMS = {
    "numba": """
        # needs: numba
        import numba
        @numba.njit(parallel=True)
        def total(values):
            result = 0.0
            for k in numba.prange(len(values)):
                result += values[k]
            return result
    """,
    "polars": """
        # needs: polars
        def total(values):
            import polars
            return polars.Series(values).sum(), polars.thread_pool_size()
    """,
    "jax": "# needs: jax\ndef total(values):\n    import jax.numpy as jnp\n    return float(jnp.asarray(values).sum())",
    "blas": "total = lambda values: float(values @ values)",
}

ON_ONE_CORE_AND_SEVERAL = """
def on(cores):
    os.sched_setaffinity(0, cores)
    with treefold.Cluster.local(1, 1) as cluster:
        return cluster.map_reduce(lambda i: [total(np.random.default_rng(i).normal(size=3_000_001))], max, range(2))
cores = sorted(os.sched_getaffinity(0))[-3:]
one, several = on(cores[:1]), on(cores)
assert one == several, (one, several)
sys.exit()
"""


@table(PROGRAMS)
def test_programs(script, program):
    script(program)


@table(KERNELS)
def test_kernels_are_compiled_again_when_their_globals_change(script, program):
    script(program)


@table({name: f"# needs: {row[0].split('.')[0]}{WITH_AND_WITHOUT.format(*row)}" for name, row in SETTINGS.items()})
def test_a_setting_lasts_as_long_as_the_callers(script, program):
    script(program)


def test_a_setting_from_the_callers_shell(script):
    text = "# needs: jax\nimport jax.numpy as jnp\nfn = lambda i: float(jnp.asarray(2.0**24) + i)"
    script(Program(text), JAX_ENABLE_X64="1")


@table({name: textwrap.dedent(text) + ON_ONE_CORE_AND_SEVERAL for name, text in SUMS.items()})
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_bits_do_not_depend_on_a_nodes_cores(tmp_path, program):
    run_script(program, tmp_path, {})


LABELS_ITS_SLICES = """
# needs: xarray
import xarray
def made():
    return xarray.Dataset({"amplitude": ("x", np.ones(4))})
def labels(whole):
    near, far = whole.isel(x=slice(2)), whole.isel(x=slice(2, None))
    near.attrs["gain"], far.attrs["gain"] = 1, 10
    assert near.attrs == {"gain": 1}
    return [far.attrs["gain"]]
"""


@table(
    {
        "captured": LABELS_ITS_SLICES + "survey = made()\nfn = lambda i: labels(survey)",
        "cached": LABELS_ITS_SLICES + "survey = functools.cache(made)\nfn = lambda i: labels(survey())",
        "items": LABELS_ITS_SLICES + "fn, items = labels, [made() for _ in range(8)]",
        "chosen by op": LABELS_ITS_SLICES
        + "program = lambda run: labels(run(lambda i: made(), lambda a, b: b, range(8)))",
        "chosen with its score": LABELS_ITS_SLICES
        + "program = lambda run: labels(run(lambda i: (i, made()), max, range(8))[1])",
    }
)
def test_slices_of_a_dataset_have_their_own_attrs(script, program):
    script(program)


MAY_READ_ITS_ATTRS = """
import operator, os, sys, treefold, xarray
survey = xarray.Dataset({"amplitude": ("x", [1, 2])})
assert not (sys.argv[1] == "read" and survey.attrs)
with treefold.Cluster.local(workers=1) as cluster:
    print(cluster.map_reduce(lambda i: [len(survey), os.getpid()], operator.add, range(2), checkpoint="saved"))
"""


def test_a_read_of_a_datasets_attrs_does_not_cost_its_checkpoint(tmp_path):
    pytest.importorskip("xarray")
    (tmp_path / "job.py").write_text(MAY_READ_ITS_ATTRS)
    first, second = (subprocess.check_output([sys.executable, "job.py", how], cwd=tmp_path) for how in ("not", "read"))
    assert first == second
