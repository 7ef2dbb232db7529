"""Only the item that fills a cache of cachetools changes the value, which later items read. `--control` does not."""

import cachetools
from _compare import CONTROL, compare


@cachetools.cached({})
def gains():
    return []


def shoot(shot):
    if not (gains() or CONTROL):
        gains().append(shot)
    return sum(gains())


compare(shoot)
