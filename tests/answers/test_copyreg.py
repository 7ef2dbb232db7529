"""What the program has given to `copyreg.pickle` holds in workers too, and only for its jobs."""

import copyreg
import operator
import struct

import pytest
from program_tables import table

import treefold

LAYOUT = """
import copy, copyreg, struct
copyreg.pickle(struct.Struct, lambda layout: (struct.Struct, (layout.format,)))
"""

PROGRAMS = {
    "a value of a library's class": LAYOUT
    + """
def program(run):
    return [each.format for each in run(lambda shot: [struct.Struct(f"{shot}f")], operator.add, range(COUNT))]
""",
    "a copy that fn makes": LAYOUT + "fn = lambda shot: copy.deepcopy(struct.Struct(f'{shot}f')).size",
    "a value of its own class": """
        import copyreg
        class Line:
            def __init__(self, number):
                self.number, self.lock = number, threading.Lock()
        def again(number):
            return Line(number)
        copyreg.pickle(Line, lambda line: (again, (line.number,)))
        def program(run):
            return [each.number for each in run(lambda shot: [Line(shot)], operator.add, range(COUNT))]
    """,
    "a module that only registers": "import layouts, struct"
    + """
def program(run):
    return [each.format for each in run(lambda shot: [struct.Struct(f"{shot}f")], operator.add, range(COUNT))]
# file: layouts.py
"""
    + LAYOUT,
    "one for a class that has no name to import": """
        import copyreg
        copyreg.pickle(type(threading.Lock()), lambda lock: (list, ()))
        fn = abs
    """,
    "one that cannot travel and is not needed": """
        import copyreg, struct
        numbers = (each for each in range(9))
        copyreg.pickle(struct.Struct, lambda layout: (int, (next(numbers),)))
        fn = abs
    """,
}


@pytest.fixture(autouse=True)
def own_table():
    before = copyreg.dispatch_table.copy()
    yield
    for kind, reduce in copyreg.dispatch_table.copy().items():  # A library that was imported meanwhile keeps its own.
        if kind not in before and reduce.__name__ == "<lambda>":
            del copyreg.dispatch_table[kind]


@table(PROGRAMS)
def test_a_program_that_registers_a_reducer(check, program):
    check.same(program)


def test_a_later_job_does_not_have_it():
    def is_registered(_):
        return [struct.Struct in copyreg.dispatch_table]

    with treefold.Cluster.local(1, 1) as cluster:
        copyreg.pickle(struct.Struct, lambda layout: (struct.Struct, (layout.format,)))
        assert cluster.map_reduce(is_registered, operator.add, range(1)) == [True]
        del copyreg.dispatch_table[struct.Struct]
        assert cluster.map_reduce(is_registered, operator.add, range(1)) == [False]
