"""A store under a URL, through obstore. That takes its endpoint and credentials from the environment."""

import contextlib
import datetime
import errno
import functools
import math
import os
import re
import secrets
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, Self, TypeVar

from treefold._engine.core.timings import OUTAGE_S, RETRY_S
from treefold._stores.places.store import Listing, Stat, Store

T = TypeVar("T")
PIECE_BYTES = 8 << 20
"""obstore gives a request 30 s, with its body."""
_MOST_PIECES = 9_000  # S3 takes 10,000 parts.
_LEAST_TRIES = 3
_RETRIES = {"max_retries": 3, "retry_timeout": datetime.timedelta(seconds=OUTAGE_S)}
"""obstore's own, which repeat one part of an upload."""
_REFUSED = re.compile(r"status code: 40[13]\b|(code: |<Code>)(AccessDenied|ExpiredToken|InvalidToken)")
"""obstore has classes for some, but not in a listing. S3 refuses a deletion with status 200, and a token with 400."""
_TIMED_OUT = re.compile(r"timed out|TimedOut|RequestTimeout")
_PARTS_AT_ONCE, _PARTS_S = 12, 15.0
"""The most, as in obstore, and how long they should take together."""
_WRITER = "treefoldwriter"  # Azure takes only identifiers.


class NoConditionalWrites(OSError):
    """The store lets a create-only write replace an object, or has no such writes."""


class OddKey(OSError):
    """obstore lists no folder in which a name is empty, is `.` or `..`, or has a control character."""


@functools.cache
def _first_process() -> int:
    return os.getpid()


def _note_the_scripts_own_use() -> None:
    for task in Path("/proc/self/task").glob("*/comm") if "obstore" in sys.modules else ():
        with contextlib.suppress(OSError):
            if task.read_bytes().startswith(b"tokio-"):
                _first_process()


os.register_at_fork(before=_note_the_scripts_own_use)


def _refuse_a_fork(place: str) -> None:
    """obstore's threads start once, and a fork has none of them. It would wait for ever, or crash its parent."""
    if _first_process() != os.getpid():
        why = 'obstore cannot work in a fork of a process that has used it. Use multiprocessing.get_context("spawn")'
        raise OSError(errno.ENOTSUP, why, place)


class _Client:
    def __init__(self, url: str) -> None:
        try:
            from obstore import exceptions, store
        except ImportError as error:
            raise ImportError(f"{url} needs obstore. Install it with: pip install 'treefold[cloud]'") from error
        self.errors = exceptions
        self.is_checked, self.bytes_per_s = False, 0.0
        self._has_answered = False
        try:
            self.store: Any = store.from_url(url, retry_config=_RETRIES)
        except exceptions.BaseError as error:
            raise ValueError(f"{url} cannot be opened: {_gist(error)}") from None

    def ask(self, place: str, request: Callable[[], T]) -> T:
        """obstore repeats no write that has timed out and no 400 RequestTimeout, and does not tell them from others.

        So all is repeated but a refusal. An outage is waited out only if the store has answered before it.
        """
        _refuse_a_fork(place)
        deadline, tries = math.inf, 0
        while True:
            try:
                answer = request()
            except FileNotFoundError as error:
                raise OSError(errno.ENOENT, _gist(error), place) from None
            except self.errors.InvalidPathError as error:
                raise OddKey(errno.EINVAL, _gist(error), place) from None
            except (self.errors.BaseError, _TryAgain) as error:
                deadline = min(deadline, time.monotonic() + OUTAGE_S * self._has_answered)
                if _REFUSED.search(str(error)):
                    raise OSError(errno.EACCES, _gist(error), place) from None
                if (tries := tries + 1) >= _LEAST_TRIES and time.monotonic() >= deadline:
                    self._has_answered = False
                    raise OSError(errno.EIO, _gist(error), place) from None
                time.sleep(RETRY_S * (tries > 1))
            else:
                self._has_answered = True
                return answer


@functools.lru_cache(8)
def _client_for(url: str, environment: object) -> _Client:
    """An inversion makes thousands of calls, which share its connections."""
    return _Client(url)


class _TryAgain(Exception):
    pass


def _gist(error: Exception) -> str:
    return re.sub(r"\s+", " ", str(error).partition("\n\nDebug source")[0])


