"""obstore and s3fs behind a Zarr store: their errors, and writes that land only on the version that was seen."""

import contextlib
import errno
import os
import secrets
import sys
from abc import ABC, abstractmethod
from collections.abc import Iterator
from typing import Any

Version = dict[str, str] | None
"""Of an object, as its library names it. None if there is no such object."""
NO_SUCH_VERSION: Version = {"e_tag": f'"{"0" * 32}"', "version": "1"}


class Conflict(OSError):
    """The object no longer has that version."""


@contextlib.contextmanager
def as_os_errors() -> Iterator[None]:
    """obstore's errors become those that s3fs gives for the same answers."""
    try:
        yield
    except Exception as error:
        if not ((errors := sys.modules.get("obstore.exceptions")) and isinstance(error, errors.BaseError)):
            raise
        is_refused = isinstance(error, errors.PermissionDeniedError | errors.UnauthenticatedError)
        raise OSError(errno.EACCES if is_refused else errno.EIO, str(error)) from error


def folder_of_obstore(store: Any) -> str:
    """Empty unless it is obstore's `LocalStore`. That tells only in an error what a relative prefix started from."""
    is_local = isinstance(store, getattr(sys.modules.get("obstore.store"), "LocalStore", ()))
    if not is_local:
        return ""
    if os.path.isabs(prefix := store.prefix or "/"):
        return os.path.realpath(prefix)
    try:
        with as_os_errors():
            store.head(absent := secrets.token_hex(16))
    except FileNotFoundError as error:
        folder, is_named, _ = str(error).removeprefix("Object at location ").partition(absent)
        if is_named and os.path.isabs(folder):
            return os.path.realpath(folder)
    raise ValueError(f"{store} does not tell where its folder is. Open it by an absolute path.")


class Versioned(ABC):
    """The objects of a Zarr store, by their keys."""

    @abstractmethod
    def _head(self, key: str) -> Version: ...

    @abstractmethod
    def write(self, key: str, data: bytes, version: Version) -> None:
        """In one request, or it raises `Conflict`."""

    def version_of(self, key: str) -> Version:
        # S3 forbids a look at a missing object to those who may not list. A wrong None only makes the write fail.
        with contextlib.suppress(FileNotFoundError, PermissionError):
            return self._head(key)
        return None


class _OfObstore(Versioned):
    def __init__(self, store: Any) -> None:
        self._store = store

    def _head(self, key: str) -> Version:
        with as_os_errors():
            found = self._store.head(key)
        return {name: found[name] for name in ("e_tag", "version") if found[name]}

    def write(self, key: str, data: bytes, version: Version) -> None:
        errors = sys.modules["obstore.exceptions"]
        with as_os_errors():
            try:
                self._store.put(key, data, mode=version or "create")
            except (errors.PreconditionError, errors.AlreadyExistsError) as error:
                raise Conflict(str(error)) from error


class _OfS3fs(Versioned):
    def __init__(self, system: Any, folder: str) -> None:
        self._system, self._folder = system, folder.rstrip("/")

    def _head(self, key: str) -> Version:
        bucket, name, _ = self._system.split_path(f"{self._folder}/{key}")
        head = self._system._call_s3("head_object", self._system.kwargs, Bucket=bucket, Key=name)
        return {"e_tag": sys.modules["zarr.core.sync"].sync(head)["ETag"]}

    def write(self, key: str, data: bytes, version: Version) -> None:
        condition = {"IfMatch": version["e_tag"]} if version else {"IfNoneMatch": "*"}
        try:
            sys.modules["zarr.core.sync"].sync(self._system._pipe_file(f"{self._folder}/{key}", data, **condition))
        except OSError as error:
            answer = getattr(error.__cause__, "response", {}).get("Error", {})
            if answer.get("Code") in ("PreconditionFailed", "ConditionalRequestConflict", "NoSuchKey"):
                raise Conflict(str(error)) from error
            raise


def versioned(store: Any) -> Versioned | None:
    """Not for a wrapper or a subclass of Zarr's stores, which may change keys or bytes on their way."""
    storage = sys.modules["zarr.storage"]
    if type(store) is getattr(storage, "ObjectStore", None):
        return _OfObstore(store.store)
    if type(store) is storage.FsspecStore and type(store.fs) is getattr(sys.modules.get("s3fs"), "S3FileSystem", None):
        return _OfS3fs(store.fs, store.path)
    return None
