"""Workers that each set up a rotating handler for one file lose no record."""

import errno
import fcntl
import gzip
import logging.handlers
from pathlib import Path

import pytest

import treefold
from tests.usercode.test_rival_writers import meet


def compress(source, target):
    Path(target).write_bytes(gzip.compress(Path(source).read_bytes()))
    Path(source).unlink()


def no_locks(*_):
    raise OSError(errno.ENOLCK, "No locks available")


@pytest.mark.parametrize("has_locks", [True, False])
def test_a_rotator_that_compresses_the_log_loses_no_row(tmp_path, has_locks):
    def setup():
        if not has_locks:
            fcntl.flock = no_locks
        handler = logging.handlers.RotatingFileHandler(tmp_path / "log", maxBytes=100, backupCount=50)
        handler.rotator = compress
        logging.getLogger("survey").addHandler(handler)

    def fn(shot):
        meet(tmp_path)
        for row in range(100 * shot, 100 * shot + 100):
            logging.getLogger("survey").warning("%d", row)
        return shot

    with treefold.Cluster.local(1, 2) as cluster:
        cluster.map_reduce(fn, max, range(4), setup=setup)
    old = b"".join(gzip.decompress(each.read_bytes()) for each in tmp_path.glob("log.*"))
    assert bool(old) == has_locks
    assert sorted(map(int, (old + (tmp_path / "log").read_bytes()).split())) == [*range(400)]


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_the_users_lock_on_the_log_stays(tmp_path, lock):
    def fn(_):
        logging.getLogger("survey").addHandler(handler := logging.handlers.RotatingFileHandler(tmp_path / "log"))
        lock(handler.stream, fcntl.LOCK_EX)
        logging.getLogger("survey").warning("row")
        return "lock:" in Path(f"/proc/self/fdinfo/{handler.stream.fileno()}").read_text()

    with treefold.Cluster.local(1, 1) as cluster:
        assert cluster.map_reduce(fn, max, [0])
