"""A machine with accounts that only a test's own processes know of, each of which has a mount namespace."""

import contextlib
import os
import shlex
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

import pytest

import treefold
from tests.sharing.sites import Site

UIDS, STAFF = {"ana": 54321, "ben": 54322}, 54300
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make accounts")


class Machine(Site):
    """Each account has a group of its own and a closed home. Both are in `staff`, which may write to `work`."""

    nodes_python = sys.executable

    def __init__(self, top, stack):
        self.top, self.work = top, top / "work"
        super().__init__(self.work, stack)
        self._variables |= {"TMPDIR": f"{top}/tmp", "PYTHONDONTWRITEBYTECODE": "1"}
        for name in ("XDG_CACHE_HOME", "XDG_CONFIG_HOME", "MPLCONFIGDIR"):
            self._variables.pop(name, None)
        folders = {"work": (0o2775, 0, STAFF), "tmp": (0o1777, 0, 0)} | {it: (0o700, n, n) for it, n in UIDS.items()}
        for name, (mode, *owner) in folders.items():
            (top / name).mkdir(), os.chown(top / name, *owner), (top / name).chmod(mode)
        users = [f"{name}:x:{uid}:{uid}::{top}/{name}:/bin/sh\n" for name, uid in UIDS.items()]
        (top / "passwd").write_text("".join(["root:x:0:0::/root:/bin/sh\ntoor:x:0:0::/root:/bin/sh\n", *users]))
        (top / "group").write_text(f"root:x:0:\nstaff:x:{STAFF}:{','.join(UIDS)}\n")
        (top / "shadow").write_text("".join(f"{name}:*:1:0:99999:7:::\n" for name in UIDS))
        mounts = [f"mount -n --bind {top}/{name} /etc/{name}" for name in ("passwd", "group", "shadow")]
        self._enter = "; ".join([*mounts, *_opening_the_python(top), 'exec "$@"'])

    def as_account(self, name):
        """The words to put before a command."""
        enter = ["unshare", "--mount", "sh", "-ec", self._enter, "sh"]
        if name == "root":
            return enter
        rights = [f"--reuid={UIDS[name]}", f"--regid={UIDS[name]}", "--init-groups"]
        return [*enter, "setpriv", *rights, "env", f"HOME={self.top / name}", f"USER={name}", f"LOGNAME={name}"]

    def node_of(self, name, *wrapper, **options):
        node = self.node(*wrapper, *self.as_account(name), **options)
        self._stack.callback(_stop, node)
        return node

    def caller_as(self, name, **variables):
        script = self.top / f"python-{name}"
        if not script.exists():
            script.write_text(f'#!/bin/sh\nexec {shlex.join([*self.as_account(name), sys.executable])} "$@"')
            script.chmod(0o755)
        return self.caller(SimpleNamespace(python=script), **variables)

    def give(self, name, path, text):
        """A file in that account's home."""
        (file := self.top / name / path).parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)
        for each in (self.top / name).rglob("*"):
            os.chown(each, UIDS[name], UIDS[name])
        return file


def _opening_the_python(top):
    """It may be installed in a closed folder, such as root's home. In the namespace, that has nothing else."""
    needed = {Path(each).resolve() for each in (sys.base_prefix, sys.prefix, Path(treefold.__file__).parents[1])}
    closed = {path: [each for each in path.parents if not each.stat().st_mode & 1] for path in sorted(needed)}
    stashes = {path: f"{top}/stash{at}" for at, path in enumerate(closed) if closed[path]}
    yield from (f"mkdir -p {stash}; mount -n --rbind '{path}' {stash}" for path, stash in stashes.items())
    yield from (f"mount -n -t tmpfs -o mode=755 none '{each}'" for each in {closed[path][-1] for path in stashes})
    yield from (f"mkdir -p '{path}'; mount -n --rbind {stash} '{path}'" for path, stash in stashes.items())


def _stop(node):
    if node.is_running():
        node.send_signal(signal.SIGINT)
        node.wait()


@contextlib.contextmanager
def a_machine():
    if subprocess.call(["unshare", "--mount", "true"]):
        pytest.skip("it needs mount namespaces")
    with tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True) as top, contextlib.ExitStack() as stack:
        os.chmod(top, 0o755)
        yield Machine(Path(top), stack)
