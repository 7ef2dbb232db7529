"""Only the item that fills a cache of `setup`'s changes the value, which later items read. `--control` does not."""

import functools

import _survey
from _compare import CONTROL, compare


def setup():
    _survey.gains = functools.cache(lambda: [])


def shoot(shot):
    if not (_survey.gains() or CONTROL):
        _survey.gains().append(shot)
    return sum(_survey.gains())


setup()
compare(shoot, setup=setup)
