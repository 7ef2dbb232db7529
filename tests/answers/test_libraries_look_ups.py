"""A library that looks into the user's globals or packages for itself finds what it would in a loop."""

from program_tables import table

PICKS = """
# needs: pandas
import pandas as pd
picks, threshold, inf = pd.DataFrame({"quality": range(12)}), 5, 9
"""
PROGRAMS = {
    "query in a global": PICKS + "GOOD = 'quality > @threshold'\nfn = lambda i: len(picks.query(GOOD)) + i",
    "queries as items": PICKS + "fn, items = lambda text: len(picks.query(text)), ['quality > @threshold'] * 3",
    "global that hides a default": PICKS + "fn, items = lambda text: [float(pd.eval(text))], ['inf + 1']",
    "column with a global's name": PICKS
    + "quality = (each for each in [])\nfn = lambda i: len(picks.query('quality > 5'))",
    "local with a global's name": PICKS + "f = (each for each in [])\nfn = lambda f: int(pd.eval('f * threshold'))",
    "numexpr": """
        # needs: numexpr
        import numexpr
        gain, TEXT = 3, "gain * i"
        program = lambda run: [run(lambda i: int(numexpr.evaluate(TEXT)), max, range(COUNT)) for _ in range(2)]
    """,
    "kernel with a signature": """
        # needs: numba
        import numba
        energy = numba.njit("f8(f8[:])")(lambda trace: np.sum(trace * trace))
        fn = lambda i: energy(np.ones(3) * i)
    """,
    "kernel that hands its options down": """
        # needs: numba
        import numba
        WEIGHTS = np.array([1.0, 2.0, 3.0])
        weighted = numba.njit(lambda x: x * WEIGHTS[1] / x)
        kernel = numba.njit(fastmath=True, error_model="numpy")(lambda x: weighted(x) + 1)
        fn = lambda i: kernel(i + 1.0)
        fn(0)
    """,
    "formula": """
        # needs: patsy
        import patsy
        datum, TEXT = 3, "I(np.abs(x - datum)) - 1"
        fn = lambda i: float(patsy.dmatrix(TEXT, {"x": np.arange(i + 1)}).sum())
    """,
    "first folder of the search path": """
        fn = lambda i: os.path.exists(os.path.join(sys.path[0], "corrections.txt"))
        # file: corrections.txt
    """,
    "resource of a namespace package": """
        import importlib.resources
        fn = lambda i: int(importlib.resources.files("gains").joinpath("gain.txt").read_text())
        # file: gains/gain.txt
        3
    """,
}


@table(PROGRAMS)
def test_it_finds_what_no_code_names(check, program):
    check.same(program)
