"""Submits a script that is killed once, unless --control is given."""

import signal
import sys
import tempfile
import textwrap
from pathlib import Path

import numpy as np

from tests.sharing.test_submit import Site, printed


def expect(answer, text, *, may_stop=True):
    """The script prints "answer ...", and starts beside a model.npy that holds 2."""
    text = textwrap.dedent(text).replace("die_in(1)", "pass" if "--control" in sys.argv else "die_in(1)")
    with tempfile.TemporaryDirectory() as name:
        np.save(Path(name, "model.npy"), 2.0)
        site = Site(Path(name))
        try:
            row, log = site.outcome(site.submit(Path(name), text))
        finally:
            site.stop_node(signal.SIGINT)
    got = row["state"], printed(log, "answer")
    print(f"got {got}, expected {answer}")
    sys.exit(got != ("finished", [answer]) and not (may_stop and row["state"] == "stopped"))
