"""A node runs this in a caller's Python, to learn what workers would find there."""

import json
import sys

from .._libraries.arithmetic import processor
from .._partials.fingerprints import fingerprints
from .._system.interpreter import prefixes
from .._system.machine import core_versions
from .._wire.protocol import VERSION
from . import zygote  # noqa: F401  # It has to load there, and the node measures this process to learn its size.

if __name__ == "__main__":
    facts = {"path": sys.path, "builds": core_versions(), "processor": processor(), "merges": fingerprints()}
    with open("/proc/self/status") as status:
        print(f"\n{json.dumps(facts | {'prefixes': prefixes(), 'protocol': VERSION, 'status': status.read()})}")
