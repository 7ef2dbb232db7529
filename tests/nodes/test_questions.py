"""What a call costs its caller in questions goes by the nodes and the distinct facts, and not by workers or tasks."""

import collections
import operator
import os
import pickle
import shutil
import subprocess
import threading
import time
from unittest import mock

import numpy as np
import pytest

import treefold
from tests.nodes.asking_jobs import CALLS, after, calling, meeting
from treefold._driver.run import Run
from treefold._engine.core.groups import Groups, Joins, Leaves
from treefold._engine.node.asking import Batches
from treefold._shipping.call import builds, live_answers
from treefold._shipping.pack import questions
from treefold._shipping.pack.recipe_questions import OpenedAtFirst

NODES = 2


@pytest.fixture(scope="module", params=[2, 8], ids="{} workers a node".format)
def cluster(request):
    with treefold.Cluster.local(nodes=NODES, workers=request.param) as cluster:
        yield cluster


@pytest.fixture
def opened():
    """How often first builds have told of each set of files."""
    return collections.Counter()


@pytest.fixture
def asked(monkeypatch, opened):
    """How often each kind of question has reached the caller."""
    counts, answer = collections.Counter(), Run._answer

    def counting(run, source, request):
        for question in map(pickle.loads, getattr(request, "questions", None) or [request.question]):
            inner = getattr(question, "question", question)
            counts[type(inner).__name__] += 1
            opened.update([inner.files] if isinstance(inner, OpenedAtFirst) else [])
        return answer(run, source, request)

    monkeypatch.setattr(Run, "_answer", counting)
    return counts


@pytest.mark.parametrize("kind", CALLS)
def test_a_node_asks_for_all_its_workers(cluster, asked, opened, kind, tmp_path):
    workers = sum(node["workers"] for node in cluster.status())
    assert CALLS[kind](cluster, items := range(8 * workers), tmp_path) == sum(items)
    # A worker's first cached call is a fact of its own if its arguments are. So is a live value that is built again.
    assert max(asked.pop(name, 0) for name in ("SetUpBegins", "SetUpEnds", "SetUpHasRivals")) <= workers
    del asked["FirstStates"], asked["OpenedAtFirst"]
    # Some builds also look at the file's folders. A node tells of a set for its first span, and once for all others.
    assert len(opened) <= 2 and max(opened.values(), default=0) <= 2 * NODES, opened
    assert max(asked.values(), default=0) <= 3 * NODES, asked


@pytest.mark.known_bug
@pytest.mark.xfail(reason="now and then a build is also said to have looked at its file's folders")
@pytest.mark.parametrize("kind", [kind for kind in CALLS if "live" in kind])
def test_like_builds_tell_of_one_set_of_files(cluster, asked, opened, kind, tmp_path):
    workers = sum(node["workers"] for node in cluster.status())
    assert CALLS[kind](cluster, items := range(8 * workers), tmp_path) == sum(items)
    assert len(opened) <= 1 and asked["OpenedAtFirst"] <= 3 * NODES, opened


def test_runs_of_a_set_up_that_begin_together_are_told_of_as_one(asked, tmp_path):
    with treefold.Cluster.local(nodes=1, workers=8) as cluster:
        fn, began = after(meeting(tmp_path, 8)), time.monotonic()
        assert cluster.map_reduce(fn, operator.add, range(64), ignore_files=[tmp_path]) == 2016
        assert asked["SetUpBegins"] <= 1 + time.monotonic() - began  # A group takes newcomers for a second.
        assert asked["SetUpEnds"] <= 2 * asked["SetUpBegins"]


def test_workers_that_miss_a_mapped_file_together_ask_for_it_as_one(asked, tmp_path):
    np.save(path := tmp_path / "survey.npy", np.ones(5_000_000, np.int32))
    survey, packed = np.load(path, mmap_mode="r"), Run.__init__

    def after_a_backup(*arguments, **options):
        os.link(path, tmp_path / "backup")  # It moves the ctime.
        packed(*arguments, **options)

    with treefold.Cluster.local(nodes=1, workers=8) as cluster, mock.patch.object(Run, "__init__", after_a_backup):
        fn, began = after(lambda item: survey[item]), time.monotonic()
        assert cluster.map_reduce(fn, operator.add, range(64)) == 2016
        assert 1 <= asked["MustSendMap"] <= 1 + time.monotonic() - began


def test_a_group_is_open_until_a_member_leaves_or_its_time_has_passed():
    groups = Groups()

    def join(name, now):
        return groups.question_for(name + b" begins", Joins(b"topic", name, 1.0), now)

    def leave(name, now):
        return groups.question_for(b"one ends", Leaves(name, b"all have ended"), now)

    assert [join(b"a", 0), join(b"b", 0.5), join(b"c", 1.5), join(b"d", 1.6)] == [b"a begins"] * 2 + [b"c begins"] * 2
    assert (leave(b"c", 1.7), join(b"e", 1.7)) == (b"one ends", b"e begins")
    assert [leave(b"a", 2), leave(b"c", 2), leave(b"a", 2)] == [b"one ends", b"all have ended", b"all have ended"]


def test_questions_that_come_during_a_request_share_the_next():
    batches, has_begun, may_end, threads = [], threading.Event(), threading.Event(), []

    def start(send_all):
        threads.append(threading.Thread(target=send_all))
        threads[-1].start()

    def ask(batch):
        batches.append(batch)
        has_begun.set()
        may_end.wait()

    sender = Batches(start, ask)
    sender.add(b"first")
    has_begun.wait()
    for number in range(100):
        sender.add(b"%d" % number)
    may_end.set()
    for thread in threads:
        thread.join()
    assert len(threads) <= 2 and len(batches) <= 3
    assert sorted(each for batch in batches for each in batch) == sorted([b"first", *(b"%d" % n for n in range(100))])


def test_the_caller_digests_its_library_once_for_all_nodes(cluster, tmp_path, monkeypatch):
    if not shutil.which("cc"):
        pytest.skip("needs a C compiler")
    (tmp_path / "solver.c").write_text("long same(long i) { return i; }")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", path := str(tmp_path / "libsolver.so"), tmp_path / "solver.c"])
    looks, users_libraries = [], builds.users_libraries
    monkeypatch.setattr(builds, "users_libraries", lambda wanted: looks.append(wanted(path)) or users_libraries(wanted))
    fn = after(calling(path))
    fn(0)
    monkeypatch.setattr(builds, "mapped_code", list)  # Other tests' threads may load libraries meanwhile.
    assert cluster.map_reduce(fn, operator.add, range(96)) == 4560
    assert sum(looks) == 1


def test_the_caller_digests_a_version_of_a_file_once(tmp_path, monkeypatch):
    (path := tmp_path / "model").write_bytes(b"1")
    reads, find = [], live_answers.find
    monkeypatch.setattr(live_answers, "find", lambda *arguments: reads.append(arguments) or find(*arguments))
    answers = live_answers.LiveAnswers(None, None, set(), [])

    def ask():
        question = questions.Find(str(path), "digest", find(str(path), "read").version)
        return question.read(memoryview(b"".join(answers.answer(question))))

    assert ask() == ask() == find(str(path), "digest") and len(reads) == 1
    path.write_bytes(b"22")
    assert ask() == find(str(path), "digest") and len(reads) == 2
