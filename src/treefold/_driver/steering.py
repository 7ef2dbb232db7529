"""What `treefold drain` and `treefold cancel` do to a running cluster."""

import asyncio
import time
from typing import Any

from treefold._driver.links import SILENCE, Link, Links
from treefold._driver.session import Session
from treefold._engine.core.timings import BLOCKED_S, HANDSHAKE_S, PATIENCE_S, RECONNECT_S, REDIAL_S, patience_under
from treefold._engine.wire.protocol import Cancel, Drain
from treefold._errors import ClusterUnreachable

POLL_S = 0.05


async def cancel(session: Session, id_or_name: str) -> dict[str, Any]:
    """Gives the job as `Cluster.status` did."""
    shares = [job for node in await session.overview() for job in node.get("calls") or node.get("jobs", ())]
    jobs = {job["id"]: job for job in sorted(shares, key=lambda job: not job["caller_silent"])}
    found = [jobs[id_or_name]] if id_or_name in jobs else [job for job in jobs.values() if job["name"] == id_or_name]
    if not (found and id_or_name):
        raise ValueError(f"no job has the id or the name {id_or_name!r}; `treefold status` lists them")
    found = [job for job in found if not job["caller_silent"]] or found  # A killed script's job stays for a while.
    if len(found) > 1:
        raise ValueError(f"{len(found)} jobs are named {id_or_name!r}; give the id that `treefold status` shows")
    job: dict[str, Any] = found[0]
    told = [(link, link.control) for link in session.links.all().values() if link.control]
    for link, _ in told:
        link.send(Cancel(job["id"]))
    answering = {row["address"] for row in await session.overview() if "error" not in row}
    # An answer on the same connection shows that a node has heard.
    if not any(link.control is control and {link.facts.address, link.dialled} & answering for link, control in told):
        raise ClusterUnreachable(f"job {job['id']} may still run, since no node has confirmed the order: try again")
    return job


async def _shares_of(session: Session, ids: set[str]) -> list[dict[str, Any]]:
    return [job for node in await session.overview() for job in node.get("jobs", ()) if job["id"] in ids]


async def with_live_callers(session: Session, ids: set[str]) -> set[str]:
    """Those of these jobs whose nodes all hear from the caller after this has begun."""
    for wait_s in (0, 2 * PATIENCE_S):
        if ids:
            await asyncio.sleep(wait_s)
            shares = await _shares_of(session, ids)
            ids = {job["id"] for job in shares} - {job["id"] for job in shares if job["caller_silent"]}
    return ids


async def stop_jobs(session: Session, ids: set[str], *, only_if_silent: bool = False) -> None:
    """Returns once no node that answers runs an item of these, but in a worker that the kernel cannot end."""
    was_told, deadline = False, time.monotonic() + BLOCKED_S
    while shares := await _shares_of(session, ids):
        if was_told and (time.monotonic() > deadline or not any(job["running"] for job in shares)):
            return
        if only_if_silent and not all(job["caller_silent"] for job in shares):
            return
        for link in session.links.all().values():
            for each in ids:
                link.send(Cancel(each))
        was_told = True
        await asyncio.sleep(POLL_S)


async def drain(links: Links, addresses: list[str]) -> None:
    """Returns once these nodes have stopped. If one cannot be reached, none is told."""
    deadline = time.monotonic() + (HANDSHAKE_S if links.heads else 0)  # The way through a head takes longer.
    for address in addresses:
        links.start_dialling(address)
    while SILENCE in map(links.unanswered().get, addresses) and time.monotonic() < deadline:
        await asyncio.sleep(POLL_S)
    answered = links.all().values()  # A dial by a second name breaks a node's connection for a moment.
    known = {name: link for link in answered for name in (*link.names, link.facts.address, link.reached)}
    if missing := [address for address in addresses if address not in known]:
        causes = "; ".join(f"{address}: {links.errors.get(address, 'name it as status does')}" for address in missing)
        raise ClusterUnreachable(f"no node was drained, since some do not answer. {causes}")
    await asyncio.gather(*(_drain(links, known[address]) for address in addresses))


async def _drain(links: Links, link: Link) -> None:
    loop = asyncio.get_running_loop()
    told_on, connected_at = None, loop.time()
    while link.facts.node in links.by_node or link.facts.node in links.heads:
        if link.control:
            if link.control is not told_on:
                link.send(Drain())
            told_on, connected_at = link.control, loop.time()
        elif loop.time() > connected_at + max(RECONNECT_S + REDIAL_S, patience_under(links.lag.seconds)):
            raise ClusterUnreachable(f"{link.facts.address} no longer answers, and may not have handed over its work")
        await asyncio.sleep(POLL_S)
