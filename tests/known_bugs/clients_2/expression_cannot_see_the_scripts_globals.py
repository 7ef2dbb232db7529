"""A library that looks an expression's words up in fn's globals finds them, as in a loop.

So do statsmodels' formulas ("y ~ np.log(x)") and numexpr. With --control the expression is written inside fn.
"""

import pandas as pd
from _common import CONTROL, attempt, finish, loop

picks = pd.DataFrame({"shot": range(12), "quality": range(12)})
threshold = 5
GOOD = "quality > @threshold"


def count(shot):
    return len(picks[picks.shot == shot].query(GOOD))


def count_in_place(shot):
    return len(picks[picks.shot == shot].query("quality > @threshold"))


fn = count_in_place if CONTROL else count
finish(attempt(fn), loop(fn), may_refuse=False)
