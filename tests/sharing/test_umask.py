"""A caller can use its outputs, and cannot open the node's bytecode and caches to other accounts."""

import os
import sys
from types import SimpleNamespace

import pytest

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can choose its account")

# Its account is another one, which may still read this Python.
AS_ANA = "--reuid=54321 --regid=54321 --inh-caps=+dac_override --ambient-caps=+dac_override"
CALLERS = {"the node's": "", "in its group": f"{AS_ANA} --groups=54320", "an outsider": f"{AS_ANA} --clear-groups"}
# That right would let it list any folder.
HEED_MODES = """
import os
def listdir(path=".", listdir=os.listdir):
    if "/out" in str(path) and (status := os.stat(path)).st_gid != 54320 and not status.st_mode & 4:
        raise PermissionError
    return listdir(path)
os.listdir = listdir
os.umask(0o077)
"""


def start(site, tmp_path, account, nodes):
    (python := tmp_path / "python").write_text(f'#!/bin/sh\nexec setpriv {CALLERS[account]} {sys.executable} -B "$@"')
    python.chmod(0o755)
    site.node("setpriv", "--groups=54320", "sh", "-c", f'umask {nodes:o}; exec "$@"', "sh")
    return site.caller(SimpleNamespace(python=python))


@pytest.mark.parametrize(
    ("account", "nodes", "modes"),
    [
        ("the node's", 0o022, {0o000: 0o775, 0o077: 0o700}),
        ("in its group", 0o022, {0o000: 0o755, 0o002: 0o755, 0o077: 0o750}),
        ("in its group", 0o002, {0o000: 0o775, 0o022: 0o775, 0o077: 0o770}),
        ("in its group", 0o077, {0o022: 0o755, 0o077: 0o750}),
        ("an outsider", 0o022, {0o000: 0o755, 0o077: 0o700}),
        ("an outsider", 0o002, {0o022: 0o755, 0o077: 0o700}),
        ("an outsider", 0o077, {0o022: 0o755, 0o077: 0o700}),
    ],
)
def test_the_mode_of_a_folder_that_fn_makes(site, tmp_path, account, nodes, modes):
    caller = start(site, tmp_path, account, nodes)
    for umask, mode in modes.items():
        assert caller(f"[os.umask({umask}), call(lambda _: {{os.mkdir('{umask}')}}, count=1)][1]") == {None}
        assert oct((tmp_path / str(umask)).stat().st_mode & 0o777) == oct(mode)


@pytest.mark.parametrize(
    "make",
    [
        "os.makedirs('{}/0')",
        "os.system('mkdir -p {}/0') or None",
        "os.mkdir('{}', 0o755)",
        "os.mkdir('{0}.new') or os.rename('{0}.new', '{0}')",
        "os.system('mkdir {0}.new; mv {0}.new {0}') or None",
    ],
)
def test_a_folder_that_is_closed_to_the_caller_is_not_left_for_an_empty_one(site, tmp_path, make):
    caller = start(site, tmp_path, "in its group", 0o002)
    for name, mode in (("shared", 0o2775), ("plain", 0o775)):
        (tmp_path / name).mkdir(), os.chown(tmp_path / name, 54321, 54320), os.chmod(tmp_path / name, mode)
    assert caller(f"exec({HEED_MODES!r}, {{}})") is None
    for name in ("shared/out", "plain/.cache"):
        assert caller(f"call(lambda _: {{{make.format(name)}}}, count=1)") == {None}
    assert caller("call(lambda _: {os.mkdir('plain/scratch') or os.rmdir('plain/scratch')}, count=1)") == {None}
    assert "which the caller may not read" in caller(f"call(lambda _: {{{make.format('plain/out')}}}, count=1)")
