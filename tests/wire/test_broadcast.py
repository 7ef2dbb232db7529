"""Nodes' broadcasts in one process, joined by real connections to each other and to a driver that a test plays."""

import contextlib
import socket
import threading

import numpy as np
import pytest

from benchmarks.models import make_model
from tests.wire.test_set_aside import Disk
from treefold._driver.chunking import choose_chunk_bytes, samples_of, serve_chunks
from treefold._engine.core.blocks import TREES, UNIT_BYTES, block_sizes, chunk_size, chunks, digest, half, lane_count
from treefold._engine.core.messages import Admit, Peer, Traffic, TreeTraffic
from treefold._engine.node import relayed
from treefold._engine.node.block_store import BlockStore
from treefold._engine.node.broadcast import Broadcast
from treefold._engine.node.lacking import Lacking
from treefold._engine.node.set_aside import SetAside
from treefold._engine.node.shifted import RecentBuffers
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.chunks import frame_of, send_frame
from treefold._engine.wire.codec import Encoder
from treefold._engine.wire.frames import BadFrame, Cipher
from treefold._engine.wire.handshake import Connection
from treefold._engine.wire.pool import Pool, Scope, in_background
from treefold._engine.wire.protocol import Chunk, PullChunks
from treefold._engine.wire.streams import answer_requests
from treefold._engine.wire.window import RequestWindow, RoundTrips
from treefold._shipping.call.copies import cut_into_blocks
from treefold._system.threads import Threads

KIB, MIB = 1 << 10, 1 << 20
MODEL = make_model("smooth", 3 * MIB, 0).data.cast("B")[: 3 * MIB + 5]
BLOCKS = [MODEL[start : start + MIB] for start in range(0, len(MODEL), MIB)]
KEYS = [(digest(block), len(block)) for block in BLOCKS]


def serve_as_driver(channel, request):
    with Threads(3, "encode") as encoders:
        serve_chunks(channel, request, BLOCKS, Encoder(), lambda _: None, encoders)


class Site:
    def __init__(self, stack):
        self._stack, self._servers = stack, {}
        self._chores = Threads(2, "chores")

    def store(self):
        return BlockStore(1 << 30, self._chores)

    def job(self, source, store=None, chunk_bytes=64 * KIB):
        """Starts a job that pulls both trees from `source`, which answers requests."""
        store, scope, pool = store or self.store(), Scope(), Pool(lambda *_: self._connect(source))
        traffic, ready = Traffic(), threading.Event()
        admit = Admit("job", 1, [len(MODEL)], 0, 0, 0, b"", chunk_bytes=chunk_bytes)
        events = {"on_ready": ready.set, "on_disputed": lambda *_: None, "on_unreachable": lambda _: None}
        job = Broadcast(admit, store, pool, scope, traffic, start=in_background, **events)
        job.traffic, job.ready = traffic, ready
        for undo in (pool.close, job.close, scope.cancel):
            self._stack.callback(undo)
        job.add(store.get(KEYS))
        job.pull_from((Peer("source"), Peer("source")))
        return job

    def _connect(self, source):
        with socket.create_server(("127.0.0.1", 0)) as server:
            ends = socket.create_connection(server.getsockname()), server.accept()[0]
        near, far = (Channel(Connection(end, Cipher(bytes(32)), Cipher(bytes(32)))) for end in ends)
        in_background(answer_requests, far, source)
        return near


@pytest.fixture(params=["on the lanes", "on spare cores"])
def site(request, monkeypatch):
    if request.param == "on spare cores":
        monkeypatch.setattr("os.sched_getaffinity", lambda _: range(8))
        for module in ("_engine.wire.chunks", "_engine.node.spare_cores"):
            monkeypatch.setattr(f"treefold.{module}.HAND_OVER_BYTES", 0)
    with contextlib.ExitStack() as stack:
        yield Site(stack)


def finish(*jobs):
    """The bytes that they received together: decoded, and on the wire."""
    for job in jobs:
        assert job.ready.wait(60)
        assert b"".join(block.segment.view for block in job.blocks) == MODEL
    trees = [tree for job in jobs for tree in job.traffic.trees]
    return sum(tree.received for tree in trees), sum(tree.on_wire for tree in trees)


@pytest.mark.parametrize("chunk_bytes", [64 * KIB, MIB, 8 * MIB])
@pytest.mark.parametrize("kept_bytes", [0, relayed.MOST_BYTES])
def test_children_get_encoded_chunks_whether_or_not_the_relay_has_kept_them(site, monkeypatch, kept_bytes, chunk_bytes):
    monkeypatch.setattr(relayed, "MOST_BYTES", kept_bytes)
    monkeypatch.setattr(relayed, "ROOM_FRAMES", 0)
    relay = site.job(serve_as_driver, None, chunk_bytes)
    for job in (relay, *(site.job(relay.serve, None, chunk_bytes) for _ in range(3))):
        decoded, on_wire = finish(job)
        assert decoded == len(MODEL) and on_wire < 0.45 * len(MODEL)


