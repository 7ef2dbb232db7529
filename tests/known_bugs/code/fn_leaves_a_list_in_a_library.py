"""fn collects in a list that it gives to a library. `--control` collects nothing."""

import math

from _compare import CONTROL, compare


def count(shot):
    vars(math).setdefault("shots", []).extend([] if CONTROL else [shot])
    return len(math.shots)


compare(count)
