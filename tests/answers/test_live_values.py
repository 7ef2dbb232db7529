"""`persist(live=True)`. Each program is a script of its own, as a user's is, so that no worker imports pytest."""

import subprocess
import sys
import textwrap

import pytest

PRELUDE = """
import contextlib, functools, operator, os, signal, sys, threading, time
import numpy as np
import treefold

@contextlib.contextmanager
def raises(kind, text):
    try:
        yield
    except kind as error:
        assert text in str(error), error
    else:
        raise AssertionError(f"no {kind.__name__}")

class Solver:
    def __init__(self, shot, velocity):
        self.lock, self.table, self.velocity = threading.Lock(), np.arange(4.0) * shot, velocity
        self.birth, self.work = os.urandom(8), np.zeros(4)
    def apply(self, model):
        return float(self.table @ model * GAIN + self.velocity.sum())

GAIN, velocity, model = 2, np.ones(100_000), np.arange(4.0)

def build(shot):
    return Solver(shot, velocity)

def births(cluster, values):
    return list(cluster.imap(lambda solver: solver.birth, values))

def kill_workers(cluster, values):
    for pid in set(cluster.imap(lambda value: os.getpid(), values)):
        os.kill(pid, signal.SIGKILL)
        while os.path.exists(f"/proc/{pid}"):
            time.sleep(0.01)
"""