def test_jobs_with_chunks_of_different_sizes_fetch_each_byte_once(site):
    store, gate = site.store(), threading.Event()

    def held_back(channel, request):
        gate.wait()
        serve_as_driver(channel, request)

    jobs = [site.job(held_back, store, chunk_bytes) for chunk_bytes in (32 * KIB, MIB, 256 * KIB)]
    gate.set()
    assert finish(*jobs)[0] == len(MODEL)


@pytest.mark.parametrize("fate", ["unwritten", "written", "damaged"])
def test_blocks_that_were_set_aside_are_fetched_only_if_they_are_damaged(site, fate, monkeypatch):
    monkeypatch.setattr("treefold._engine.node.set_aside.is_in_memory", lambda _: False)
    store = site.store()
    store.set_aside = SetAside(1 << 30, disk := Disk())
    finish(site.job(serve_as_driver, store))
    store.set_aside.job_ended("ana", KEYS)
    store.evict(KEYS, busy=())
    if fate != "unwritten":
        store.trim(len(MODEL), 0)
        disk.catch_up()
    if fate == "damaged":
        store.set_aside._last["ana"].file.truncate(MIB + 1)
    fetched = len(MODEL) - (1 if fate == "damaged" else 3) * MIB
    assert finish(site.job(serve_as_driver, store))[0] == fetched


def test_a_job_whose_source_has_nothing_leaves_the_chunks_to_another(site):
    store, never = site.store(), threading.Event()
    starved = site.job(site.job(lambda *_: never.wait()).serve, store)
    assert finish(starved, site.job(serve_as_driver, store))[0] == len(MODEL)
    never.set()


@pytest.mark.parametrize("damage", [lambda data: data[:-1], lambda data: bytes(len(data)), lambda data: b"\x04"])
def test_a_malformed_chunk_is_refused_and_asked_for_again(site, damage):
    left = [3]

    def source(channel, request):
        for number, start, stop in request.chunks:
            encoded = Encoder().encode(plain := BLOCKS[number][start:stop])
            if encoded and left[0] > 0:
                encoded, left[0] = memoryview(damage(encoded)), left[0] - 1
            send_frame(channel, frame_of([encoded or plain]))

    assert finish(site.job(source))[0] == len(MODEL)
    assert left[0] <= 0


def test_short_chunks_share_a_frame(site, monkeypatch):
    frames = []
    monkeypatch.setattr("treefold._driver.chunking.send_frame", lambda *to: (frames.append(to[1]), send_frame(*to)))
    finish(site.job(serve_as_driver, None, 8 * MIB))
    assert sorted(len(frame.sizes) for frame in frames) == [3, 4]


@pytest.mark.parametrize("sizes", [[], [7], [0, 8], [-1, 9], [1] * 8, [4, 4]])
def test_a_frame_with_wrong_sizes_is_refused_and_asked_for_again(site, sizes):
    left = [2]

    def source(channel, request):
        left[0] -= 1
        if left[0] < 0:
            return serve_as_driver(channel, request)
        return channel.send(Chunk(sizes=sizes), memoryview(bytes(8)))

    assert finish(site.job(source, None, MIB))[0] == len(MODEL)


@pytest.mark.parametrize("place", [(-1, 0, 1), (len(BLOCKS), 0, 1), (0, 5, 5), (0, -8, 8), (0, 0, 1 << 60)])
def test_a_request_for_no_chunk_of_the_job_is_refused(site, place):
    with pytest.raises(BadFrame):
        site.job(serve_as_driver).serve(None, PullChunks("job", [place]))


def test_what_a_child_asks_for_goes_first_and_what_is_released_comes_back(site):
    traffic, blocks = TreeTraffic(), site.store().get(KEYS)
    lacking = Lacking(blocks, traffic)
    for place in (places := [place for number in range(3) for place in chunks(number, MIB, 0, 256 * KIB)]):
        lacking.add(place)
    lacking.hurry(places[4])
    assert lacking.claim(512 * KIB, 9) == [places[4], places[0]]
    lacking.release(places[0])
    assert lacking.claim(2 * MIB, 4) == places[:4]
    assert lacking.claim(2 * MIB, 9) == [places[5]]
    assert (lacking.claim(MIB, 9), traffic.borrowed) == ([], 0)


