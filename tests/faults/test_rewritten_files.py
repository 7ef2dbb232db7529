"""A repair, or another build of a live value, spoils no file that a call is using."""

import contextlib
import functools
import importlib
import operator
import os
import signal
import time
from pathlib import Path

import psutil
import pytest

import treefold
from tests.faults.test_leases import cluster, mark, node_of, until, word_of  # noqa: F401
from tests.usercode.test_upgrades import start_node  # noqa: F401
from treefold._engine.core.position import TASK


def test_no_call_reads_a_file_that_a_needless_repair_is_writing(cluster, tmp_path):  # noqa: F811
    def model(item):
        with open(tmp_path / "shot", "w") as shot:
            if not mark(tmp_path / "first", os.getpid()):
                mark(tmp_path / "emptied")
                until((tmp_path / "may end").is_symlink)
            shot.write("whole")
        return tmp_path / "shot"

    paths = cluster.persist(model, range(1))
    (holder := node_of(int(os.readlink(tmp_path / "first")))).suspend()
    job = cluster.submit(lambda path: path.read_text(), operator.add, paths)
    until((tmp_path / "emptied").is_symlink)
    holder.resume()
    holdings = cluster._session.custody.holdings
    until(lambda: not paths._series.missing(holdings._nodes))
    assert cluster._loop.call(holdings.locate, [paths._series], [(0, 1)], "") is None
    mark(tmp_path / "may end")
    assert job.result() == "whole"


def test_a_rebuild_that_is_cancelled_leaves_its_file_whole_and_empties_no_map(cluster, tmp_path):  # noqa: F811
    def build(item):
        with open(tmp_path / "table", "w") as table:
            if not mark(tmp_path / "first", os.getpid()):
                mark(tmp_path / "emptied")
                signal.pause()
            table.write("whole")
        return [item]

    values = cluster.persist(build, range(1), live=True, ignore_files=[tmp_path / "first", tmp_path / "emptied"])
    with open(tmp_path / "table") as in_use:
        node_of(int(os.readlink(tmp_path / "first"))).kill()
        job = cluster.submit(sum, operator.add, values)
        until((tmp_path / "emptied").is_symlink)
        assert in_use.read() == "whole"
    job.cancel()
    until(lambda: (tmp_path / "table").read_text() == "whole")


@pytest.mark.parametrize(("library", "reads"), [("h5py", False), ("netCDF4", False), ("h5py", True)])
def test_an_older_hdf5_file_that_a_build_overwrites_is_an_input_only_if_it_is_read(cluster, tmp_path, library, reads):  # noqa: F811
    def opened(mode):
        module = importlib.import_module(library)
        return (module.File if library == "h5py" else module.Dataset)(tmp_path / "table", mode)

    def build(item):
        if reads:
            opened("r").close()
        with opened("w") as table:
            if reads:
                table["pid"] = os.getpid()
        return [os.getpid()]

    pytest.importorskip(library)
    opened("w").close()
    os.truncate(tmp_path / "table", 1 << 16)
    values = cluster.persist(build, range(1), live=True)
    node_of(first := cluster.map_reduce(sum, operator.add, values)).kill()
    with pytest.raises(treefold.InputChanged, match="table") if reads else contextlib.nullcontext():
        assert cluster.map_reduce(sum, operator.add, values) != first


def test_a_build_may_use_output(cluster, tmp_path):  # noqa: F811
    def build(item):
        with treefold.output(tmp_path / "report") as path:
            path.write_text("converged")
        return [os.getpid()]

    values = cluster.persist(build, range(1), live=True)
    node_of(first := cluster.map_reduce(sum, operator.add, values)).kill()
    assert cluster.map_reduce(sum, operator.add, values) != first


def test_calls_take_turns_at_values_whose_builds_rewrite_files_but_a_repair_does_not(cluster, tmp_path):  # noqa: F811
    def build(item):
        (tmp_path / "table").write_text("whole")
        return [item]

    def first(value):
        mark(tmp_path / "begun")
        until((tmp_path / "may end").is_symlink)
        return "first"

    values = cluster.persist(build, range(1), live=True)
    jobs = [cluster.submit(first, operator.add, values), cluster.submit(sum, operator.add, values)]
    until((tmp_path / "begun").is_symlink)
    assert cluster._loop.call(lambda: jobs[1].id not in cluster._session.runs and not jobs[1].done())
    mark(tmp_path / "may end")
    assert [each.result() for each in jobs] == ["first", 0]
    sums = cluster.persist(lambda value: mark(tmp_path / "holder", os.getpid()) * 0 + sum(value), values)
    node_of(int(os.readlink(tmp_path / "holder"))).kill()
    assert cluster.map_reduce(lambda row: row[1], operator.add, values.zip(sums), timeout=100) == 0


