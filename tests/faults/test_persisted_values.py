"""Persisted values outlast their nodes. Each fault strikes between calls, or while every worker waits at a gate."""

import contextlib
import functools
import importlib
import operator
import os
import signal
import subprocess
import sys
import uuid
import warnings
from pathlib import Path

import numpy as np
import psutil
import pytest

import treefold
from tests.answers.test_imap import wait_until
from tests.answers.test_persist import held, record
from tests.launch.users import is_running
from tests.usercode.test_kinds_of_nodes import DISPATCHED, OLDER
from treefold._driver import custody, persist, persisted
from treefold._launch.group import NodeGroup
from treefold._launch.launch import Launch
from treefold._launch.local import LocalNodes, local_launches
from treefold._report.status import format_status

KEY, SHOTS = "k" * 64, 12


@pytest.fixture
def nodes():
    with contextlib.closing(LocalNodes(3, 1, "2GB", KEY)) as started:
        yield started


@pytest.fixture
def cluster(nodes):
    with treefold.Cluster(nodes.address, min_nodes=3, key=KEY) as cluster:
        yield cluster


def running_nodes():
    """By their ports. None is paused."""
    ports = {}
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.Error):  # It has been killed.
            if child.status() != psutil.STATUS_STOPPED:
                ports |= {it.laddr.port: child for it in child.net_connections() if it.status == psutil.CONN_LISTEN}
    return ports


def holders(cluster):
    """The processes of the nodes that have values, those with the most first. A status leaves out a late node's."""
    while True:
        rows = {int(row["address"].rpartition(":")[2]): row for row in cluster.status()}
        nodes = running_nodes()
        if all(("error" in row) != (port in nodes) for port, row in rows.items()):
            values = {port: row["persisted"][0]["values"] for port, row in rows.items() if row.get("persisted")}
            return [nodes[port] for port in sorted(values, key=values.get, reverse=True)]


def has_ended(process):
    return not is_running(process.pid)


def total(cluster, items):
    return cluster.map_reduce(lambda it: it, operator.add, items).tobytes()


def serial_total(values):
    return treefold.serial_map_reduce(lambda it: it, operator.add, values).tobytes()


def test_one_survivor_finishes_a_chain_from_the_inputs_as_they_were(cluster):
    model, weights = record(99), [*map(record, range(SHOTS))]
    values, expected = cluster.persist(record, range(SHOTS)), [*map(record, range(SHOTS))]
    for step in range(12):
        with values as earlier:
            values = cluster.persist(lambda row: row[0] * model + row[1], earlier.zip(weights))  # noqa: B023
        expected = [value * model + weight for value, weight in zip(expected, weights, strict=True)]
        model *= 1.1
        weights[step] += 1
        if step in (1, 9):
            holders(cluster)[0].kill()
    assert total(cluster, values) == serial_total(expected)
    assert len(holders(cluster)) == 1


def test_a_repair_has_the_globals_and_modules_that_workers_had_asked_for(cluster, tmp_path, monkeypatch):
    (tmp_path / "late_gain.py").write_text("GAIN = 2")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setitem(globals(), "late_model", model := np.ones(300))
    names = "late_model", "late_gain"
    values = cluster.persist(lambda it: it * globals()[names[0]] * importlib.import_module(names[1]).GAIN, [3])
    model += 1
    (tmp_path / "late_gain.py").write_text("GAIN = 10")
    for node in holders(cluster):
        node.kill()
    assert (values[0] == 6).all()


def test_a_kill_while_a_call_reads_them(cluster, tmp_path):
    records, gate = cluster.persist(record, range(SHOTS)), tmp_path / "gate"

    def wait(it):
        (tmp_path / "begun").touch()
        wait_until(gate.exists)
        return it

    job = cluster.submit(wait, operator.add, records)
    wait_until((tmp_path / "begun").exists)
    holders(cluster)[0].kill()
    records.release()
    gate.touch()
    assert job.result().tobytes() == serial_total(map(record, range(SHOTS)))