@pytest.mark.parametrize("nbytes", [1, UNIT_BYTES, UNIT_BYTES + 1, 777_777, 40 * MIB + 3, 20 << 30])
@pytest.mark.parametrize(("nodes", "link_rate"), [(1, 1e6), (300, 62e6), (3, 1e10)])
def test_chunks_tile_a_block(nbytes, nodes, link_rate):
    for size in set(block_sizes(nbytes)):
        places = [place for tree in TREES for place in chunks(0, size, tree, chunk_size(nbytes, nodes, link_rate))]
        assert [0, *(stop for _, _, stop in places)] == [*(start for _, start, _ in places), size]
        assert all(start % UNIT_BYTES == 0 and 0 < stop - start <= 8 * MIB for _, start, stop in places)


@pytest.mark.parametrize("nbytes", [300_000, 3 * MIB - 20, 3 * MIB + 100])
def test_only_a_buffer_with_like_samples_is_tried_as_a_shifted_one(nbytes):
    def samples(data, shift):
        return samples_of(cut_into_blocks([memoryview(bytes(shift) + data)]), [shift + nbytes])[0]

    data, other = (make_model("noise", 4 * MIB, seed).tobytes()[:nbytes] for seed in (0, 1))
    (recent := RecentBuffers()).note(0, keys := [(b"", nbytes + 16)], samples(data, 16))
    assert samples(data, 48) == samples(data, 16)
    assert recent.sources_for(0, nbytes + 48, samples(data[:-9] + other[-9:], 48)) == [(keys, 32)]
    assert recent.sources_for(0, nbytes + 48, samples(other, 48)) == []


def test_a_model_that_shrinks_gets_larger_chunks():
    noise = make_model("noise", MIB, 0).data.cast("B")[: 512 * KIB]
    assert [choose_chunk_bytes([block] * 200, 300, 62e6) for block in (noise, MODEL[: len(noise)])] == [
        64 * KIB,
        256 * KIB,
    ]


@pytest.mark.parametrize(("nodes", "sizes"), [(4, [4 * MIB, 8 * MIB]), (16, [2 * MIB, 2 * MIB])])
def test_a_large_model_that_shrinks_has_the_largest_chunks_from_the_first_call(nodes, sizes):
    noise = make_model("noise", MIB, 0).data.cast("B")[:MIB]
    assert [choose_chunk_bytes([block] * 2000, nodes, 62e6) for block in (noise, MODEL[:MIB])] == sizes


@pytest.mark.parametrize(("rate", "round_trip_s"), [(1e6, 1e-4), (1e9, 1e-4), (1e7, 0.04), (1e9, 0.04)])
def test_the_window_covers_a_round_trip_and_little_more(rate, round_trip_s):
    window = RequestWindow(192 * KIB, RoundTrips(round_trip_s, round_trip_s))
    for now in np.arange(0, 0.5, 32 * KIB / rate):
        window.arrived(32 * KIB, 32 * KIB, now)
    assert rate * round_trip_s <= window.nbytes <= 256 * KIB + max(rate, 63e6) * 2 * round_trip_s + rate * 0.01


@pytest.mark.parametrize(
    ("change", "count"),
    [
        ({}, 2),
        ({"link_rate": 1.2e9}, 1),
        ({"cores": 4}, 1),
        ({"chunk_bytes": 2 * MIB}, 1),
        ({"received": 88 * MIB}, 1),
        ({"received": 7 * MIB, "on_wire": 3 * MIB}, 1),
    ],
)
def test_only_large_plain_chunks_on_a_fast_link_get_two_lanes(change, count):
    usual = {"chunk_bytes": 8 * MIB, "received": 81 * MIB, "on_wire": 80 * MIB, "link_rate": 3e9, "cores": 8}
    assert lane_count(**usual | change) == count


@pytest.mark.parametrize("then", ["goes on", "breaks", "retires"])
def test_a_second_lane_joins_in_and_leaves_no_chunk_behind(site, monkeypatch, then):
    count, lock, channels = [2], threading.Lock(), ([], [])
    joined = threading.Event(), threading.Event()
    monkeypatch.setattr("treefold._engine.node.broadcast.lane_count", lambda *_: count[0])
    monkeypatch.setattr(RequestWindow, "nbytes", 64 * KIB)

    def source(channel, request):
        number, start, _ = request.chunks[0]
        with lock:
            its = channels[tree := int(start in half(len(BLOCKS[number]), 1))]
            its.append(channel)
            is_first, is_the_second_lane = len(its) == 1, len(set(its)) == 2 and its.count(channel) == 1
        if is_the_second_lane:
            joined[tree].set()
        if not is_first:
            for each in joined:
                each.wait()
            count[0] = 1 if then == "retires" else 2
        if is_the_second_lane and then == "breaks":
            raise ConnectionResetError
        serve_as_driver(channel, request)

    assert finish(site.job(source))[0] == len(MODEL)
    assert all(each.is_set() for each in joined)
