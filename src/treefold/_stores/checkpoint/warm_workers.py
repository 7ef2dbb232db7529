"""Which workers may serve a call with a checkpoint. What a worker has used in earlier calls counts for this one too."""

import secrets
import threading
from collections.abc import Hashable
from concurrent.futures import Future
from typing import Any
from weakref import WeakKeyDictionary


class WarmWorkers:
    """So only those of the last call may, if that ran the same code and has succeeded. They decide for themselves."""

    def __init__(self) -> None:
        self._free: dict[Hashable, bytes] = {}
        self._taken: WeakKeyDictionary[Future[Any], dict[Hashable, bytes]] = WeakKeyDictionary()
        self._lock, self._secret = threading.RLock(), secrets.token_bytes(8)

    def token_for(self, job: Future[Any], kind: Hashable) -> bytes:
        """It is part of the job's environment."""
        with self._lock:
            for ended in [other for other in self._taken if other.done()]:  # A caller wakes before callbacks run.
                self._pass_on(ended)
            token = self._free.pop(kind, None) or secrets.token_bytes(8)
            self._taken[job] = {kind: token}
        job.add_done_callback(self._pass_on)
        return token

    def token_for_live(self, *kind: object) -> bytes:
        """All calls over the same live values share their workers."""
        return self._secret + ascii(kind).encode()

    def _pass_on(self, ended: Future[Any]) -> None:
        with self._lock:
            if taken := self._taken.pop(ended, None):
                self._free = {} if ended.cancelled() or ended.exception() else taken
