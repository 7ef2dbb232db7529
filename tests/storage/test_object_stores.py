"""Zarr arrays on S3, which has no locks: a caller that wakes must not overwrite its successor's result."""

import concurrent.futures
import contextlib
import threading

import numpy as np
import pytest
from bucket import Bucket
from test_every_target import CHUNKS, ones, store
from test_failed_calls import MARK

import treefold
from treefold._stores.out import out, takeover, target


@pytest.fixture
def bucket(monkeypatch):
    monkeypatch.setattr(target, "PAUSES_S", (0, 0))
    with Bucket() as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(params=["obstore", "s3fs"])
def s3(request, zarr, bucket, monkeypatch):
    """A store whose client repeats no request by itself."""

    def with_obstore():
        options = {"client_options": {"allow_http": True}, "retry_config": {"max_retries": 0}, "region": "here"}
        client = library.store.S3Store(
            "bucket", endpoint=bucket.url, access_key_id="a", secret_access_key="b", **options
        )
        return zarr.storage.ObjectStore(client)

    def with_s3fs():
        options = {"retries": {"total_max_attempts": 1}, "region_name": "here"}
        client = library.S3FileSystem(
            key="a",
            secret="b",
            endpoint_url=bucket.url,
            config_kwargs=options,
            asynchronous=True,
            skip_instance_cache=True,
        )
        client.retries = 1
        stack.callback(zarr.core.sync.sync, zarr.core.sync.sync(client.set_session()).close())
        return zarr.storage.FsspecStore(client, path="bucket")

    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    library = pytest.importorskip(request.param)
    with contextlib.ExitStack() as stack:
        yield with_obstore() if request.param == "obstore" else with_s3fs()


@pytest.fixture
def image(zarr, s3):
    """Opens it anew, as another process would. It holds sevens."""
    zarr.create_group(s3).create_array("image", data=7 * ones(0), chunks=CHUNKS)
    return lambda: zarr.open_array(s3, path="image", mode="r+", zarr_format=3)


@contextlib.contextmanager
def paused_call(bucket, array, *, is_held):
    """It stores ones. Its first write that `is_held` has been sent, and lands when the block ends."""
    arrived, may_land = threading.Event(), threading.Event()

    def hold(method, key):
        if method == "PUT" and is_held(key) and not arrived.is_set():
            arrived.set()
            may_land.wait()

    bucket.before = hold
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        (call := thread.submit(store, ones(0), array)).add_done_callback(lambda _: arrived.set())
        try:
            arrived.wait()
            out._open.clear()  # as in another process
            yield call
        finally:
            may_land.set()


@pytest.mark.parametrize("is_new", [False, True])
def test_a_caller_that_wakes_leaves_its_successors_result(bucket, image, is_new):
    if is_new:
        del bucket.objects["image/c/1/0"]
    with paused_call(bucket, image(), is_held=lambda key: key == "image/c/1/0") as first:
        store(2 * ones(0), image())
        assert MARK not in image().attrs
    assert isinstance(first.exception(), treefold.JobError) and (image()[...] == 2).all()


def test_one_that_would_leave_a_chunk_as_it_was_is_refused_since_that_write_would_land(bucket, image):
    with paused_call(bucket, image(), is_held=lambda key: key == "image/c/1/0"):
        for _ in range(2):
            with pytest.raises(ValueError, match="leaves a chunk as it was"):
                store(7 * ones(0), image())
    del (array := image()).attrs[MARK]
    store(7 * ones(0), array)
    assert (image()[...] == 7).all() and MARK not in image().attrs


def test_but_not_one_that_stores_the_same_result(bucket, image):
    store(ones(0), image())
    with paused_call(bucket, image(), is_held=lambda key: key == "image/c/1/0"):
        store(ones(0), image())
        assert MARK not in image().attrs
    assert (image()[...] == 1).all()


def test_a_predecessors_write_that_lands_in_between_is_replaced(bucket, image):
    def interfere(method, key):
        if (method, key) == ("PUT", "image/c/1/0"):
            bucket.objects[key], bucket.before = b"late", lambda *_: None

    bucket.before = interfere
    store(ones(0), image())
    assert (image()[...] == 1).all() and MARK not in image().attrs


