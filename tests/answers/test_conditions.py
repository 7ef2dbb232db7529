"""The edges of the contract's conditions: what a program that breaks one gets, and that its remedy gives the loop's."""

import functools
import math
import operator

import pytest
from program_tables import table
from serial_loop import plain

import treefold


@table(
    {
        "what a cached call did to a library": """
            import mimetypes
            register = lambda: mimetypes.add_type("seismic/gather", ".gather")
            load = functools.cache(lambda: register() or np.ones(1))
            load()
            fn, options = lambda _: [load()[0], mimetypes.guess_type("a.gather")[0]], dict(setup=register)
        """,
        "state that items leave in a library": """
            import mimetypes
            def fn(shot):
                (own := mimetypes.MimeTypes()).add_type("seismic/gather", f".shot{shot}")
                return own.guess_all_extensions("seismic/gather")
        """,
    }
)
def test_state_in_a_library_is_repeated_or_kept_apart(script, program):
    script(program)


@table(
    {
        "handler of a codec": """
            # file: headers.py
            import codecs
            class BadBytes:
                mark = "?"
                @classmethod
                def replace(cls, error):
                    return cls.mark, error.end
            codecs.register_error("headers", BadBytes.replace)
            decode = lambda shot: b"\\xff".decode("ascii", "headers")
            # main
            import headers
            decode = headers.decode
            def with_mark(mark, run):
                headers.BadBytes.mark = mark
                return run(decode, operator.add, range(COUNT))
            program = lambda run: [with_mark(mark, run) for mark in "#!?#"]
        """
    }
)
def test_a_class_that_only_compiled_code_holds_is_the_callers(script, program):
    script(program)


def test_a_call_follows_its_own_globals(clusters, layout):
    velocity = 1
    model = functools.cache(lambda: velocity)
    run = functools.partial(clusters(layout).map_reduce, lambda _: model(), operator.add, range(8))
    assert run() == 8
    velocity = 2
    assert run() == 16
    assert model.cache_info().currsize == 0


@table(
    {
        "iterator that yields what it changes": """
            def program(run):
                gains = (np.full(3, 5 if i == 4 else 1) for i in range(COUNT))
                return run(lambda gain: gain[1], operator.add, gains)
        """,
        "op that compares and changes nothing": """
            class Shot:
                def __init__(self, fold):
                    self.fold = [fold]
            def program(run):
                shots = [Shot(1) for _ in range(COUNT)]
                dead, live_fold = [shots[2]], lambda shot, others: 0 if shot in others else shot.fold[0]
                return run(lambda shot: shot, lambda a, b: Shot(live_fold(a, dead) + live_fold(b, dead)), shots).fold
        """,
        "items that share a list and change copies": """
            import optparse
            picks = [0]
            fn, items = lambda shot: [[*shot._picks, 1]], [optparse.Values({"_picks": picks}) for _ in range(COUNT)]
        """,
    }
)
def test_a_program_that_changes_nothing_that_is_shared_gets_the_loops_answer(check, program):
    check.same(program)


def test_an_op_that_is_wrong_for_one_untried_value_gives_the_trees(clusters, layout):
    def op(left, right):
        return left if left == -1 else max(left, right)

    amplitudes = [1] * 100 + [-1, 50] + [1] * 898
    assert functools.reduce(op, amplitudes) == 50
    assert clusters(layout).map_reduce(int, op, amplitudes) == treefold.serial_map_reduce(int, op, amplitudes) == 1


@pytest.mark.parametrize("op", [max, min])
def test_a_nan_that_would_hide_a_value_is_refused(clusters, layout, op):
    def amplitudes(dead):
        return [1.0] * dead + [math.nan, op(50.0, -50.0)] + [1.0] * 900

    for run in (clusters(layout).map_reduce, treefold.serial_map_reduce):
        with pytest.raises(treefold.NotAssociative, match=f"item 100 gave a NaN.*np.f{op.__name__}"):
            run(float, op, amplitudes(100))
        assert plain(run(float, op, amplitudes(101))) == plain(functools.reduce(op, amplitudes(101)))
