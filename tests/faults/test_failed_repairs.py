"""The job that makes a lost persisted value again repeats its item, so a failure there is undone as any repeat's is."""

import operator
import os
import signal

import pytest

from tests.faults.test_leases import by_c, by_python, cluster, mark, node_of, start_node  # noqa: F401


@pytest.mark.filterwarnings("ignore:.*repair")
@pytest.mark.parametrize(("write", "how"), [(by_python, "raises"), (by_c, "dies")])
def test_a_repair_that_fails_leaves_the_file_as_it_was(cluster, tmp_path, write, how):  # noqa: F811
    def fail():
        mark(tmp_path / "emptied", shot.stat().st_size)
        if how == "raises":
            raise FileNotFoundError("the first attempt has removed its input")
        os.kill(os.getpid(), signal.SIGKILL)

    def convert(item):
        if mark(tmp_path / "first", os.getpid()):
            write(shot, "rows", lambda: None)
        elif not (tmp_path / "emptied").is_symlink():
            write(shot, "", fail)
        return item

    shot = tmp_path / "shot"
    values = cluster.persist(convert, [7])
    node_of(int(os.readlink(tmp_path / "first"))).kill()
    assert cluster.map_reduce(abs, operator.add, values) == 7
    assert os.readlink(tmp_path / "emptied") == "0"
    assert shot.read_text() == "rows"
