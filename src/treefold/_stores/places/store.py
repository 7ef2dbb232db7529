"""What a folder and an object store have in common."""

from abc import ABC, abstractmethod
from typing import NamedTuple, Self


class Stat(NamedTuple):
    nbytes: int
    written_at: float
    """Seconds since 1970, by the store's clock."""


class Listing(NamedTuple):
    files: dict[str, Stat]
    folders: list[str]


class Store(ABC):
    """A name may have slashes. A write appears whole or not at all, and once it returns it outlasts a power cut.

    Every method raises `OSError` if the store does not answer. `str(store)` is what `open_store` takes.
    """

    @abstractmethod
    def __truediv__(self, name: str) -> Self:
        """The store of the names below that one."""

    @abstractmethod
    def get(self, name: str) -> bytes:
        """It raises `FileNotFoundError` if there is none."""

    @abstractmethod
    def stat(self, name: str) -> Stat | None: ...

    @abstractmethod
    def put(self, name: str, data: bytes) -> None: ...

    @abstractmethod
    def create(self, name: str, data: bytes) -> bool:
        """Only if the name is free. Of all who try, one at most gets True, even if their data are the same."""

    @abstractmethod
    def list(self) -> Listing:
        """One level. It is empty if nothing has been written."""

    @abstractmethod
    def delete(self, name: str) -> None:
        """If it is there."""

    def clear(self) -> None:
        """Delete all that it has, at any depth."""
        files, folders = self.list()
        for name in files:
            self.delete(name)
        for name in folders:
            (self / name).clear()
