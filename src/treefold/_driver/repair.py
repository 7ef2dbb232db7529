"""The job that maps a series' lost items again, from its recipe."""

import functools
import secrets
from collections.abc import Callable
from dataclasses import replace
from typing import Any, NamedTuple

import msgspec

from treefold._driver.call import Call
from treefold._driver.digest_check import DigestCheck
from treefold._driver.job import Job, fail
from treefold._driver.outcome import Outcome
from treefold._driver.purpose import Launch
from treefold._driver.session import Session
from treefold._engine.core import ranges
from treefold._engine.core.blocks import all_block_sizes
from treefold._engine.core.job.costs import ItemTimes
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.messages import Admit, Link, NodeId
from treefold._engine.core.parcels import SeriesId
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.repairs import Repair
from treefold._engine.core.tree import ceil_power_of_two
from treefold._engine.wire.pool import in_background_for
from treefold._engine.wire.protocol import CallsNeed
from treefold._shipping.call.recipes import Recipe
from treefold._shipping.call.repeated_job import RepeatedChain, RepeatedJob


class FirstRun(NamedTuple):
    """A series' `recipe`."""

    recipe: Recipe
    admit: Admit
    policy: Policy
    processor: Outcome[str]
    """That of its nodes. A repair prefers such nodes, as a call prefers those like its caller."""

    @property
    def nbytes(self) -> int:
        return sum(self.admit.buffer_sizes) + sum(page.nbytes for page in self.recipe.pages.values())

    @property
    def kind(self) -> object:
        """See `Series.kind`."""
        admit, recipe = self.admit, self.recipe
        if admit.has_on_error or admit.ranks or admit.streamed or self.policy.rebuilds_rewrite:
            return None
        return admit.environment, admit.python, admit.threads, admit.gpus, recipe.folder, recipe.processor


Homes = dict[NodeId, Ranges]
Launcher = Callable[[Call, Launch[RepeatedJob]], None]


def start_repair(
    session: Session, launch_if_open: Callable[[], Launcher | None], repair: Repair, homes: Homes, job: Job[Any]
) -> None:
    """On the loop. It has the priority of the calls that may be waiting for it."""
    if launch := launch_if_open():
        admits = [run.coordinator.admit for run in session.runs.values() if run.coordinator.admit.reads]
        priority = max(admit.priority for admit in (repair.series.recipe.admit, *admits))
        _tell_the_readers(session, job)
        in_background_for(functools.partial(fail, job), _launch, session, launch, repair, homes, priority, job)


def _tell_the_readers(session: Session, job: Job[Any]) -> None:
    """Later calls begin only after it."""
    for run in (each for each in session.runs.values() if session.reads_rewritten_files(each.coordinator.admit)):
        run.coordinator.count_repairs(1)
        ended = functools.partial(run.post, functools.partial(run.coordinator.count_repairs, -1))
        job.add_done_callback(lambda _, ended=ended: ended())  # type: ignore[misc]


def _launch(session: Session, launch: Launcher, repair: Repair, homes: Homes, priority: int, job: Job[Any]) -> None:
    recipe, admit, policy, processor = repair.series.recipe
    kind = processor.result() or recipe.processor
    if len(repair.links) > 1:
        runs: dict[SeriesId, FirstRun] = {link.id: link.recipe for link in repair.links}
        links = {series: (run.recipe, run.admit.variables) for series, run in runs.items()}
        source: RepeatedJob = RepeatedChain(links, kind)
        admit = _admit_of_all(repair, [run.admit for run in runs.values()])
    else:
        source = RepeatedJob(recipe, kind, is_compared=repair.digests is None)
    check = DigestCheck(repair, source)
    admit = msgspec.structs.replace(admit, job=secrets.token_hex(6), name=f"repair of {admit.name or 'persist'}")
    admit.priority, admit.items_resumed = priority, admit.count - ranges.size(repair.items)
    job.id, job.name, call = admit.job, admit.name, Call(None, job)
    call.tally.item_times = ItemTimes(admit.count)
    need = CallsNeed(job.id, job.name, priority, admit.threads, admit.gpus, admit.count, admit.items_resumed)
    session.heads.add(job, need)
    session.witnesses.add(job, need, call.tally.called_at)
    policy = replace(policy, agenda=check.agenda(), homes=homes, away_since={}, written=repair.series.written)
    launch(call, Launch(source, admit, policy, check))


def _admit_of_all(repair: Repair, admits: list[Admit]) -> Admit:
    """The links' buffers lie in a row."""
    last_reader = {parent.id: link for link in repair.links for parent in link.parents}
    all_ = msgspec.structs.replace(admits[-1], buffer_sizes=[], links=[], live={}, samples={}, kind=0, page_bytes=0)
    for link, admit in zip(repair.links, admits, strict=True):
        first, blocks = len(all_.buffer_sizes), len(all_block_sizes(all_.buffer_sizes))
        all_.buffer_sizes += admit.buffer_sizes
        all_.live |= {series: (blocks + start, blocks + stop) for series, (start, stop) in admit.live.items()}
        read = [parent.id for parent in link.parents if last_reader[parent.id] is link]
        most_items = admit.page_items or ceil_power_of_two(admit.count)
        all_.links.append(Link(link.id, (first, len(all_.buffer_sizes)), read, most_items))
    all_.reads = [series.id for series in repair.inputs]
    all_.page_items = min(admit.page_items for admit in admits if admit.reads) if all_.reads else 0
    all_.held_bytes = sum(series.nbytes // series.count for series in repair.inputs)
    all_.private_bytes = sum(admit.private_bytes for admit in admits)
    all_.item_bytes = max(admit.item_bytes for admit in admits)
    return all_
