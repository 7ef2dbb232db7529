"""An array keeps the strides and the alignment that its last bits can follow, and a copy shares no memory."""

from program_tables import table

PLACES = """
memory = np.zeros(SIZE * 8 * 2 * COUNT + 128, np.uint8)
def at(offset, number=0):
    return np.ndarray(SIZE, float, memory, offset + number * SIZE * 16)
place = lambda array: [array.ctypes.data % 64 == WANTED[int(array.flat[0])]]
arrays = [at(4 * number, number) for number in range(COUNT)]
for number, array in enumerate(arrays):
    array[:] = number
WANTED = [array.ctypes.data % 64 for array in arrays]
"""

FORMS = {
    "alignment of items": PLACES + "fn, items = place, arrays",
    "alignment of captured arrays": PLACES + "fn = lambda i: place(arrays[i])",
    "alignment of views with gaps": PLACES + "fn, items = place, [array[::5] for array in arrays]",
    "alignment of a refilled buffer": PLACES
    + "WANTED = [WANTED[1]] * COUNT\nfn, items = place, (arrays[1].fill(i) or arrays[1] for i in range(COUNT))",
    "alignment of rows": """
        table = np.zeros((COUNT, 1001), "f")
        part = table[:, 3:40]
        WANTED = [row.ctypes.data % 64 for row in part]
        fn = lambda i: [part[i].ctypes.data % 64 == WANTED[i]]
    """,
    "field of a packed record": """
        records = np.zeros(30_000, [("flag", "u1"), ("time", "f8"), ("rest", "V20")])
        records["time"] = np.random.default_rng(0).normal(size=len(records))
        times = records["time"]
        fn = lambda i: [times[i:].sum()]
    """,
    "sliding windows of a column": """
        column = np.random.default_rng(0).normal(size=(500, 200))[:, 0]
        windows = np.lib.stride_tricks.sliding_window_view(column, 30)
        fn = lambda i: [windows.mean(axis=1)]
    """,
    "refilled buffer and its transpose": """
        def images():
            image = np.empty((256, 256))
            for number in range(3):
                image[:] = np.arange(256) + number
                yield from (image, image.T)
        fn, items = lambda image: [float(image[0].sum())], images()
    """,
}

COPIES = {
    "arrays in the cells of a Series": """
        # needs: pandas
        import pandas
        fn = lambda i: pandas.Series({"north": np.ones(2), "south": np.ones(3)})
        def op(total, part):
            for line in total.index:
                total[line] += part[line]
            return total
        program = lambda run: run(fn, op, range(COUNT))["north"]
    """,
    "work array in a polars frame": """
        # needs: polars
        import polars
        work = np.zeros(4)
        fn = lambda i: [work.fill(i) or polars.DataFrame({"a": work})]
        def program(run):
            frames = run(fn, operator.add, range(COUNT), scratch=[work])
            return [*range(COUNT)] if run.__name__ == "loop" else [int(frame["a"][0]) for frame in frames]
    """,
}

SUBCLASSES = {
    "array with slots": """
        class Trace(np.ndarray):
            __slots__ = ("dt",)
        def trace(i):
            made = np.ones(3).view(Trace)
            made.dt = i / 4
            return made
        traces = [*map(trace, range(COUNT))]
        program = lambda run: [each.dt for each in run(lambda each: [each], operator.add, traces)]
    """,
    "exceptions": """
        class BadShot(Exception):
            def __init__(self, line, shot):
                super().__init__(f"bad shot {line}/{shot}")
                self.shot = shot
        class NoFile(OSError):
            def __init__(self, shot):
                super().__init__(2, "no file", f"{shot}.sgy")
        def program(run):
            errors = run(lambda i: [BadShot(0, i), NoFile(i)], operator.add, range(COUNT))
            return [(str(error), vars(error)) for error in errors]
    """,
    "values that convert what they are given": """
        class Metres(float):
            def __new__(cls, feet):
                return super().__new__(cls, feet * 0.3048)
        class Seconds(collections.OrderedDict):
            def __setitem__(self, key, milliseconds):
                super().__setitem__(key, milliseconds / 1000)
        class Halves(list):
            def append(self, number):
                super().append(number / 2)
        class Point(collections.namedtuple("Point", "x")):
            def __new__(cls, x):
                return super().__new__(cls, x + 1)
        values = [Metres(1000), Seconds(a=250), Halves([1]), Point(1)]
        fn = lambda i: values
    """,
}


@table(FORMS)
def test_an_array_keeps_its_form(check, program):
    check.same(program)


@table(COPIES)
def test_a_copy_shares_no_memory(script, program):
    script(program)


@table(SUBCLASSES)
def test_a_subclass_is_rebuilt_without_its_hooks(check, program):
    check.same(program)


@table(
    {
        "closure's work array under a cache": """
            def migration():
                patch = np.zeros((200, 200))
                def migrate(shot):
                    patch[:] = shot
                    return treefold.Window(patch, (0, 0), (300, 300))
                return functools.cache(migrate)
            def program(run):
                run = run if run.__name__ == "loop" else treefold.serial_map_reduce
                return np.asarray(run(migration(), operator.add, [1, 2] * 3))[0, 0]
        """,
        "result as the next job's work space": """
            def program(run):
                image = run(lambda i: np.full((10, 50_000), i), operator.add, range(COUNT))
                return run(lambda row: np.negative(row, out=row)[0], operator.add, image)
        """,
    }
)
def test_a_value_is_the_callers_own(check, program):
    check.same(program)


@table(
    {
        "doubles of JAX": """
            # needs: jax
            import jax, jax.experimental
            wide = lambda: (jax if hasattr(jax, "enable_x64") else jax.experimental).enable_x64(True)
            with wide():
                eastings = jax.numpy.array([1e8 + 1.0])
            def fn(shot):
                with wide():
                    return float(eastings[0] - 1e8)
        """
    }
)
def test_a_librarys_array_keeps_its_type(script, program):
    script(program)
