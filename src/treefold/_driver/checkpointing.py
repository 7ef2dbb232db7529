"""What a call with `checkpoint=` does as it starts. It runs in the caller's thread."""

import contextlib
import functools
import os
import weakref
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from treefold._driver.batch import save_before_signals
from treefold._driver.call import Call
from treefold._driver.links import Link
from treefold._driver.persisted import Connection
from treefold._driver.preflight import Preflight
from treefold._driver.purpose import Launch, Purpose
from treefold._driver.saver import Saver
from treefold._driver.steering import stop_jobs, with_live_callers
from treefold._engine.core.job.sections import SAVES
from treefold._options import CallOptions
from treefold._report.progress import progress_sink
from treefold._shipping.call.packed_job import PackedJob
from treefold._stores.checkpoint.call import CheckpointedJob
from treefold._stores.checkpoint.folder import CheckpointFolder
from treefold._stores.checkpoint.warm_workers import WarmWorkers
from treefold._stores.places.attempts import check_attempt


class Checkpointing(Purpose):
    suits_a_crew = False

    def __init__(
        self,
        source: Purpose,
        cluster: Connection,
        call: Call,
        path: str | os.PathLike[str],
        preflight: Preflight,
        warm: WarmWorkers,
    ) -> None:
        """`source` packs the items."""
        with preflight.waiting_for("the checkpoint's folder", 0, 0):  # before a generator is drawn or an item verified
            preflight.aside(check_attempt)
            folder = preflight.aside(lambda: CheckpointFolder(path))
            preflight.aside(lambda: folder.first_entry().remove())
        self._session, self._loop, self._call = cluster._session, cluster._loop, call
        self._folder, self._preflight, self._warm = folder, preflight, warm
        self._source, self._persisted = source, source.persisted_facts()

    def pack(self, fn: Any, op: Any, items: Any, given: CallOptions, **how: Any) -> CheckpointedJob:
        loop, states, tick = self._loop, self._session.node_states, self._preflight.tick

        def counts(link: Link) -> bool:
            return not (job := packed()) or job.compared_kind in ("", link.processor_for(job.libraries))

        def states_on_nodes(uses: Sequence[tuple[str, str]], most_nodes: int | None = None) -> list[set[str]]:
            return loop.run(states.of(uses, most_nodes, counts), tick)

        self._progress = given["progress"]
        make = functools.partial(CheckpointedJob, states_on_nodes=states_on_nodes, persisted=self._persisted)
        packed = weakref.ref(job := self._source.pack_as(make, fn, op, items, given, **how))
        return job

    def prepare(self, launch: Launch[PackedJob], links: list[Link]) -> None:
        self._source.prepare(launch, links)
        call, preflight, packed, admit = self._call, self._preflight, launch.source, launch.admit
        assert isinstance(packed, CheckpointedJob)
        self._session.printing.keep(admit.job, packed.output.transcript)
        packed.output.play = functools.partial(self._session.printing.play, admit.job, preflight.tick)
        with (
            progress_sink(self._progress, call.job.name)
            if call.shows_progress_later
            else contextlib.nullcontext(preflight.sink) as preflight.sink,
            preflight.waiting_for("the nodes to check the checkpoint's inputs", packed.count, len(links)),
        ):
            packed.instructions.nodes = [(it.processor_for(packed.libraries), it.facts.dispatch) for it in links]
            for entry, dead, copied in self._folder.abandoned():  # first, since they may be changing their outputs
                # A snapshot of the volume has the same inodes, and a free lock.
                self._stop(dead - self._loop.run(with_live_callers(self._session, dead), preflight.tick))
                self._stop(copied, only_if_silent=True)
                packed.data_files.earlier_workers.note_abandoned(dead | copied)
                entry.forget_jobs(*dead, *copied)
            saver = Saver.resuming(self._folder, packed, {processor for processor, _ in packed.instructions.nodes})
            call.unless_launched = saver.work.close
            self._stop(saver.work.doubtful_jobs(), only_if_silent=True)
            saver.work.note_job(admit.job)
            packed.data_files.note_job(admit.job)
        if live := self._persisted.live:  # Each kind of call would else build them anew, whenever the kind changes.
            admit.environment += self._warm.token_for_live(live, admit.evidence, packed.folder)
        else:
            admit.environment += self._warm.token_for(call.job, (admit.kind, admit.evidence, packed.folder))
        admit.earlier_jobs = packed.data_files.earlier_workers.latest_jobs()
        if not saver.work.is_complete:
            packed.data_files.earlier_workers.spare_open_files()
        save_before_signals(self._session, call.job)
        launch.taker, launch.policy = saver, replace(launch.policy, agenda=saver.agenda(), cadence=SAVES)
        admit.items_resumed = call.tally.items_resumed = saver.items_resumed

    def _stop(self, jobs: set[str], *, only_if_silent: bool = False) -> None:
        if jobs:
            self._loop.run(stop_jobs(self._session, jobs, only_if_silent=only_if_silent), self._preflight.tick)
