"""The caller searches its libraries for the user's classes, which takes long."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from treefold._shipping.call.live_answers import LiveAnswers
from treefold._shipping.pack import held_classes
from treefold._shipping.pack.questions import HeldClasses


class Solver:
    pass


def test_nodes_that_ask_at_once_share_one_search(monkeypatch):
    searches, both = [], threading.Barrier(2)

    def search():
        searches.append(None)
        with contextlib.suppress(threading.BrokenBarrierError):
            both.wait(timeout=0.5)  # for a second search, which must not come
        return {id(Solver)}

    verdicts = {}, {}
    monkeypatch.setattr(held_classes, "_classes_in_libraries", search)
    monkeypatch.setattr(held_classes, "_verdicts", lambda _: verdicts)
    with ThreadPoolExecutor(2) as threads:
        [*threads.map(LiveAnswers(None, None, set(), ()).answer, [HeldClasses(((__name__, "Solver"),))] * 2)]
    assert (len(searches), verdicts) == (1, ({}, {id(Solver): Solver}))
