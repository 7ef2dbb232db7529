"""`fn`, `op` and all that they can reach, as a series of pickles that share one memo, so that aliases stay aliases."""

import contextlib
import operator
import secrets
from collections.abc import Hashable
from typing import Any, NamedTuple

from blake3 import blake3

from treefold._usercode.caches import ONE_JOB_ONLY, times_cleared
from treefold._usercode.diagnose import unpicklable_function
from treefold._usercode.left_behind import LeftBehind
from treefold._usercode.picklers import Explorer, JobPickler
from treefold._usercode.pickling import Loader, Pickled, dump
from treefold._usercode.process_state import State, capture_state, capture_variables, current_folder
from treefold._usercode.reach import Reach, Setting


class JobCode(NamedTuple):
    fn: Any
    op: Any
    settings: list[Setting]
    state: State
    classes: dict[str, type]
    captured_in_items: dict[int, Any]
    caches: list[tuple[Any, bytes]]
    """Each cached function, with a stamp that changes when what it has cached may be out of date."""


class _StartAgain(Exception):
    """A setting could not be pickled, which has spoiled the stream."""


def pickle_code(fn: Any, op: Any, reach: Reach) -> Pickled:
    try:
        return _pickle(fn, op, reach, with_stamps=True)
    except Exception as error:
        raise unpicklable_function(fn, op, reach, error) from error


def load_code(loader: Loader) -> JobCode:
    fn, op = loader.load()
    settings = []
    while type(entry := loader.load()) is not list:
        if type(entry) is tuple:
            settings.append(Setting(None, *entry))
    return JobCode(fn, op, settings, *entry)


def _pickle(fn: Any, op: Any, reach: Reach, with_stamps: bool) -> Pickled:
    left_behind: dict[Hashable, LeftBehind] = {}

    def write(pickler: JobPickler) -> None:
        pickler.dump((fn, op))
        sent: set[Hashable] = set()
        extent = -1
        while extent != (extent := reach.extent()):
            for identity, label, owner, name, value in reach.settings():
                if (place := (identity, name)) not in sent:
                    sent.add(place)
                    try:
                        pickler.dump((label, owner, name, left_behind.get(place, value)))
                    except Exception as error:
                        # A script's cached function has no import to fall back on.
                        if place in left_behind or identity in reach.caches:
                            raise
                        with contextlib.suppress(Exception):  # the code inside it still needs its globals
                            dump(Explorer, operator.methodcaller("dump", value), reach)
                        left_behind[place] = LeftBehind.describe(label, value, error)
                        raise _StartAgain from error
            if reach.classes:
                pickler.dump(dict(reach.classes))
        caches = [(cache.in_worker, _stamp(cache.outermost)) for cache in reach.caches.values() if with_stamps]
        pickler.dump([capture_state(reach.modules), dict(reach.classes), reach.captured_in_items, caches])

    while True:
        try:
            return dump(JobPickler, write, reach)
        except _StartAgain:
            continue


def _stamp(cached: Any) -> bytes:
    reach = Reach()
    code = _pickle(cached, None, reach, with_stamps=False)
    context = (
        [times_cleared(each.cached) for each in reach.caches.values()],
        current_folder(),
        capture_variables(reach.strings),
    )
    return (
        ONE_JOB_ONLY + secrets.token_bytes(16) if code.blocks else blake3(code.stream + repr(context).encode()).digest()
    )
