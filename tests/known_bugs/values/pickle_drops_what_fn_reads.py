"""attrs drops a filled `cached_property`, and polars its categories' codes. With --control `fn` reads neither."""

import functools
import operator
import sys

import attrs
import polars as pl

import treefold


@attrs.define
class Survey:
    fold: int

    @functools.cached_property
    def first_fold(self):
        return self.fold


def fn(line):
    return [survey.fold, *line] if CONTROL else [survey.first_fold, *line.to_physical()]


CONTROL = "--control" in sys.argv
survey, names = Survey(1), pl.Series([*"abcd"], dtype=pl.Categorical)
survey.fold += survey.first_fold
lines = [names[at : at + 1] for at in (3, 2, 1, 0)]
got, wanted = treefold.map_reduce(fn, operator.add, lines), [each for line in lines for each in fn(line)]
print(f"got {got}, and the loop gives {wanted}")
sys.exit(got != wanted)
