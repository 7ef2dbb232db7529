"""A caller can use its outputs, and cannot open the node's bytecode and caches to other accounts."""

import os
import sys
from types import SimpleNamespace

import pytest

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can choose its account")

# Its account is another one, which may still read this Python.
AS_ANA = "--reuid=54321 --regid=54321 --inh-caps=+dac_override --ambient-caps=+dac_override"
CALLERS = {"the node's": "", "in its group": f"{AS_ANA} --groups=54320", "an outsider": f"{AS_ANA} --clear-groups"}


@pytest.mark.parametrize(
    ("account", "nodes", "modes"),
    [
        ("the node's", 0o022, {0o000: 0o775, 0o077: 0o700}),
        ("in its group", 0o022, {0o000: 0o755, 0o002: 0o755, 0o077: 0o750}),
        ("in its group", 0o002, {0o000: 0o775, 0o022: 0o775, 0o077: 0o770}),
        ("in its group", 0o077, {0o022: 0o755, 0o077: 0o750}),
        ("an outsider", 0o022, {0o000: 0o755, 0o077: 0o755}),
        ("an outsider", 0o077, {0o022: 0o755, 0o077: 0o700}),
    ],
)
def test_the_mode_of_a_folder_that_fn_makes(site, tmp_path, account, nodes, modes):
    (python := tmp_path / "python").write_text(f'#!/bin/sh\nexec setpriv {CALLERS[account]} {sys.executable} -B "$@"')
    python.chmod(0o755)
    site.node("setpriv", "--groups=54320", "sh", "-c", f'umask {nodes:o}; exec "$@"', "sh")
    caller = site.caller(SimpleNamespace(python=python))
    for umask, mode in modes.items():
        assert caller(f"[os.umask({umask}), call(lambda _: {{os.mkdir('{umask}')}}, count=1)][1]") == {None}
        assert oct((tmp_path / str(umask)).stat().st_mode & 0o777) == oct(mode)