def test_a_paused_node_holds_up_neither_a_call_nor_a_loop(cluster):
    first, second = (cluster.persist(record, range(SHOTS)) for _ in range(2))
    (paused := holders(cluster)[0]).suspend()
    try:
        assert np.array_equal([*first], [*map(record, range(SHOTS))])
        assert total(cluster, second) == serial_total(map(record, range(SHOTS)))
    finally:
        paused.resume()
    assert total(cluster, first) == serial_total(map(record, range(SHOTS)))


def test_a_value_that_comes_out_otherwise_fails_the_call_by_name(cluster, tmp_path):
    (path := tmp_path / "gain").write_text("2")
    with cluster.persist(lambda shot: shot + int(path.read_text()), [5], name="gains") as gains:
        doubled = cluster.persist(lambda gain: 2 * gain, gains, name="doubled")
    path.write_text("3")
    for node in holders(cluster):
        node.kill()
    for use in (sum, lambda items: cluster.map_reduce(abs, operator.add, items)):
        with pytest.raises(treefold.InputChanged, match=r"persist\(doubled\) were lost.*persist\(gains\) now gives"):
            use(doubled)
    path.write_text("2")
    assert [*doubled] == [14]
    wait_until(lambda: "repair of gains" in format_status(cluster.status()))


def test_a_leaving_node_hands_them_over(cluster, tmp_path):
    (path := tmp_path / "only at first").touch()
    records = cluster.persist(lambda shot: record(shot + path.stat().st_size), range(SHOTS))
    path.unlink()
    for _ in range(2):
        (leaving := holders(cluster)[0]).send_signal(signal.SIGTERM)
        wait_until(lambda: has_ended(leaving))
    assert total(cluster, records) == serial_total(map(record, range(SHOTS)))


def test_the_callers_death_frees_them(nodes, cluster):
    script = (
        "import os, sys, treefold\n"
        f"values = treefold.persist(str, range(10), cluster=treefold.Cluster({nodes.address!r}, key={KEY!r}))\n"
        "print(flush=True)\n"
        "sys.stdin.read()"
    )
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller:
        caller.stdout.readline()
        wait_until(lambda: held(cluster) >= 10)
        os.kill(caller.pid, signal.SIGKILL)
    wait_until(lambda: not held(cluster))


def kill(node):
    node.kill()
    wait_until(lambda: has_ended(node))


def tagged(shot):
    """As a library's object may, it has a random name."""
    return shot, uuid.uuid4()


def test_a_librarys_objects_and_their_children_have_two_copies_at_once_and_again_after_a_loss(cluster):
    values = cluster.persist(tagged, range(SHOTS))
    expected = [*values]
    with cluster.persist(tagged, range(SHOTS)) as parent:
        children = cluster.persist(operator.itemgetter(0), parent)
    kill(holders(cluster)[0])
    assert [*values] == expected and [*children] == [*range(SHOTS)]
    wait_until(lambda: held(cluster) == 4 * SHOTS)
    kill(holders(cluster)[0])
    assert [*values] == expected and [*children] == [*range(SHOTS)]


@contextlib.contextmanager
def paused(nodes):
    with contextlib.ExitStack() as stack:
        for node in nodes:
            node.suspend()
            stack.callback(node.resume)
        yield


def test_they_get_a_new_copy_if_a_holder_goes_silent_between_calls(cluster):
    expected = [*(values := cluster.persist(tagged, range(SHOTS)))]
    first, second, *_ = holders(cluster)
    with paused([first]):
        wait_until(lambda: held(cluster) == 2 * SHOTS)
        kill(second)
        assert [*values] == expected


def test_a_call_waits_for_silent_holders_of_what_no_repair_brings_back(cluster, caplog):
    expected = [*(values := cluster.persist(tagged, [0]))]
    with paused(holders(cluster)):
        job = cluster.submit(lambda it: [it], operator.add, values)
        wait_until(lambda: job.done() or "only on nodes that are silent" in caplog.text)
    assert job.result() == expected


