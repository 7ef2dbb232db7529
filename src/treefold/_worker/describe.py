"""A node runs this in a caller's Python, to learn what workers would find there."""

import json
import sys

from treefold._engine.partials.fingerprints import fingerprints, nans_fingerprint
from treefold._engine.wire.protocol import VERSION
from treefold._libraries.arithmetic import processor
from treefold._system.interpreter import prefixes
from treefold._system.machine import core_versions
from treefold._worker import zygote  # noqa: F401  # It has to load there, and the node measures this process to learn its size.

if __name__ == "__main__":
    facts = {"path": sys.path, "builds": core_versions(), "processor": processor(), "merges": fingerprints()}
    more = {"prefixes": prefixes(), "protocol": VERSION, "nans": nans_fingerprint()}
    with open("/proc/self/status") as status:
        print(f"\n{json.dumps(facts | more | {'status': status.read()})}")
