"""Which workers may serve a call with a checkpoint. What a worker has used in earlier calls counts for this one too."""

import secrets
from collections.abc import Hashable
from concurrent.futures import Future
from typing import Any


class WarmWorkers:
    """So only those of the last call may, if that ran the same code and has succeeded. They decide for themselves."""

    def __init__(self) -> None:
        self._free: dict[Hashable, bytes] = {}

    def token_for(self, job: Future[Any], kind: Hashable) -> bytes:
        """It is part of the job's environment."""

        def pass_on(ended: Future[Any]) -> None:
            self._free = {} if ended.cancelled() or ended.exception() else {kind: token}

        token = self._free.pop(kind, None) or secrets.token_bytes(8)
        job.add_done_callback(pass_on)
        return token