@pytest.mark.parametrize("is_silent", [False, True], ids=["a short one", "a long one, with a silent holder"])
def test_a_repair_that_begins_in_an_outage_is_tried_again(cluster, tmp_path, caplog, monkeypatch, is_silent):
    (gain := tmp_path / "gain").write_text("2")
    values = cluster.persist(lambda shot: shot * int(gain.read_text()), [3])
    away = gain.rename(tmp_path / "away")
    with contextlib.ExitStack() as stack:
        if is_silent:
            monkeypatch.setattr(custody, "OUTAGE_S", 0.0)
            stack.enter_context(paused(holders(cluster)))
        else:
            kill(*holders(cluster))
        job = cluster.submit(abs, operator.add, values)
        wait_until(lambda: job.done() or "again failed" in caplog.text)
        away.rename(gain)
        assert job.result() == 6


def test_a_repair_that_fails_for_longer_than_an_outage_fails_the_call(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(custody, "OUTAGE_S", 0.5)
    (gain := tmp_path / "gain").write_text("2")
    values = cluster.persist(lambda shot: shot * int(gain.read_text()), [3])
    away = gain.rename(tmp_path / "away")
    kill(*holders(cluster))
    with pytest.raises(treefold.JobError, match="again failed: FileNotFoundError"):
        values[0]
    away.rename(gain)
    assert values[0] == 6


def test_an_item_that_crashes_in_a_repair_is_named(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(custody, "OUTAGE_S", 0)
    broken = tmp_path / "broken"
    values = cluster.persist(lambda shot: os._exit(1) if shot and broken.exists() else shot, range(2), retries=0)
    broken.touch()
    for holder in holders(cluster):
        kill(holder)
    with pytest.raises(treefold.JobError, match=r"again failed: .*item 1 killed its worker"):
        values[1]


@pytest.mark.parametrize("fault", [kill, psutil.Process.suspend])
def test_those_that_are_lost_before_their_copy_are_made_anew(cluster, monkeypatch, fault):
    finish, struck = persist.Persisting.finish, []

    def after_a_loss(*arguments):
        struck.append(holders(cluster)[0])
        fault(struck[0])
        return finish(*arguments)

    monkeypatch.setattr(persist.Persisting, "finish", after_a_loss)
    try:
        expected = [*(values := cluster.persist(tagged, range(SHOTS)))]
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            struck[0].resume()
    assert [shot for shot, _ in expected] == [*range(SHOTS)]
    assert cluster.map_reduce(lambda it: [it], operator.add, values) == expected


@pytest.mark.parametrize("error", [FileNotFoundError, ValueError])
def test_stand_ins_are_repaired_with_the_first_errors(cluster, tmp_path, error):
    def load(shot):
        if shot >= 2 and not (tmp_path / "mended").exists():
            raise error(shot)
        return shot

    with pytest.warns(match="on_error"):
        values = cluster.persist(load, range(6), on_error=lambda shot, error: error, rebalance=False)
    expected = repr([(it, getattr(it, "__notes__", None)) for it in values])
    if error is FileNotFoundError:
        (tmp_path / "mended").touch()
    holdings, series = cluster._session.custody.holdings, values._series

    def lose_the_stand_ins():
        for parcel in [*series.touching((2, 6))]:
            holdings._drop(series, parcel, series.holders[parcel])

    cluster._loop.call(lose_the_stand_ins)
    assert repr([(it, getattr(it, "__notes__", None)) for it in values]) == expected


@pytest.mark.parametrize("name", ["model.npy", "model.npz"])
def test_a_repair_takes_a_file_by_its_content(cluster, tmp_path, name):
    def save(array):
        (np.save if name == "model.npy" else np.savez)(new := tmp_path / f"new {name}", array)
        new.replace(tmp_path / name)

    save(np.arange(4e6))
    model = np.load(tmp_path / name, mmap_mode="r")
    values = cluster.persist(lambda at: (model if name == "model.npy" else model["arr_0"])[at], [7])
    for node in holders(cluster):
        kill(node)
    save(np.zeros(4_000_000))
    with pytest.raises(treefold.InputChanged):
        values[0]
    save(np.arange(4e6))
    assert values[0] == 7


@pytest.mark.skipif(not DISPATCHED, reason="numpy has no optional instructions here")
def test_a_repair_runs_on_the_first_runs_kind_of_processor():
    def start(count, prefix):
        launches = [Launch(each.name, [*prefix, *each.command]) for each in local_launches(count, 1, "2GB")]
        return contextlib.closing(NodeGroup(launches, KEY))

    def features(_):
        return [*filter((known := np._core._multiarray_umath.__cpu_features__).get, known)]

    with start(2, OLDER) as older, start(1, []) as newer:
        port = int(newer.address.rpartition(":")[2])
        children = (it for it in psutil.Process().children() if not has_ended(it))
        late = next(it for it in children if any(each.laddr.port == port for each in it.net_connections()))
        with treefold.Cluster(f"{older.address},{newer.address}", min_nodes=3, key=KEY) as cluster:
            late.suspend()
            try:
                with warnings.catch_warnings(action="ignore"):
                    expected = [*(values := cluster.persist(features, [0]))]
            finally:
                late.resume()
            assert expected != [features(0)]
            for node in holders(cluster):
                kill(node)
            assert [*values] == expected


def test_values_that_a_disk_does_not_give_back_are_made_again(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with treefold.Cluster.local(workers=1, memory="400MB") as small:
        values = small.persist(lambda shot: np.full(2_000_000, shot), range(24))
        (node,) = holders(small)
        files = [
            it for it in Path(f"/proc/{node.pid}/fd").iterdir() if it.is_file() and tmp_path in it.readlink().parents
        ]
        with max(files, key=lambda it: it.stat().st_blocks).open("r+b") as spill:
            spill.seek(os.lseek(spill.fileno(), 0, os.SEEK_DATA) + 4096)
            spill.write(b"rot")
        assert small.map_reduce(np.sum, operator.add, values) == 2_000_000 * sum(range(24))
        wait_until(lambda: "repair of" in format_status(small.status()))


def test_a_fetch_that_never_gets_through_ends_in_an_error(cluster, monkeypatch):
    values, pulls = cluster.persist(abs, [-3]), iter(range(100))

    def time_out(*_):
        assert next(pulls, None) is not None
        raise TimeoutError

    with monkeypatch.context() as patch, pytest.raises(treefold.NoProgress, match=r"persist\(abs"):
        patch.setattr(persisted, "pull_value", time_out)
        patch.setattr(persisted, "NO_PROGRESS_S", 0, raising=False)
        values[0]
    assert values[0] == 3


def repairs_of(cluster, monkeypatch):
    """The number of links in each from now on."""
    custody_, lengths = cluster._session.custody, []
    start = custody_.start_repair
    monkeypatch.setattr(custody_, "start_repair", lambda it, *rest: (lengths.append(len(it.links)), start(it, *rest)))
    return lengths


def links_that_wrote(series):
    return [bool(series.written), *(wrote for parent in series.parents for wrote in links_that_wrote(parent))]


@pytest.mark.known_bug
@pytest.mark.xfail(reason="now and then a pure task is taken for one that writes")
def test_no_pure_link_is_taken_for_one_that_writes(cluster):
    values = cluster.persist(float, range(3000))
    for _ in range(20):
        values = cluster.persist(np.cos, values)
    assert not any(links_that_wrote(values._series))


def lose_all_values(cluster, *, writes=False):
    """A task may be taken for one that writes, which would only cost time. No copy may come after the loss."""
    holdings = cluster._session.custody.holdings

    def lose():
        if holdings.copiers:
            return False
        for series in (pending := [*holdings.kept.values()]):
            pending += series.parents
            series.written *= writes
            for parcel in [*series.holders]:
                holdings._drop(series, parcel, series.holders[parcel])
        return True

    wait_until(lambda: cluster._loop.call(lose))


@pytest.mark.parametrize("way", ["plain", "many", "large", "zipped", "writes", "live", "forked"])
def test_one_job_takes_lost_items_through_their_whole_chain(cluster, monkeypatch, tmp_path, way):
    count, size = 3000 if way == "many" else SHOTS, 200_000 if way == "large" else 3
    values = cluster.persist(lambda shot: np.full(size, shot + 0.5), range(count))
    expected = [np.full(size, shot + 0.5) for shot in range(count)]
    shots = cluster.persist(int, range(count), live=True) if way == "live" else [*range(count)]

    def step(gain, row):
        value, shot = row if way in ("zipped", "writes", "live") else (row, 0)
        if way == "writes":
            (tmp_path / str(shot)).write_text(str(gain))
        return (value[0] * value[1] if way == "forked" else value) * gain + shot

    for gain in (1.1, 0.7, 1.3, 0.9):
        with contextlib.ExitStack() as stack:
            items, rows = stack.enter_context(values), expected
            if way == "forked":
                items = items.zip(stack.enter_context(cluster.persist(np.cos, items)))
                rows = zip(rows, map(np.cos, rows), strict=True)
            elif way in ("zipped", "writes", "live"):
                items, rows = items.zip(shots), zip(rows, range(count), strict=True)
            values = cluster.persist(functools.partial(step, gain), items)
        expected = [step(gain, row) for row in rows]
    lengths = repairs_of(cluster, monkeypatch)
    for path in tmp_path.iterdir():
        path.unlink()
    assert way == "writes" or not all(links_that_wrote(values._series))
    lose_all_values(cluster, writes=way == "writes")
    assert total(cluster, values) == serial_total(expected)
    assert lengths == {"forked": [9], "writes": [1] * 5}.get(way, [5])  # No digest vouches for a file.
    assert [path.read_text() for path in tmp_path.iterdir()] == ["0.9"] * count * (way == "writes")


def test_the_link_that_gives_another_value_is_named(cluster, tmp_path):
    (gain := tmp_path / "gain").write_text("2")
    with (
        cluster.persist(abs, range(6)) as first,
        cluster.persist(lambda it: it * int(gain.read_text()), first, name="scale") as second,
    ):
        values = cluster.persist(abs, second)
    gain.write_text("3")
    lose_all_values(cluster)
    with pytest.raises(treefold.InputChanged, match=r"its ancestor .*scale.* now gives another value"):
        cluster.map_reduce(abs, operator.add, values)


def test_a_repair_does_not_wait_for_an_unrelated_one(cluster, tmp_path):
    def held_up(shot):
        if shot == 0 and (tmp_path / "again").exists():
            (tmp_path / "begun").touch()
            wait_until((tmp_path / "gate").exists)
        return shot

    slow, quick = cluster.persist(held_up, [0]), cluster.persist(abs, range(8))
    (tmp_path / "again").touch()
    lose_all_values(cluster)
    job = cluster.submit(abs, operator.add, slow)
    wait_until((tmp_path / "begun").exists)
    assert cluster.map_reduce(abs, operator.add, quick) == 28
    assert not job.done()
    (tmp_path / "gate").touch()
    assert job.result() == 0


def test_repairs_that_write_take_turns_in_the_order_of_their_calls(cluster, tmp_path, monkeypatch):
    def solve(velocity, shot):
        (tmp_path / f"deck{shot}").write_text(str(velocity))
        return int((tmp_path / f"deck{shot}").read_text()) + shot

    slow, fast = (cluster.persist(functools.partial(solve, velocity), range(4)) for velocity in (1000, 2000))
    keeper, begun = cluster._session.custody, []
    start = keeper.start_repair
    monkeypatch.setattr(keeper, "start_repair", lambda *it: (begun.append([*keeper.holdings.repairs]), start(*it)))
    lose_all_values(cluster, writes=True)
    pairs = cluster.map_reduce(lambda pair: [pair], operator.add, fast.zip(slow))
    assert pairs == [(2000 + shot, 1000 + shot) for shot in range(4)]
    assert begun == [[slow._series.id], [fast._series.id]]