@dataclass(frozen=True, order=True)
class Bucket(Store):
    url: str
    _prefix: str = field(compare=False, repr=False)
    """What the names begin with, below the URL that the client has."""
    _client: _Client = field(compare=False, repr=False)

    @classmethod
    def at(cls, url: str) -> Self:
        """It sends no request."""
        url = url.rstrip("/")
        for each in _pinned:
            if url.startswith(f"{each}/"):
                return cls(url, f"{each._prefix}{url.removeprefix(f'{each}/')}/", each._client)
        return cls(url, "", _client_for(url, frozenset(os.environ.items())))

    def pin(self) -> None:
        """All beside it is reached with its credentials and endpoint from now on, whatever the variables become."""
        _pinned[:] = [self.parent if self._prefix else self]

    def __str__(self) -> str:
        return self.url

    def __truediv__(self, name: str) -> Self:
        return replace(self, url=f"{self.url}/{name}", _prefix=f"{self._prefix}{name}/")

    @property
    def name(self) -> str:
        return self.url.rpartition("/")[2]

    @property
    def parent(self) -> Self:
        assert self._prefix
        cut = -len(self.name) - 1
        return replace(self, url=self.url[:cut], _prefix=self._prefix[:cut])

    def _ask(self, name: str, request: Callable[[Any, str], T]) -> T:
        return self._client.ask(f"{self.url}/{name}", lambda: request(self._client.store, self._prefix + name))

    def get(self, name: str) -> bytes:
        return self._ask(name, lambda store, key: bytes(store.get(key).bytes()))

    def get_range(self, name: str, start: int, stop: int) -> memoryview:
        return self._ask(name, lambda store, key: memoryview(store.get_range(key, start=start, end=stop)))

    def stat(self, name: str) -> Stat | None:
        with contextlib.suppress(FileNotFoundError):
            return _stat(self._ask(name, lambda store, key: store.head(key)))
        return None

    def put(self, name: str, data: bytes) -> None:
        self.put_pieces(name, [data])

    def put_pieces(self, name: str, pieces: Sequence[Any]) -> None:
        """Each is a buffer of bytes. Only a few parts of a large object are copied at a time."""
        size = max(PIECE_BYTES, (nbytes := sum(map(len, pieces))) // _MOST_PIECES)

        at_once = self._parts_at_once(size) if nbytes > 2 * size else 2

        def upload(store: Any, key: str) -> None:
            nonlocal at_once
            parts = (bytes(each[at : at + size]) for each in pieces for at in range(0, len(each), size))
            try:
                store.put(key, parts, chunk_size=size, max_concurrency=at_once)
            except FileNotFoundError as error:  # If its last step has lost its reply, the upload is no longer known.
                raise _TryAgain(error) from None
            except self._client.errors.BaseError as error:
                at_once = 1 if _TIMED_OUT.search(str(error)) else at_once  # The link may have slowed down.
                raise

        if nbytes > size:
            self._ask(name, upload)
        else:
            self._ask(name, lambda store, key: store.put(key, b"".join(pieces), use_multipart=False))

    def _parts_at_once(self, size: int) -> int:
        """On a slow link, too many would all time out together."""

        def probe(store: Any, key: str) -> float:
            began = time.perf_counter()
            store.put(key, bytes(PIECE_BYTES), use_multipart=False)
            return PIECE_BYTES / (time.perf_counter() - began)

        if not self._client.bytes_per_s:
            top, name = replace(self, _prefix=""), f"probe-{secrets.token_hex(8)}"
            self._client.bytes_per_s = top._ask(name, probe)
            top.delete(name)
        return max(1, min(int(self._client.bytes_per_s * _PARTS_S / size), _PARTS_AT_ONCE))

    def create(self, name: str, data: bytes) -> bool:
        self.check()
        return self._create(name, data)

    def _create(self, name: str, data: bytes) -> bool:
        errors, writer = self._client.errors, secrets.token_hex(16)

        def request(store: Any, key: str) -> bool:
            try:
                store.put(key, data, mode="create", attributes={_WRITER: writer})
            except (NotImplementedError, errors.NotSupportedError):
                raise self._refusal() from None
            except (errors.AlreadyExistsError, errors.PreconditionError):
                try:  # An earlier try may have lost its reply.
                    return bool(store.get(key, options={"head": True}).attributes.get(_WRITER) == writer)
                except FileNotFoundError:  # S3's 409, for which its manual says to try again
                    raise _TryAgain("the store reports a conflict with another write") from None
            return True

        return self._ask(name, request)

    def check(self) -> None:
        """That a second create fails. Some servers ignore the condition."""
        if not self._client.is_checked:
            name = f"probe-{secrets.token_hex(8)}"
            is_honoured = self._create(name, b"first") and not self._create(name, b"second")
            is_honoured = is_honoured and self.get(name) == b"first"
            self.delete(name)
            if not is_honoured:
                raise self._refusal()
            self._client.is_checked = True

    def _refusal(self) -> NoConditionalWrites:
        why = "the store does not honour conditional writes, so it cannot keep two writers apart"
        return NoConditionalWrites(errno.ENOTSUP, why, self.url)

    def list(self) -> Listing:
        found = self._ask("", lambda store, key: store.list_with_delimiter(key.rstrip("/") or None))
        files = {each["path"].rpartition("/")[2]: _stat(each) for each in found["objects"]}
        return Listing(files, sorted(each.rpartition("/")[2] for each in found["common_prefixes"]))

    def delete(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._ask(name, lambda store, key: store.delete(key))


_pinned: list[Bucket] = []


def _stat(meta: Any) -> Stat:
    return Stat(meta["size"], meta["last_modified"].timestamp())
