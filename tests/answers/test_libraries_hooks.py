"""What a program hands to a library, or has it keep, works in workers as it does in a loop."""

from program_tables import table

PROGRAMS = {
    "numpy's formatter": """
        DIGITS = 3
        def program(run):
            row = lambda shot: [str(np.array([6543210.125, shot]))]
            with np.printoptions(formatter={"float": lambda number: f"{number:.{DIGITS}f}"}):
                first = run(row, operator.add, range(COUNT))
            return first, run(row, operator.add, range(COUNT))
    """,
    "a gufunc that numba caches": """
        # needs: numba
        # file: filters.py
        import numba
        @numba.guvectorize(["void(float64[:], float64[:])"], "(n)->(n)", cache=True)
        def integrate(trace, out):
            out[:] = np.cumsum(trace)
        # main
        import filters
        fn = lambda shot: filters.integrate(np.full(5, float(shot)))
    """,
}


@table(PROGRAMS)
def test_it_gives_the_loops_answer(script, program):
    script(program)