@pytest.fixture
def run(tmp_path):
    def run(program):
        (tmp_path / "main.py").write_text(PRELUDE + textwrap.dedent(program))
        done = subprocess.run([sys.executable, "main.py"], cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr

    return run


def test_values_stay_serve_every_call_and_come_back_as_they_were(run):
    run("""
        with treefold.Cluster.local(1, 1) as cluster:
            with raises(treefold.NotSerializable, "live=True"):
                cluster.persist(build, range(6))
            solvers, loop = cluster.persist(build, range(6), live=True), [Solver(k, velocity.copy()) for k in range(6)]
            first, gains = births(cluster, solvers), cluster.persist(float, range(6))
            velocity[:] = 7  # The recipe has the old array.

            def weighted(row):
                assert isinstance(row[0], Solver)
                return row[0].apply(model) * row[1] + row[2]

            def check():
                expected = [each.apply(model) * k + 10 * k for k, each in enumerate(loop)]
                rows = solvers.zip(gains, range(0, 60, 10))
                assert cluster.map_reduce(weighted, operator.add, rows) == sum(expected)
                assert cluster.submit(weighted, max, rows).result() == max(expected)
                assert list(cluster.persist(weighted, rows)) == expected
                add_to = lambda row, image: np.add(image, weighted(row), out=image)
                assert treefold.accumulate(add_to, rows, shape=1, block=4, cluster=cluster)[0] == sum(expected)

            check()
            assert births(cluster, solvers) == first
            kill_workers(cluster, solvers)
            check()
            assert not {*births(cluster, solvers)} & {*first}
    """)


def test_a_write_raises_unless_it_is_scratch_and_no_broken_item_leaves_one(run):
    run("""
        def spoil(solver, fails):
            solver.table[1] += 1
            return 1 / (not fails)

        def with_work_space(solver):
            solver.work[:] = model
            return solver.apply(solver.work)

        def total():
            return cluster.map_reduce(lambda solver: solver.apply(model), operator.add, solvers)

        with treefold.Cluster.local(1, 1) as cluster:
            solvers = cluster.persist(build, range(3), live=True)
            expected, first = sum(build(k).apply(model) for k in range(3)), births(cluster, solvers)
            assert cluster.map_reduce(with_work_space, operator.add, solvers, scratch=[solvers]) == expected == total()
            assert births(cluster, solvers) == first
            with raises(treefold.ImpureFunction, "`value.table`"):
                cluster.map_reduce(functools.partial(spoil, fails=False), operator.add, solvers)
            assert total() == expected
            with raises(treefold.ImpureFunction, "`value.velocity`"):
                cluster.map_reduce(lambda solver: solver.velocity.fill(5), treefold.add, solvers)
            assert total() == expected
            breaks = functools.partial(spoil, fails=True)
            with raises(ZeroDivisionError, ""):
                cluster.map_reduce(breaks, operator.add, solvers, scratch=[solvers])
            assert total() == expected
            seen = []
            with raises(treefold.ImpureFunction, "`seen`"):
                cluster.persist(lambda shot: seen.append(shot), range(3), live=True)
    """)


def test_a_value_is_built_again_only_from_the_same_files(run):
    run("""
        import ctypes

        def read_in_c(path):
            libc, data = ctypes.CDLL(None), ctypes.create_string_buffer(8)
            libc.read(descriptor := libc.open(path.encode(), 0), data, 8)
            libc.close(descriptor)
            return data.value

        def write(path, text):
            with open(path, "w") as file:
                file.write(text)

        write("a", "one"), write("b", "two")
        with treefold.Cluster.local(1, 1) as cluster:
            values, handles = (cluster.persist(each, ["a", "b"], live=True) for each in (read_in_c, open))
            read = lambda: list(cluster.imap(bytes, values))
            assert list(cluster.imap(lambda file: os.pread(file.fileno(), 3, 0), handles)) == [b"one", b"two"]
            write("b", "two")  # Only its times change.
            kill_workers(cluster, values)
            assert read() == [b"one", b"two"]
            write("b", "new")
            assert read() == [b"one", b"two"]
            kill_workers(cluster, values)
            with raises(treefold.InputChanged, os.path.abspath("b")):
                read()
            os.remove("b")
            with raises(treefold.InputChanged, os.path.abspath("b")):
                read()
    """)


def test_a_value_holds_no_copy_that_would_differ_from_the_callers_object(run):
    run("""
        import argparse, dataclasses, enum, logging

        class Station:
            def __init__(self, gain):
                self.gain = gain

        @dataclasses.dataclass(frozen=True)
        class Place:
            x: int

        class Holder:
            def __init__(self, part):
                self.part, self.bound = part, self.is_muted
            def is_muted(self, muted):
                return self.part in muted

        class Lazy(int):
            @functools.cached_property
            def part(self):
                return copied["Station"]

        Mode, count = enum.Enum("Mode", "P S"), 5000
        copied = {"Station": Station(1), "build": build, "object": object(), "Formatter": logging.Formatter()}
        sound = [Place(1), Mode.P, Station, np.sum, np.add, np, logging.getLogger("survey"), argparse.Namespace(x=1)]
        with treefold.Cluster.local(1, 1) as cluster:
            for name, part in copied.items():
                with raises(treefold.ImpureFunction, name):
                    cluster.persist(lambda shot: Holder({"deep": [part]}), range(2), live=True)
            for items in ([Station(1)], [(k, np.full(400, k), Station(k)) for k in range(count)]):
                with raises(treefold.ImpureFunction, "Station"):
                    cluster.persist(Holder, items, live=True)
            lazy = cluster.persist(lambda shot: functools.cache(lambda: copied["Station"]), [0], live=True)
            for values, read in [(cluster.persist(Lazy, [0], live=True), lambda it: it.part), (lazy, operator.call)]:
                with raises(treefold.ImpureFunction, "Station"):
                    cluster.map_reduce(lambda value: read(value) is copied["Station"], max, values)
            holders = cluster.persist(lambda k: Holder(sound[k]), range(len(sound)), live=True)
            loop = [Holder(each).bound(sound) for each in sound]
            assert list(cluster.imap(lambda holder: holder.bound(sound), holders)) == loop
    """)


def test_what_a_values_code_reads_must_not_change(run):
    run("""
        class Source:
            SCALE = 1
            def __init__(self, shot):
                self.shot = shot
            @functools.cached_property
            def wavelet(self):
                return self.shot * self.SCALE * taper() * int(os.environ["WAVELET_GAIN"])

        @functools.cache
        def unit():
            return 1

        def taper():
            return weights[0] * unit()

        def check():
            loop = [Source(k).wavelet for k in range(3)]
            assert list(cluster.imap(lambda source: source.wavelet, sources)) == loop
            assert list(cluster.imap(lambda kernel: kernel(), kernels)) == [k * GAIN for k in range(3)]

        weights, os.environ["WAVELET_GAIN"] = np.ones(3), "1"
        with treefold.Cluster.local(1, 1) as cluster:
            sources = cluster.persist(Source, range(3), live=True)
            kernels = cluster.persist(lambda k: functools.cache(lambda: k * GAIN), range(3), live=True)
            check()
            for name, change, first, other in [
                ("`GAIN`", functools.partial(operator.setitem, globals(), "GAIN"), GAIN, 5),
                ("`taper`", functools.partial(operator.setitem, globals(), "taper"), taper, lambda: 5),
                ("`weights`", weights.fill, 1, 5),
                ("Source", functools.partial(setattr, Source, "SCALE"), 1, 5),
                ("WAVELET_GAIN", functools.partial(operator.setitem, os.environ, "WAVELET_GAIN"), "1", "5"),
            ]:
                change(other)
                with raises(treefold.InputChanged, name):
                    check()
                change(first)
            kill_workers(cluster, sources)
            check()
    """)


def test_a_value_that_is_built_again_keeps_on_first_use_only_what_it_kept_before(run):
    run("""
        import ctypes, pathlib, types
        from scipy.sparse import csc_matrix
        from scipy.sparse.linalg import splu

        def read_in_c():
            libc, data = ctypes.CDLL(None), ctypes.create_string_buffer(8)
            libc.read(descriptor := libc.open(b"gain", 0), data, 8)
            libc.close(descriptor)
            return float(data.value)

        class Source:
            def __init__(self, shot):
                self.shot, self.birth = shot, os.urandom(8)
                self.at = functools.cache(lambda step: shot * step * read_in_c())
            @functools.cached_property
            def from_a_file(self):
                return self.shot * read_in_c()
            @functools.cached_property
            def from_a_global(self):
                return self.shot * globals()["taper".upper()]
            @functools.cached_property
            def factors(self):
                return splu(csc_matrix([[self.shot * read_in_c()]]))
            @functools.cached_property
            def inner(self):
                return Source(self.shot + 1).without_a_birth()
            @functools.cached_property
            def adjoint(self):
                return types.SimpleNamespace(source=self, gain=read_in_c())
            def without_a_birth(self):
                del self.birth
                return self

        def change(gain):
            pathlib.Path("gain").write_text(str(gain))
            globals()["taper".upper()] = gain

        uses = {
            "`Source.from_a_file`": lambda source: source.from_a_file,
            "`Source.from_a_global`": lambda source: source.from_a_global,
            "`<lambda>`": lambda source: source.at(3),
            "gain on first use": lambda source: source.factors.solve(np.ones(1))[0],
            "`Source.from_a_file` had": lambda source: source.inner.from_a_file,
            "`<lambda>` had": lambda source: source.inner.at(3),
            "gain on first": lambda source: source.adjoint.gain,
        }
        change(2)
        loop = {text: [use(Source(shot)) for shot in (1, 2)] for text, use in uses.items()}
        with treefold.Cluster.local(1, 1) as cluster:
            sources = cluster.persist(Source, (1, 2), live=True)
            for order in (uses, reversed(uses)):
                assert {text: list(cluster.imap(uses[text], sources)) for text in order} == loop
                kill_workers(cluster, sources)
            change(5)
            for text, use in uses.items():
                with raises(treefold.InputChanged, text):
                    list(cluster.imap(use, sources))
            with raises(treefold.InputChanged, "gain on first use"):
                list(cluster.imap(lambda source: source.from_a_file, sources, scratch=[sources]))
            assert list(cluster.imap(lambda source: source.at(4), sources)) == [20, 40]
    """)


def test_a_library_in_a_value_that_is_built_again_reads_only_what_earlier_calls_found(run):
    pytest.importorskip("toolz")
    run("""
        import ctypes, pathlib
        import toolz

        def read(name):
            libc, data = ctypes.CDLL(None), ctypes.create_string_buffer(8)
            libc.read(descriptor := libc.open(name.encode(), 0), data, 8)
            libc.close(descriptor)
            return float(data.value or 0)

        def write(name, number):
            pathlib.Path(name).write_text(str(number))

        def memo(function):
            return functools.partial(toolz.memoize(function), 0)

        class Lazy(int):
            @functools.cached_property
            def reader(self):
                return memo(lambda _: read("gain"))
            @functools.cached_property
            def number(self):
                return read("gain")
            @functools.cached_property
            def locked(self):
                return threading.Lock(), globals()["taper".upper()]

        def use(values, fn=operator.call):  # A trace of JAX's needs no scratch=, but is slow to import.
            return list(cluster.imap(lambda value: fn(value) + 0 * TAPER, values, scratch=[values]))

        TAPER = 2
        write("gain", 2), write("steady", 2), write("model", 1)
        cases = [
            ("gain on first use", lambda _: memo(lambda _: read("gain")), operator.call),
            ("gain on first use", Lazy, lambda value: value.reader()),
            ("patch on first use", lambda _: memo(lambda _: read("patch") + 2), operator.call),
            ("`globals`", lambda _: memo(lambda _: globals()["taper".upper()]), operator.call),
            ("`eval`", lambda _: memo(lambda _: eval("taper".upper())), operator.call),
            ("`getattr`", lambda _: memo(lambda _: getattr(sys.modules["__main__"], "taper".upper())), operator.call),
            ("`globals`", Lazy, lambda value: value.locked[1]),
            ("gain on first use", Lazy, lambda value: value.number),
        ]
        with treefold.Cluster.local(1, 1) as cluster:
            steady = cluster.persist(lambda _: memo(lambda _: read("steady")), [0], live=True, ignore_files=["model"])
            plain = cluster.persist(build, [0], live=True)
            series = [cluster.persist(make, [0], live=True) for _, make, _ in cases]

            def check_the_sound(number):
                write("model", number), write(f"model{number}", number), write("steady", 2)
                assert use(steady, lambda it: it() + read("model") + read(f"model{number}")) == [2 + 2 * number]
                assert use(plain, lambda _: read("model")) == [number]

            for number in (1, 2):
                assert [use(values, fn) for values, (_, _, fn) in zip(series, cases)] == [[2]] * len(cases)
                check_the_sound(number)
                write("gain", 5), write("patch", 5)
                TAPER = 5
            kill_workers(cluster, steady)
            check_the_sound(3)
            for values, (text, _, fn) in zip(series, cases):
                with raises(treefold.InputChanged, text):
                    use(values, fn)
            with raises(treefold.InputChanged, "gain on first use"):  # There is no digest of the first, in scratch.
                list(cluster.imap(lambda value: value.number, series[-1]))
    """)


def test_a_value_is_built_again_only_if_all_that_it_looked_at_is_the_same(run):
    run("""
        import pathlib, tempfile

        def with_an_output(_):
            import colorsys  # An import lists the script's folder, which may change.
            with contextlib.suppress(ImportError):
                import no_such_module
            if not os.path.exists("made/table"):
                os.makedirs("made", exist_ok=True), pathlib.Path("made/table").write_text("7")
            return pathlib.Path("made/table").read_text(), os.listdir("fixed"), os.path.getsize("fixed/size")

        def relink():
            os.remove("latest"), os.symlink("shots", "latest")

        with treefold.Cluster.local(1, 1) as cluster, tempfile.NamedTemporaryFile(dir="/dev/shm") as in_memory:
            os.mkdir("shots"), os.mkdir("fixed"), os.symlink("fixed", "latest")
            shared, traces, patch, size = map(pathlib.Path, (in_memory.name, "traces", "patch", "fixed/size"))
            traces.touch(), size.touch()
            cases = [
                (in_memory.name, lambda _: shared.read_text(), lambda: shared.write_text("new")),
                ("shots", lambda _: os.listdir("shots"), pathlib.Path("shots/new").touch),
                ("traces", lambda _: os.path.getsize("traces"), lambda: traces.write_text("new")),
                ("patch", lambda _: patch.exists(), patch.touch),
                ("latest", lambda _: os.path.realpath("latest"), relink),
            ]
            kept = cluster.persist(with_an_output, [0], live=True)
            values = [cluster.persist(look, [0], live=True) for _, look, _ in cases]
            for _, _, change in cases:
                change()
            kill_workers(cluster, kept)
            assert list(cluster.imap(repr, kept)) == [repr(with_an_output(0))]
            for (path, _, _), each in zip(cases, values):
                with raises(treefold.InputChanged, os.path.abspath(path)):
                    list(cluster.imap(repr, each))
    """)


def test_release_frees_only_those_values_and_bad_uses_are_refused(run):
    run("""
        def mapped(shot):
            return open(sys.executable, "rb"), Solver(shot, None)

        def handles_of(pid):
            paths = (os.path.realpath(f"/proc/{pid}/fd/{each}") for each in os.listdir(f"/proc/{pid}/fd"))
            return [*paths].count(os.path.realpath(sys.executable))

        with treefold.Cluster.local(1, 1) as cluster:
            kept, dropped = cluster.persist(build, range(3), live=True), cluster.persist(mapped, range(3), live=True)
            first, (pid,) = births(cluster, kept), set(cluster.imap(lambda _: os.getpid(), kept))
            assert handles_of(pid) == 3
            del dropped
            while births(cluster, kept) == first and handles_of(pid):
                pass
            assert births(cluster, kept) == first and len(cluster.persist(build, [], live=True)) == 0
            with raises(TypeError, "are live"):
                kept[0]
            with raises(ValueError, "threads_per_worker=1"):
                cluster.map_reduce(id, max, kept, threads_per_worker=2)
            with raises(TypeError, "plain items"):
                cluster.persist(build, kept, live=True)
            with raises(treefold.ImpureFunction, "open for writing"):
                cluster.persist(lambda shot: open("output", "w"), [1], live=True)
            with raises(treefold.ImpureFunction, "generator"):
                cluster.persist(lambda shot: [(each for each in range(shot))], [1], live=True)
            with raises(TypeError, "on_error"):
                cluster.persist(build, [1], live=True, on_error=max)
            kept.release()
            with raises(ValueError, "released"):
                births(cluster, kept)
    """)


def test_values_outlive_a_node(run):
    run("""
        def slowly(shot):
            time.sleep(0.2)
            return build(shot)

        def node_of(solver):
            with open(f"/proc/{os.getppid()}/stat") as zygote:
                return int(zygote.read().rpartition(")")[2].split()[1])

        with treefold.Cluster.local(2, 1) as cluster:
            solvers = cluster.persist(slowly, range(4), live=True)
            derived = cluster.persist(lambda solver: solver.apply(model), solvers)
            expected = [build(k).apply(model) for k in range(4)]
            os.kill(next(cluster.imap(node_of, solvers)), signal.SIGKILL)
            velocity[:] = 0
            assert list(derived) == expected == list(cluster.imap(lambda solver: solver.apply(model), solvers))
    """)


def test_a_plain_value_that_is_slow_to_load_is_loaded_once_and_never_changes(run):
    run("""
        import argparse, fractions

        def marks(cluster, values):  # as a library fills a private field on first use
            return list(cluster.imap(lambda value: vars(value).setdefault("_mark", os.urandom(8)), values))

        def total(**options):
            return cluster.map_reduce(lambda value: value.numbers[1], operator.add, values, **options)

        with treefold.Cluster.local(1, 1) as cluster:
            make = lambda shot: argparse.Namespace(numbers=[fractions.Fraction(shot, k) for k in range(1, 20_000)])
            values = cluster.persist(make, [2, 4])
            assert marks(cluster, values) == marks(cluster, values)
            with raises(treefold.ImpureFunction, "never changes"):
                cluster.map_reduce(lambda value: value.numbers.pop(0), operator.add, values)
            assert total() == 3
            cluster.map_reduce(lambda value: value.numbers.pop(0), operator.add, values, scratch=True)
            assert total() == 3
    """)
