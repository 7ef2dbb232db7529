import contextlib
import os
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import treefold
from treefold._errors import AuthenticationFailed
from treefold._launch.group import NodeGroup
from treefold._launch.key import find_key, find_or_create_key, key_file
from treefold._launch.launch import Launch
from treefold._launch.local import LocalNodes

KEY = 'a key with a " in it, of 32 characters or more'


def test_a_missing_key_says_what_to_do():
    with pytest.raises(AuthenticationFailed, match=r"TREEFOLD_KEY.*treefold up"):
        find_key()


def test_racing_creators_agree_on_one_private_key():
    with ThreadPoolExecutor(8) as pool:
        keys = set(pool.map(lambda _: find_or_create_key(), range(8)))
    assert keys == {find_key()}
    assert key_file().stat().st_mode & 0o777 == 0o600
    assert list(key_file().parent.iterdir()) == [key_file()]


def test_the_variable_wins_over_the_file(monkeypatch):
    find_or_create_key()
    monkeypatch.setenv("TREEFOLD_KEY", "k" * 32 + "\n")
    assert find_key() == "k" * 32


def test_a_short_key_is_refused_and_not_shown(monkeypatch):
    monkeypatch.setenv("TREEFOLD_KEY", "hunter2")
    with pytest.raises(AuthenticationFailed, match="has 7 characters") as refusal:
        find_or_create_key()
    assert "hunter2" not in str(refusal.value)


def test_a_key_file_that_others_can_read_is_refused():
    find_or_create_key()
    key_file().chmod(0o644)
    with pytest.raises(AuthenticationFailed, match="chmod 600"):
        find_key()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can open another user's private file")
def test_another_users_key_file_is_refused():
    find_or_create_key()
    os.chown(key_file(), 54321, -1)
    with pytest.raises(AuthenticationFailed, match="belongs to another user"):
        find_or_create_key()


def test_a_command_that_is_no_node_is_not_given_the_key():
    spy = "import select, sys; print('given:', bool(select.select([0], [], [], 1)[0]))"
    nodes = NodeGroup([Launch("login", [sys.executable, "-c", spy])], KEY)
    nodes.close()
    assert "given: False" in nodes.failures[0]


def test_the_key_is_blanked_in_what_a_node_prints():
    nodes = NodeGroup([Launch("login", ["sh", "-c", "echo treefold node is waiting for its key; head -n1"])], KEY)
    nodes.close()
    assert '["[key]", {}]' in nodes.failures[0]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_what_an_editor_adds_is_no_part_of_the_key(encoding):
    find_or_create_key()
    key_file().write_text(f"{KEY}\r\n", encoding)
    with contextlib.closing(LocalNodes(1, 1, "1GB", KEY)) as nodes:
        for key in (None, f"\ufeff{KEY}\n"):
            with treefold.Cluster(nodes.address, key=key) as cluster:
                assert cluster.status()[0]["workers"] == 1
        key_file().write_text(f"TREEFOLD_KEY={KEY}")
        with pytest.raises(AuthenticationFailed, match=f"another cluster key.*{key_file()}"):
            treefold.Cluster(nodes.address)
