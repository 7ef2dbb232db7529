"""Counting the new stations in a set that a cache holds gives 7 or raises ImpureFunction, however it is held."""

import functools
import pathlib
import sys
import time

from _cases import CONTROL, finish, right_or_refused

pathlib.Path("registry.py").write_text("import functools\n\n@functools.cache\ndef seen():\n    return set()\n")
sys.path.insert(0, str(pathlib.Path.cwd()))


def counter(get_seen):
    def is_new(shot):
        time.sleep(0.005)
        new = shot % 7 not in get_seen()
        get_seen().add(shot % 7)
        return int(new)

    return is_new


@functools.cache
def plain():
    return set()


@functools.cache
def with_an_attribute():
    return 1


with_an_attribute.seen = set()


@functools.cache
def make_getter():
    seen = set()
    return lambda: seen


class lazy_property:
    def __init__(self, compute):
        self.compute = compute

    def __get__(self, owner, kind=None):
        return self if owner is None else vars(owner).setdefault(self.compute.__name__, self.compute(owner))


class Survey:
    @lazy_property
    def seen(self):
        return set()


def from_a_module():
    import registry

    return registry.seen()


survey = Survey()
cases = {
    "an attribute of a cached function": lambda: with_an_attribute.seen,
    "the closure of a cached value": lambda: make_getter()(),
    "the user's own lazy_property": lambda: survey.seen,
    "a cache in a module that only fn imports": from_a_module,
}
for name, get_seen in cases.items():
    right_or_refused(name, counter(plain if CONTROL else get_seen), 7)
finish()
