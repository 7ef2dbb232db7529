"""Output that is left to an exit handler, or to a fed program's end, is whole or refused."""

import atexit
import os
import shutil
import socket
import subprocess

import numpy as np
import pytest

import treefold

WRITERS = {
    "copy": shutil.copyfile,
    "move": os.rename,
    "program": lambda draft, rows: subprocess.call(["cp", draft, rows]),
    "after tidying": lambda draft, rows: (os.remove(draft), os.mkdir(rows), shutil.copy(draft, rows / "all")),
}


@pytest.mark.parametrize("write", WRITERS.values(), ids=WRITERS)
def test_an_exit_handler_is_refused_whatever_it_writes_with(one_worker, tmp_path, write):
    def fn(shot):
        atexit.register(lambda: write(tmp_path / "draft", tmp_path / "rows"))
        return shot

    (tmp_path / "draft").write_text("row")
    assert one_worker.map_reduce(fn, max, range(2), ignore_files=[tmp_path / "rows"]) == 1
    with pytest.raises(treefold.JobError, match="to run at exit"):
        one_worker.map_reduce(fn, max, range(2))
    assert os.listdir(tmp_path) == ["draft"]


def test_the_trial_of_a_handler_changes_nothing(one_worker, tmp_path):
    def fn(shot):
        volume = np.memmap(tmp_path / "volume", "u1", "r+")
        atexit.register(shutil.rmtree, tmp_path)
        atexit.register(os.chmod, tmp_path / "volume", 0)
        atexit.register(os.kill, pid, 9)
        atexit.register(volume.fill, 0)
        atexit.register(socket.create_connection, address)
        return shot

    (tmp_path / "volume").write_text("image")
    with subprocess.Popen("cat", stdin=subprocess.PIPE) as program, socket.create_server(("127.0.0.1", 0)) as server:
        pid, address = program.pid, server.getsockname()
        assert one_worker.map_reduce(fn, max, range(2)) == 1
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()
    assert program.returncode == 0 and (tmp_path / "volume").stat().st_mode & 0o400
    assert (tmp_path / "volume").read_text() == "image"
