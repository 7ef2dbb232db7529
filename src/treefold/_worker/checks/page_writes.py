"""Finds which of a page's arrays `fn` has written to. The caller judges that, since only it sees the other pages."""

import numpy as np

from treefold._pack.packet import Page, beside_in
from treefold._system.libc import same_bytes
from treefold._values.arrays import Array


class PageWrites:
    def __init__(self, page: Page, regions: list[memoryview]) -> None:
        self._payloads, self._regions = page.packet.regions, regions
        self._homes = np.frombuffer(page.homes, np.int64).reshape(-1, 3)
        self._reported: set[int] = set()

    def new(self, message: memoryview) -> list[int]:
        """The places in `Page.homes` that now differ from the page's `message`, and have not been given before."""
        beside = beside_in(message)
        changed: dict[int, tuple[Array, Array]] = {}
        for number, (payload, region) in enumerate(zip(self._payloads, self._regions, strict=True)):
            now, sent = (
                np.asarray(region),
                np.frombuffer(beside[payload] if isinstance(payload, int) else payload, np.uint8),
            )
            if not same_bytes(now, sent):
                changed[number] = now, sent
        found = [
            place
            for place, (number, offset, nbytes) in enumerate(self._homes.tolist() if changed else ())
            if number in changed
            and place not in self._reported
            and not same_bytes(*(each[offset : offset + nbytes] for each in changed[number]))
        ]
        self._reported.update(found)
        return found