def test_what_a_silent_node_has_read_of_such_a_file_does_not_count(cluster, tmp_path):  # noqa: F811
    def model(item):
        with open(tmp_path / "shot", "w") as shot:
            if not mark(tmp_path / "first", os.getpid()) and mark(tmp_path / "emptied", node_of(os.getpid()).pid):
                until((tmp_path / "may end").is_symlink)
            shot.write("whole")
        return tmp_path / "shot"

    def read(holder, path):
        if node_of(os.getpid()).pid != holder and not (tmp_path / "reader").is_symlink():
            return "moved"
        if mark(tmp_path / "reader", os.getpid()):
            node_of(os.getpid()).suspend()
            until((tmp_path / "emptied").is_symlink)
            text = path.read_text()
            node_of(os.getpid()).resume()
            return text
        until((tmp_path / "may read").is_symlink)
        return path.read_text()

    def is_back():
        return len([row for row in cluster.status() if row.get("jobs")]) == 2

    while not (tmp_path / "reader").is_symlink():  # A value that has moved is on both nodes, and needs no repair.
        (tmp_path / "first").unlink(missing_ok=True)
        paths = cluster.persist(model, range(1))
        holder = node_of(int(os.readlink(tmp_path / "first"))).pid
        job = cluster.submit(functools.partial(read, holder), operator.add, paths)
        until(lambda job=job: (tmp_path / "reader").is_symlink() or job.done())
    until((tmp_path / "emptied").is_symlink)
    emptied_at = time.monotonic()
    until(lambda: is_back() or time.monotonic() > emptied_at + 20)
    if psutil.Process(holder).status() == psutil.STATUS_STOPPED:
        reader = Path("/proc", os.readlink(tmp_path / "reader"), "status")
        state = reader.read_text() if reader.exists() else "gone"
        os.kill(holder, signal.SIGCONT)
        mark(tmp_path / "may end"), mark(tmp_path / "may read")
        pytest.xfail(f"a known issue: the reader did not resume its node, so the fault may not have struck\n{state}")
    until(is_back)
    mark(tmp_path / "may end")
    until(lambda: not cluster._session.custody.is_repairing)
    os.kill(int(os.readlink(tmp_path / "emptied")), signal.SIGKILL)  # The one that was silent has to finish the call.
    mark(tmp_path / "may read")
    assert job.result() == "whole"


def test_a_call_in_an_imaps_loop_takes_its_turn_once_that_has_mapped_ahead(tmp_path):
    def build(item):
        (tmp_path / "table").write_text("whole")
        return [item]

    def first(value):
        mark(tmp_path / "begun")
        until((tmp_path / "may end").is_symlink)
        return "first"

    with treefold.Cluster.local(1, 2) as local:
        values = local.persist(build, range(1), live=True)
        loop = local.imap(first, values)
        until((tmp_path / "begun").is_symlink)
        job = local.submit(sum, operator.add, values)
        assert local._loop.call(lambda: job.id not in local._session.runs and not job.done())
        mark(tmp_path / "may end")
        assert (job.result(), [*loop]) == (0, ["first"])


def test_a_rebuilds_own_copy_of_its_file_is_no_input(tmp_path):
    def build(item):
        (tmp_path / "table").write_text("whole")
        if mark(tmp_path / "first"):
            node_of(os.getpid()).kill()
            signal.pause()
        return [os.getpid()]

    with treefold.Cluster.local(2, 1) as local:
        values = local.persist(build, range(1), live=True, ignore_files=[tmp_path / "first"])
        os.kill(builder := local.map_reduce(sum, operator.add, values), signal.SIGKILL)
        assert local.map_reduce(sum, operator.add, values) != builder


def test_nor_what_it_has_read_of_a_file_that_a_rebuild_was_writing(cluster, tmp_path):  # noqa: F811
    def build(item):
        with open(tmp_path / "table", "w") as table:
            if not mark(tmp_path / "first") and mark(tmp_path / "emptied"):
                until((tmp_path / "may end").is_symlink)
            table.write("whole")
        return [str(tmp_path / "table")]

    def read(paths):
        if not mark(tmp_path / "reader", os.getpid()):
            return Path(paths[0]).read_text()
        node_of(os.getpid()).suspend()
        until((tmp_path / "emptied").is_symlink)
        return Path(paths[0]).read_text()

    marks = [tmp_path / each for each in ("first", "emptied", "may end", "reader")]
    job = cluster.submit(read, operator.add, cluster.persist(build, range(1), live=True, ignore_files=marks))
    until((tmp_path / "emptied").is_symlink)
    until(lambda: not word_of(reader := int(os.readlink(tmp_path / "reader")), TASK) and psutil.pid_exists(reader))
    (node := node_of(int(os.readlink(tmp_path / "reader")))).resume()
    until(lambda: all(each.answers for each in cluster._session.runs[job.id].coordinator.members.values()))
    mark(tmp_path / "may end")
    assert job.result() == "whole" and node.is_running()


def test_a_value_whose_file_a_lost_rebuild_has_left_short_is_built_again(tmp_path):
    def build(item):
        (tmp_path / "table").write_text("whole")
        return [str(tmp_path / "table")]

    with treefold.Cluster.local(1, 1) as local:
        values = local.persist(build, range(1), live=True)
        (tmp_path / "table").write_text("wh")
        assert local.map_reduce(lambda paths: Path(paths[0]).read_text(), operator.add, values) == "whole"
