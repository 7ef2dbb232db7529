"""An account's node has that account's present rights, and nothing of root's."""

import contextlib
import os
import secrets
import signal
import subprocess
import sys

import psutil
import pytest

from tests.launch.sites import wait_until
from tests.launch.users import is_running
from tests.sharing.accounts import STAFF, UIDS, a_machine, needs_root
from tests.sharing.test_groups_cluster import NODES_KEY, begun, caller, key_for, start_nodes
from treefold._engine.node.becoming import _KEYCTL

pytestmark = needs_root
KEYCTL = f"__import__('ctypes').CDLL(None).syscall({_KEYCTL[os.uname().machine]}"
AS_A_SERVICE = f"import os, sys; {KEYCTL}, 1, None); os.umask(0); os.execvp(sys.argv[1], sys.argv[1:])"


@contextlib.contextmanager
def changed(machine, name, old, new):
    """In place, since the lists are mounted."""
    text = (path := machine.top / name).read_text()
    assert old in text
    path.write_text(text.replace(old, new) if old else new)
    try:
        yield
    finally:
        path.write_text(text)


def node_of(machine, name):
    (root,) = machine.nodes.values()
    for child in root.children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if child.uids().real == UIDS[name]:
                return child.pid
    return None


@pytest.fixture(scope="module")
def machine():
    with a_machine() as machine:
        privileges = "setpriv", "--inh-caps=+dac_override", sys.executable, "-c", AS_A_SERVICE
        machine.node_of("root", *privileges, TREEFOLD_KEY=NODES_KEY)
        yield machine


def test_no_keyring_capability_or_umask_outlasts_the_change_of_user(machine):
    keyring = f"call(lambda _: {KEYCTL}, 0, __import__('ctypes').c_long(-3), 0), max)"
    anas, bens = (caller(machine, name)(keyring) for name in UIDS)
    assert anas != bens or anas == -1, "-1 is for a kernel that has none"
    with open(f"/proc/{node_of(machine, 'ana')}/status") as file:
        status = dict(line.split()[:2] for line in file if line.startswith(("Cap", "Umask")))
    assert {int(status[f"Cap{kind}:"], 16) for kind in ("Inh", "Prm", "Eff", "Amb")} == {0}
    assert status["Umask:"] == "0022"


def test_a_running_job_goes_on_with_the_accounts_new_groups(machine):
    wait = "[time.sleep(0.01) for _ in iter(lambda: os.path.exists('go'), True)]"
    fn = (
        f"lambda i: [{STAFF} not in os.getgroups() or [open(f'go-{{i}}', 'w').close(), {wait}], {{*os.getgroups()}}][1]"
    )
    with contextlib.ExitStack() as stack:

        def withdraw():
            wait_until(lambda: begun(machine, "go"))
            stack.enter_context(changed(machine, "group", "ana,", ""))

        ana = caller(machine, "ana")
        assert ana(f"call({fn})", withdraw) == {UIDS["ana"]}
    assert caller(machine, "ana")("call(lambda _: {*os.getgroups()})") == {STAFF, UIDS["ana"]}


@pytest.mark.parametrize(
    ("name", "old", "new", "refusal"),
    [
        ("passwd", "ana:x", "amy:x", "no account ana"),
        ("passwd", "ana:/bin/sh", "ana:/usr/sbin/nologin", "may not log in"),
        ("shadow", "ana:*:1:0:99999:7:::", "ana:*:1:0:99999:7::1:", "has expired"),
    ],
    ids=["removed", "nologin", "expired"],
)
def test_an_account_that_may_not_log_in_loses_its_node_and_gets_no_other(machine, name, old, new, refusal):
    connected, later = caller(machine, "ana"), machine.caller_as("ana", TREEFOLD_KEY=key_for("ana"))
    assert connected("call(abs, max)") == 3
    node = node_of(machine, "ana")
    with changed(machine, name, old, new):
        wait_until(lambda: not is_running(node))
        assert refusal in later("call(abs, max)")


@pytest.mark.parametrize("name", ["passwd", "group"])
def test_a_failed_look_up_is_no_removal(machine, name):
    ben = caller(machine, "ben")
    node = node_of(machine, "ben")
    with changed(machine, name, "", ""):
        assert ben("treefold.Cluster(sys.argv[1]).close()") is None  # Each connection has a look-up.
    assert (ben("call(abs, max)"), node_of(machine, "ben")) == (3, node)


def test_a_paused_accounts_node_does_not_hold_up_the_root_nodes_end():
    impatient = """
import runpy, sys, treefold._engine.node.account_process as module
heard = module.AccountProcess._heard
module.AccountProcess._heard = lambda *args: setattr(module, "MOST_SILENT_S", 5.0) or heard(*args)
del sys.argv[:3]
runpy.run_module("treefold", run_name="__main__")
"""
    with a_machine() as machine:
        root = machine.node(*machine.as_account("root"), sys.executable, "-c", impatient, TREEFOLD_KEY=NODES_KEY)
        assert caller(machine, "ana")("call(abs, max)") == 3
        (paused,) = root.children()
        paused.send_signal(signal.SIGSTOP)
        root.terminate()
        assert root.wait() == 0


def test_a_run_gets_a_new_node_and_is_found_once_its_home_is_back():
    with a_machine() as machine:
        (root,) = start_nodes(machine, 1, XDG_STATE_HOME=f"{machine.top}/{secrets.token_hex(4)}")
        text = "import os, time; os.mkdir(os.environ['TREEFOLD_ATTEMPT'][-1]); time.sleep(900)"
        (machine.work / "script.py").write_text(text)
        variables = {"TREEFOLD_KEY": key_for("ana"), "TREEFOLD_CLUSTER": ",".join(machine.nodes), "XDG_STATE_HOME": ""}
        submit = [*machine.as_account("ana"), "env", "TMPDIR=/tmp", sys.executable, "-Bm", "treefold", "submit"]
        subprocess.run([*submit, "script.py"], env=os.environ | variables, cwd=machine.work, check=True)
        wait_until((machine.work / "1").exists)
        (machine.top / "ana").rename(machine.top / "away")
        (killed,) = root.children()
        killed.kill()
        wait_until(lambda: node_of(machine, "ana") not in (None, killed.pid))
        assert caller(machine, "ana")("call(abs, max)") == 3  # So it has looked for its tickets.
        (machine.top / "away").rename(machine.top / "ana")
        wait_until((machine.work / "2").exists)
