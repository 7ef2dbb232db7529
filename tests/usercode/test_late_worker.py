"""A tracer that has nothing to do ends, but not before the worker that started it has come."""

import subprocess
import sys

import pytest

PAUSED = """
import time
from treefold._guards.tracing import tracer, tracing

def start_and_pause(link, launch, start=tracing._Link.start):
    start(link, launch)
    time.sleep(3 * tracer._IDLE_S)

class Observer:
    called = executed = lose_sight = lambda *_: None
    name = lambda _: "the first"

tracing._Link.start = start_and_pause
"""


@pytest.mark.parametrize(
    "steps",
    [
        "assert tracing.ask('is_guarded') is False",
        "tracing.watch_from_birth(Observer, 0); assert tracing.ask('tell', 'name') == 'the first'",
    ],
    ids=["to be guarded", "to be watched"],
)
def test_a_worker_that_is_paused_as_its_tracer_starts_is_still_traced(steps):
    subprocess.run([sys.executable, "-c", PAUSED + steps], check=True)
