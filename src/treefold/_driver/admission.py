"""The message that asks nodes to admit a job."""

import secrets
from collections import defaultdict

from .._call.delivery import warn
from .._call.packed_job import PackedJob
from .._core.job.refusals import refusal
from .._core.messages import Admit
from .._core.node.ledger import fit_chunks
from .._core.timings import beat_s
from .._errors import EnvironmentMismatch
from .._options import CallOptions, item_bytes
from .._report.output import logging_levels
from .._wire.protocol import Welcome
from .builds import mismatches
from .chunking import choose_chunk_bytes
from .links import Link


def admit_for(packed: PackedJob, given: CallOptions, links: list[Link], link_rate: float, gone: list[Welcome]) -> Admit:
    """Refuses, before any bytes move, a job that the nodes cannot run. Those that are `gone` may be restarting."""
    differences, fit = defaultdict(list), []
    for link in links:
        if difference := mismatches(link.facts, packed.requirements):
            differences[difference].append(link.facts.address)
        else:
            fit.append(link)
    lines = "".join(f"\n  {', '.join(sorted(nodes))}: {difference}" for difference, nodes in differences.items())
    here = {link.facts.address for link in links}
    away = [node for node in gone if node.address not in here]
    if differences and not fit and all(mismatches(node, packed.requirements) for node in away):
        raise EnvironmentMismatch(f"every node runs other software than this process does:{lines}")
    if differences:
        warn(f"these nodes sit the job out, because they run other software than this process does:{lines}")
    admit = Admit(
        job=secrets.token_hex(6),
        count=packed.count,
        buffer_sizes=packed.buffer_sizes,
        page_items=packed.page_items,
        page_bytes=packed.inputs.pages.largest_bytes,
        private_bytes=packed.inputs.private_bytes,
        environment=packed.environment,
        threads=given["threads_per_worker"],
        beat_s=beat_s(len(links)),
        chunk_bytes=choose_chunk_bytes(packed.blocks, len(links), link_rate),
        log_levels=logging_levels(),
        variables=packed.variables,
        cluster_nodes=len(links),
        item_bytes=item_bytes(given),
        gpus=float(given["gpus_per_worker"]),
    )
    fit_chunks(admit, [link.facts.memory for link in fit])
    is_awaited = any(not refusal(admit, [(node.memory, node.gpus)]) for node in away)
    if fit and not is_awaited and (error := refusal(admit, [(link.facts.memory, link.facts.gpus) for link in fit])):
        raise error
    return admit
