"""The thread that takes what a repair delivers: the digests of the values that it has made again."""

from treefold._driver.merger import Delivered, RunningJob, Taker
from treefold._engine.core import ranges
from treefold._engine.core.blocks import DIGEST_BYTES
from treefold._engine.core.job.goals import Agenda
from treefold._engine.core.repairs import Repair
from treefold._errors import InputChanged
from treefold._shipping.call.repeated_job import RepeatedJob


class DigestCheck(Taker):
    """Parcels count only with the right digests, so it only words the error, or notes those that are to count."""

    def __init__(self, repair: Repair, source: RepeatedJob) -> None:
        super().__init__()
        self._series, self._left, self._source = repair.series, repair.items, source
        self._new_digests = repair.digests

    def agenda(self) -> Agenda:
        count = self._series.count
        agenda = Agenda.for_the_rest(count, ranges.subtract([(0, count)], self._left))
        return agenda._replace(verdicts=self._series.recipe.recipe.verdicts, first_processor=self._source.processor)

    def run(self, job: RunningJob) -> None:
        taken = 0
        while self._left:
            if isinstance(news := self.inbox.get(), BaseException):
                raise news
            start, digests = news.span[0], self._source.digests_in(news.stored, news.span)
            if self._new_digests and self._is_like_the_first_run(news):
                self._new_digests[DIGEST_BYTES * start : DIGEST_BYTES * news.span[1]] = digests
            else:
                self._compare(start, digests)
            self._left, taken = ranges.subtract(self._left, [news.span]), taken + 1
            job.note_taken(taken, 0.0)
            job.note_merged(taken)

    def _is_like_the_first_run(self, section: Delivered) -> bool:
        stand_ins = ranges.union((item, item + 1) for item in section.bad_items)
        is_same_kind = section.processor == self._source.processor
        return is_same_kind and stand_ins == ranges.intersect(self._series.stand_ins, [section.span])

    def _compare(self, start: int, digests: bytes) -> None:
        if digests != (first := self._series.digests[DIGEST_BYTES * start :][: len(digests)]):
            item = start + next(at for at, byte in enumerate(digests) if byte != first[at]) // DIGEST_BYTES
            raise InputChanged(
                f"{self._series.name} now gives another value for item {item} than it gave at "
                "first. A file that fn reads may have changed, or fn may depend on the time or on its node's processor."
                + " Or it holds a library's object that never pickles the same way twice, and all its copies were lost."
                * bool(ranges.touching(self._series.irreplaceable, (item, item + 1)))
            )
