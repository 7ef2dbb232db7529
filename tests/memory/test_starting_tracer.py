"""A tracer is briefly its worker's child, and a job that just fits must not fail for that."""

import subprocess

from treefold._engine.node.footprint import children_of, family_bytes, own_bytes
from treefold._engine.supervision.orphans import unmark


def test_an_unmarked_child_is_not_charged_to_its_parent():
    with subprocess.Popen(
        ["sh", "-c", "cat; true"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as parent:
        parent.stdin.write(b"up\n")
        parent.stdout.readline()
        assert family_bytes(parent.pid, 0) > own_bytes(parent.pid)
        unmark(*children_of(parent.pid))
        assert family_bytes(parent.pid, 0) == own_bytes(parent.pid)
