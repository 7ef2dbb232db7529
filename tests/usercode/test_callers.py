"""The places that a call can be made from."""

import asyncio
import operator
import os
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

import treefold


def run_script(tmp_path, text):
    (tmp_path / "script.py").write_text(textwrap.dedent(text))
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    variables = {name: value for name, value in os.environ.items() if not name.startswith("TREEFOLD_")}
    command = ["taskset", "--cpu-list", cores, sys.executable, "script.py"]
    done = subprocess.run(command, cwd=tmp_path, env=variables, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout.splitlines()


def test_a_script_with_no_guard_its_own_classes_and_a_module_beside_it(tmp_path):
    (tmp_path / "beside.py").write_text("def square(x): return x * x")
    script = """
        import dataclasses, enum, operator
        import numpy as np
        import treefold
        from beside import square

        print("started")
        model, scale = np.ones(100_000), 1

        class Kind(enum.Enum):
            P = 1

        @dataclasses.dataclass
        class Shot:
            index: int
            kind: Kind = Kind.P

            def __add__(self, other):
                return Shot(self.index + other.index)

            @np.errstate(all="ignore")
            def scaled(self):
                return Shot(square(self.index) * scale * int(model[0]) * (self.kind is Kind.P))

        for scale in (1, 2):
            total = treefold.map_reduce(Shot.scaled, operator.add, [Shot(i % 4) for i in range(4000)])
            print(total, type(total) is Shot)
        scale = 3
        print(Shot(1).scaled().index)
    """
    shots = [f"Shot(index={index}, kind=<Kind.P: 1>) True" for index in (14000, 28000)]
    assert run_script(tmp_path, script) == ["started", *shots, "3"]


def test_serial_limits_a_pool_that_fn_itself_loads(tmp_path):
    script = """
        import treefold
        from threadpoolctl import threadpool_info

        def fn(i):
            import scipy.linalg
            return max(pool["num_threads"] for pool in threadpool_info())

        print(treefold.serial_map_reduce(fn, max, range(3)))
    """
    assert run_script(tmp_path, script) == ["1"]


def test_inside_fn(tmp_path):
    (tmp_path / "nested.py").write_text(
        textwrap.dedent("""
            import operator, treefold
            SCALE = 1
            def inner(j): return j * SCALE
            def outer(i): return treefold.map_reduce(inner, operator.add, range(i + 1))
        """)
    )
    script = """
        import operator, nested, treefold
        nested.SCALE = 10
        print(treefold.map_reduce(nested.outer, operator.add, range(5)))
    """
    assert run_script(tmp_path, script) == ["200"]


def test_a_running_event_loop_and_a_notebook_cell(cluster):
    cell = {"__name__": "__main__"}
    exec("import numpy as np\nmodel = np.arange(10**5)\ndef fn(i): return int(model[i])", cell)

    async def main():
        blocking = cluster.map_reduce(cell["fn"], operator.add, range(10))
        return blocking, await asyncio.wrap_future(cluster.submit(cell["fn"], operator.add, range(5)))

    assert asyncio.run(main()) == (45, 10)


def test_several_threads_each_with_its_own_model_and_settings(cluster):
    def call(number):
        model = np.full(100_000, number)
        with np.errstate(divide=["ignore", "raise"][number % 2]):
            return cluster.map_reduce(lambda i: {(model[i], np.geterr()["divide"])}, operator.or_, range(200))

    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(call, range(24))) == [{(n, ["ignore", "raise"][n % 2])} for n in range(24)]


@pytest.mark.skipif(psutil.virtual_memory().available < 20 << 30, reason="needs 20 GiB of memory")
def test_above_2_and_4_gibibytes():
    """One after the other, to bound the memory."""
    for gibibytes, kind in [(2, "array"), (4, "array"), (2, "bytes"), (4, "item"), (2, "result"), (4, "result")]:
        size = (gibibytes << 30) + 4097
        assert marks_after_travel(kind, size) == (size, 1, 2, 3), kind


def marks_after_travel(kind, size):
    def marked(i=0):
        values = np.zeros(size, np.uint8)
        values[[0, size // 2, -1]] = 1, 2, 3
        return values

    def marks(values):
        return len(values), values[0], values[size // 2], values[-1]

    with treefold.Cluster.local(workers=1, memory="18GB") as cluster:
        if kind == "result":
            found = marks(cluster.map_reduce(marked, operator.add, range(1)))
        elif kind == "item":
            found = cluster.map_reduce(marks, max, [marked()])
        else:
            model = marked() if kind == "array" else marked().tobytes()
            found = cluster.map_reduce(lambda i: marks(model), max, range(2))
    return found


def test_a_script_that_calls_from_a_spawned_process(tmp_path):
    script = """
        import dataclasses, multiprocessing
        import treefold

        @dataclasses.dataclass
        class Total:
            value: int

        def square(item):
            return Total(item.value**2)

        def call():
            print(treefold.map_reduce(square, treefold.add, [Total(i) for i in range(4)]) == Total(14))

        if __name__ == "__main__":
            child = multiprocessing.get_context("spawn").Process(target=call)
            child.start()
            child.join()
            raise SystemExit(child.exitcode)
    """
    assert run_script(tmp_path, script) == ["True"]


def test_windows_come_back_dense_to_a_process_that_has_made_none(tmp_path):
    script = """
        import operator
        import treefold

        print(treefold.map_reduce(lambda i: [treefold.Window([1], i, 3)], operator.add, range(2)))
    """
    assert run_script(tmp_path, script) == ["[array([1, 0, 0]), array([0, 1, 0])]"]