def test_a_caller_that_wakes_leaves_its_successors_mark(bucket, image):
    def take_over(method, key):
        if (method, key) == ("PUT", "image/zarr.json") and MARK.encode() in (document := bucket.objects[key]):
            bucket.objects[key] = document.replace(b'unfinished": "', b'unfinished": "later ')

    bucket.before = take_over
    store(ones(0), image())
    assert image().attrs[MARK].startswith("later")


@pytest.mark.parametrize("conditions", ["ignored", "refused"])
def test_with_no_conditional_writes_nobody_takes_over_from_a_paused_caller(bucket, image, conditions):
    bucket.conditions = conditions
    with (
        paused_call(bucket, image(), is_held=lambda key: key == "image/c/1/0") as first,
        pytest.raises(ValueError, match="neither locks nor conditional writes"),
    ):
        store(2 * ones(0), image())
    assert first.exception() is None and (image()[...] == 1).all() and MARK not in image().attrs


@pytest.mark.parametrize("s3", ["obstore"], indirect=True)
def test_one_failed_write_is_no_sign_that_the_store_lacks_conditions(bucket, image):
    array, faults, marks = image(), [503], set()

    def before(method, key):
        if method == "PUT" and "/c/" in key:
            marks.add(takeover.UNFENCED.encode() in bucket.objects["image/zarr.json"])
        return faults.pop() if method == "PUT" and faults else None

    bucket.before = before
    store(ones(0), array)
    assert (marks, faults) == ({False}, [])


def test_a_client_with_conditions_turned_off_stores_without_them(zarr, bucket):
    options = {"client_options": {"allow_http": True}, "region": "here", "conditional_put": "disabled"}
    client = pytest.importorskip("obstore.store").S3Store(
        "bucket", endpoint=bucket.url, access_key_id="a", secret_access_key="b", **options
    )
    store(ones(0), array := zarr.create_array(zarr.storage.ObjectStore(client), data=7 * ones(0), chunks=CHUNKS))
    assert (array[...] == 1).all()


def test_there_a_failed_call_is_repeated_by_its_process_or_once_its_mark_is_removed(bucket, image, monkeypatch):
    def fail():
        bucket.before = lambda method, key: 403 * (key == "image/c/1/0")
        with pytest.raises(PermissionError):
            store(ones(0), image())
        bucket.before = lambda *_: None

    bucket.conditions = "ignored"
    fail()
    store(2 * ones(0), image())
    fail()
    monkeypatch.setattr(takeover, "ended", set())  # as in another process
    with pytest.raises(ValueError, match="del array"):
        store(3 * ones(0), array := image())
    del array.attrs[MARK]
    store(3 * ones(0), array)
    assert (image()[...] == 3).all() and MARK not in image().attrs


@pytest.mark.parametrize("s3", ["obstore"], indirect=True)
def test_each_request_fails_in_turn_and_is_repeated(bucket, image):
    def fail(*_):
        with bucket.lock:
            left[0] -= 1
            return 503 * (left[0] == 0)

    array, left, turn = image(), [0], 0
    while left[0] <= 0:
        left[0], bucket.before = (turn := turn + 1), fail
        store(turn * ones(0), array)
        bucket.before = lambda *_: None
        assert (array[...] == turn).all() and MARK.encode() not in bucket.objects["image/zarr.json"]
    assert turn > 10


@pytest.mark.filterwarnings("ignore:Consolidated")
def test_a_group_that_is_not_the_users_is_left_alone(zarr, bucket, s3, image):
    document = bucket.objects["zarr.json"]
    for forbidden in ["PUT"], ["PUT", "GET", "HEAD"]:
        bucket.before = lambda method, key, forbidden=forbidden: 403 * (key == "zarr.json" and method in forbidden)
        bucket.objects["zarr.json"] = document.replace(
            b"{", b'{"consolidated_metadata": {"metadata": {"image": {"a": 1}}},', 1
        )
        store(len(forbidden) * ones(0), image())
        assert (image()[...] == len(forbidden)).all()


@pytest.mark.parametrize("options", [{"zarr_format": 2}, {"shards": (8, 4)}])
def test_conditional_writes_store_any_layout(zarr, bucket, s3, options):
    value = np.arange(70, dtype="f4").reshape(10, 7)
    array = zarr.create_array(s3, shape=value.shape, chunks=(4, 2), dtype=">f4", **options)
    store(value, array)
    copy = zarr.storage.MemoryStore(
        {key: zarr.core.buffer.cpu.Buffer.from_bytes(data) for key, data in bucket.objects.items()}
    )
    assert np.array_equal(zarr.open_array(copy), value)
