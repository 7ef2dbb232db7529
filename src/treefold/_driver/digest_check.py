"""The thread that takes what a repair delivers: the digests of the values that it has made again."""

from .._call.recipes import RepeatedJob
from .._core import ranges
from .._core.blocks import DIGEST_BYTES
from .._core.holdings import Repair
from .._core.job.goals import Agenda
from .._errors import InputChanged
from .merger import Delivered, RunningJob, Taker


class DigestCheck(Taker):
    """Nodes' parcels count only with the right digests, so it only words the error."""

    def __init__(self, repair: Repair, packed: RepeatedJob) -> None:
        super().__init__()
        self._series, self._left, self._packed = repair.series, repair.items, packed

    def agenda(self) -> Agenda:
        count = self._series.count
        return Agenda.for_the_rest(count, ranges.subtract([(0, count)], self._left), self.destination)

    def run(self, job: RunningJob) -> None:
        taken = 0
        while self._left:
            if isinstance(news := self.inbox.get(), BaseException):
                raise news
            if isinstance(news, Delivered):
                self._compare(news.span[0], self._packed.sections.decode(news.stored, news.span))
                self._left, taken = ranges.subtract(self._left, [news.span]), taken + 1
                job.note_taken(taken, 0.0)
                job.note_merged(taken)
            else:
                job.go_on_with(self.agenda())

    def _compare(self, start: int, digests: bytes) -> None:
        if digests != (first := self._series.digests[DIGEST_BYTES * start :][: len(digests)]):
            at = next(at for at, byte in enumerate(digests) if byte != first[at])
            raise InputChanged(
                f"{self._series.name} now gives another value for item {start + at // DIGEST_BYTES} than it gave at "
                "first. A file that fn reads may have changed, or fn may depend on the time or on its node's processor."
            )
