"""The driver's connections to nodes: finds them, and dials again whenever one breaks or goes quiet."""

import asyncio
import contextlib
import functools
import getpass
import itertools
import math
import os
import secrets
import select
import socket
import ssl
import time
from collections import Counter
from collections.abc import Callable, Container
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Protocol, TypeVar

import msgspec

from treefold._driver.dialling import dial_as_driver, find_way
from treefold._engine.core.hope import Hope
from treefold._engine.core.messages import Beat, Goodbye, Message, NodeId, Status
from treefold._engine.core.timings import (
    ABSENCE_S,
    CLOSING_S,
    DIAL_S,
    DIRECT_S,
    EXPIRY_S,
    HANDSHAKE_S,
    HEAD_RESTART_S,
    LEAVE_OUT_S,
    NO_NODES_S,
    REDIAL_S,
    SETTLE_S,
    patience_under,
)
from treefold._engine.wire.account_keys import AccountRefused
from treefold._engine.wire.addresses import join_address
from treefold._engine.wire.control import Control
from treefold._engine.wire.handshake import Connection, Credentials, OtherVersion
from treefold._engine.wire.lag import Lag
from treefold._engine.wire.pool import in_background
from treefold._engine.wire.protocol import (
    AskMembers,
    Busy,
    Imitation,
    Members,
    NodeSays,
    OpenFiles,
    Stopping,
    Supply,
    Welcome,
)
from treefold._engine.wire.run_messages import Driving, Outrun, RunSaid
from treefold._errors import AuthenticationFailed, ClusterUnreachable, EnvironmentMismatch, ImpureFunction, JobError
from treefold._launch.callers import note_caller
from treefold._launch.key import key_source
from treefold._libraries.arithmetic import for_a_job
from treefold._system.hardware import Machine
from treefold._system.under_run import end_the_attempt_for, own_attempt

_DECODER: msgspec.msgpack.Decoder[NodeSays] = msgspec.msgpack.Decoder(NodeSays)
SILENCE = "it does not answer"
_REFUSALS = ConnectionRefusedError, ssl.SSLCertVerificationError, OtherVersion, AccountRefused
_WARN_AGAIN_S = 600.0
Result = TypeVar("Result")


@dataclass
class Link:
    dialled: str
    facts: Welcome
    reached: str = ""
    """Its address in numbers, which needs no name server."""
    gateway: str = ""
    """The head through which it is reached, if any."""
    lag_s: float = 0.0
    control: Control | None = None
    descriptor: int = -1
    """That of `control`."""
    opened_at: float = 0.0
    read_at: float = 0.0
    heard_at: float = 0.0
    """Unlike `read_at`, this leaves out `Busy`, which a node whose loop is stuck for good keeps saying."""
    asked_at: float = 0.0
    """When it was first given a job after it was last heard."""
    silent: bool = False
    """A job has given up waiting for it, and nothing has come since."""
    gray_until: float = 0.0
    """A job has given it up for a missing echo. Until one comes, or this time, new jobs do not count on it."""
    names: set[str] = field(default_factory=set)
    """All the addresses at which it has answered."""
    is_leaving: bool = False
    bug: str = ""
    is_drained: bool = False
    """Both as in `Stopping`."""
    unconfirmed_bytes: int = 0
    """Of the output that has come."""
    wants_redial: asyncio.Event = field(default_factory=asyncio.Event)
    open_files: set[str] = field(default_factory=set)
    """The calls for which its workers have any."""
    has_path: dict[bytes, bool] = field(default_factory=dict)
    """What the node has last said of each path that it was asked about."""
    imitations: dict[str, Imitation] = field(default_factory=dict)
    """What it has said of computing as each other kind."""
    builds_asked_at: float = 0.0
    supply: Supply = field(default_factory=Supply)
    """What it has last said, if it is a head."""
    on_no_way: Callable[["Link"], None] = lambda _: None

    def processor_for(self, libraries: Container[str]) -> str:
        return for_a_job(self.facts.processor, self.facts.dispatch, libraries)

    def note_job(self, now: float) -> None:
        """Jobs that can do without it may each be too short to give up on it."""
        self.asked_at = self.asked_at if self.asked_at > self.heard_at else now
        self.silent |= now - self.asked_at > ABSENCE_S

    def is_doubted(self, now: float) -> bool:
        return self.silent or not self.control or now < self.gray_until

    def is_reached_by_chance(self, other: Welcome) -> bool:
        """Whether `other`, which answers where this node did, shows that to be an address for many nodes."""
        return other.node != self.facts.node and self.facts.address not in (other.address, self.dialled, self.reached)

    def dial(self, dial: Callable[..., tuple[Connection, Welcome]]) -> tuple[Connection, Welcome]:
        """A further connection, from any thread."""
        try:
            connection, facts = dial(address := self.reached, gateway=self.gateway)
        except OSError:
            self.on_no_way(self)
            raise
        if self.is_reached_by_chance(facts):
            self.reached = self.facts.address
        if facts.node != self.facts.node and self.reached != address:
            connection.socket.close()
            return dial(self.reached, gateway=self.gateway)
        return connection, facts

    def send(self, message: Message) -> None:
        if self.control:
            self.control.send(message)


class LinkObserver(Protocol):
    def connected(self, link: Link) -> None: ...
    def disconnected(self, link: Link, *, gone: bool) -> None: ...
    def heard(self, link: Link, message: NodeSays) -> None: ...
    def began_to_leave(self) -> None: ...
    def warn(self, text: str) -> None: ...
    def awaits(self, node: NodeId) -> bool: ...


async def _in_thread(function: Callable[[], Result]) -> Result:
    """Unlike asyncio.to_thread, as many at once as there are nodes, and none holds up the interpreter's exit."""
    future: Future[Result] = Future()

    def dial_thread() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    future.set_running_or_notify_cancel()
    in_background(dial_thread)
    return await asyncio.wrap_future(future)


class Links:
    def __init__(self, seeds: list[str], keys: Credentials, listener: LinkObserver) -> None:
        self.driver = secrets.token_hex(8)
        self.by_node: dict[NodeId, Link] = {}
        self.heads: dict[NodeId, Link] = {}
        """Nodes with no workers. They are in no job, and the observer is not told that they come and go."""
        self.folders: list[str] = []
        """The last call's `added_folders`. A node that is dialled counts their libraries among its own."""
        self.kinds: dict[str, tuple[str, Machine]] = {}
        """The processor and machine of each kind that a job has met. Others can imitate it even once it has gone."""
        self._gone: list[tuple[Link, float]] = []
        self._lost_heads: dict[str, float] = {}
        self._warned_at = -math.inf
        self._left_out: dict[NodeId, Link] = {}
        """Those that new jobs go without. To running ones they are silent, and may yet come back."""
        self._outputs: dict[NodeId, OpenFiles] = {}
        """What each node has last said, even if it has gone."""
        self._ended: set[NodeId] = set()
        """Those of them that are known to have gone for good."""
        self._refused: dict[NodeId, Link] = {}
        """Those of these that have only refused a dial, which may be a firewall's doing."""
        self._seeds, self._keys, self._listener = seeds, keys, listener
        self.user = _user().encode(errors="replace").decode()
        self._owner = f"{self.user}@{socket.gethostname()}, pid {os.getpid()}".encode(errors="replace").decode()
        note_caller()
        self._loop = asyncio.get_running_loop()
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self.lag = Lag()
        self._members = Members(0, [])
        """The last list that came."""
        self._listed_at: dict[str, float] = {}
        self._answered_at = self._slowest_dial_s = 0.0
        self._quickest_dial_s = math.inf
        self._reported: set[str] | None = None
        """Addresses that the user knows to be out of reach. None until the cluster is ready for jobs."""
        self._is_closed = False
        self._turns = itertools.count()
        self._tried: set[str] = set()
        self.errors: dict[str, Exception] = {}
        self.runs_said: dict[tuple[NodeId, int], RunSaid] = {}
        self._attempt = own_attempt()
        for seed in seeds:
            self.start_dialling(seed)

    def connected(self) -> list[Link]:
        return [link for link in self.by_node.values() if link.control]

    def all(self) -> dict[NodeId, Link]:
        return self.by_node | self.heads

    def last_read(self, nodes: list[NodeId]) -> dict[NodeId, float]:
        """As `LastRead` says. It makes one system call, since a busy process may wait long for the GIL after each."""
        if self.lag.is_pretended:  # So that all of that lag counts.
            return {}
        links = [link for link in map(self.by_node.get, nodes) if link and link.control]
        sockets = select.poll()
        for link in links:
            sockets.register(link.descriptor, select.POLLIN)
        unread = dict(sockets.poll(0))
        return {link.facts.node: math.inf if link.descriptor in unread else link.read_at for link in links}

    def silent_addresses(self) -> set[str]:
        """Those that neither accept nor refuse, and those of heads, through which nodes may yet come."""
        heads = {head.dialled for head in self.heads.values()}
        heads |= {address for address, at in self._lost_heads.items() if self._loop.time() < at + HEAD_RESTART_S}
        return heads | {address for address, error in self.errors.items() if not isinstance(error, _REFUSALS)}

    def warn_of_silence(self, hope: Hope, awaited_kind: str = "") -> None:
        """Once for all the calls that wait."""
        if hope.deserves_a_warning and self._loop.time() > self._warned_at + _WARN_AGAIN_S:
            self._warned_at = self._loop.time()
            why = "They have gone, or this process is cut off from them"
            if awaited_kind:
                why = f"Its values so far were computed on {awaited_kind}, and the other nodes would give other bits"
            self._listener.warn(
                f"no node that can run the job answers. {why}. The call waits for one, until its timeout= if it has one"
            )

    def are_given_up(self, hope: Hope) -> bool:
        """For a call that has no job yet, while no node answers it."""
        hope.note(self._loop.time(), answers=self.has_head(), may_answer=bool(self.by_node or self.silent_addresses()))
        self.warn_of_silence(hope)
        return hope.is_lost

    def has_head(self) -> bool:
        """Whether one answers, so that nodes may yet join. For any thread."""
        return any(self._loop.time() < head.heard_at + ABSENCE_S for head in [*self.heads.values()])

    def lately_gone(self) -> list[tuple[Link, float]]:
        """The nodes that have gone within the last minute, and may be restarting, and when. For any thread."""
        return [(link, at) for link, at in self._gone if self._loop.time() < at + NO_NODES_S]

    def unanswered(self) -> dict[str, str]:
        """The addresses that are being dialled and lead to no node, each with the cause."""
        untried = dict.fromkeys(self._tasks.keys() - self._tried, SILENCE)
        causes = untried | {address: str(error) for address, error in self.errors.items()}
        names = {name for link in self.all().values() for name in (link.dialled, link.facts.address)}
        return {address: cause for address, cause in causes.items() if address not in names}

    async def wait_for_nodes(self, least: int | None, timeout_s: float, refused_s: float) -> None:
        """With no `least`, any node will do, and so will a head."""
        began, enough_at = self._loop.time(), None
        for pause_s in itertools.chain([0.002] * 50, itertools.repeat(0.05)):
            now, count = self._loop.time(), len(self.connected())
            if count >= (least or 1) or (least is None and self.has_head()):
                enough_at = enough_at or now
                settle_s = max(SETTLE_S, patience_under(self.lag.seconds), self._slowest_dial_s)
                # The way through a head takes a try without it, and two handshakes.
                settle_s *= 4 if self.heads and not count else 1 if self._listed_at else 3
                is_settled = now - max(enough_at, self._answered_at) > settle_s
                if (self._listed_at and self._tried >= self._tasks.keys()) or is_settled:
                    self._reported = set()
                    reached = {link.dialled for link in self.all().values()}
                    self._report([each for each in self._tasks.keys() - reached if self._is_out_of_reach(each)])
                    return
            elif error := self._why_not(least or 1, count, now - began, timeout_s, refused_s):
                raise error
            self.ask_for_members()
            await asyncio.sleep(pause_s)

    async def wait_until_all_are_tried(self) -> None:
        while not self._tried.issuperset(self._seeds):
            await asyncio.sleep(0.02)

    def wait_for_open_files(
        self, call: str, deadline: float | None, meanwhile: Callable[[], None] = lambda: None
    ) -> None:
        """From another thread, once the call has ended. The user may read those files next, or write to them."""
        began = asked_at = time.monotonic()
        named: set[NodeId] = set()

        def is_awaited(link: Link) -> bool:
            if (told := self._outputs.get(link.facts.node)) and call in told.unfinished:
                if now > link.heard_at + CLOSING_S and link.facts.node not in named:
                    named.add(link.facts.node)
                    self._listener.warn(
                        f"fn left {told.unfinished[call]} open on node {link.facts.address}, which is silent. The "
                        "call waits until that node answers again"
                    )
                is_gone = link.facts.node in self._ended and now > link.heard_at + CLOSING_S
                return not (self._is_closed or is_gone)
            is_heard = not link.silent and bool(link.control or now < began + DIAL_S)
            is_there = self.by_node.get(link.facts.node) is link
            return call in link.open_files and is_there and is_heard and now < began + CLOSING_S

        while (now := time.monotonic()) < (math.inf if deadline is None else deadline) and (
            awaited := [*filter(is_awaited, [*self.by_node.values(), *self._refused.values()])]
        ):
            if now > asked_at + 1:
                asked_at = now
                with contextlib.suppress(RuntimeError):  # The loop has closed.
                    self._loop.call_soon_threadsafe(self.ask_for_a_sign_of_life, awaited)
            meanwhile()
            time.sleep(0.002)

    def check_output(self, call: str, *, has_ended: bool) -> None:
        """A node that is only silent has lost nothing. One that seems to have gone has until the call's end."""
        anew = Counter(file for told in [*self._outputs.values()] for file in told.written_anew.get(call, ()))
        for file in (file for file, count in anew.items() if count > 1):
            raise ImpureFunction(
                f"the programs that fn fed in two workers or calls have each written {file.partition(chr(0))[2]} anew "
                "as they ended, or tried to. Let them append, put os.getpid() into its name, or list it in "
                "ignore_files=."
            )
        for node, told in [*self._outputs.items()]:
            unfinished = told.unfinished.get(call) if has_ended else None
            if what := told.lost.get(call) or (node in self._ended and unfinished):
                raise JobError(
                    f"fn left {what} open, and a worker was lost before it had closed that, or failed to. What finished"
                    " items wrote to it may be gone. Close each file in the item that writes it, open it read-only,"
                    " or list it in ignore_files=."
                )
            if unfinished:
                raise JobError(f"fn left {unfinished} open, which is incomplete until its node answers again")

    def ask_for_a_sign_of_life(self, links: list[Link]) -> None:
        """A node without a job says nothing unasked."""
        for link in links:
            link.send(AskMembers(self._members.checksum))

    def ask_for_members(self) -> None:
        """A seed has the freshest list. Others are asked in turn, in case the seeds are lost."""
        for head in self.heads.values():
            head.send(AskMembers(self._members.checksum))
        if links := [link for link in self.connected() if not link.silent]:
            seeds = [link for link in links if link.dialled in self._seeds]
            turn = next(self._turns)
            for group in (seeds, links):
                if group:
                    group[turn % len(group)].send(AskMembers(self._members.checksum))

    def close(self) -> None:
        self.lag.close()
        self._is_closed = True
        for task in self._tasks.values():
            task.cancel()
        for link in self.all().values():
            if control := link.control:
                control.send(Goodbye())
                link.control = None
                control.abort()

    def _why_not(self, least: int, count: int, waited_s: float, timeout_s: float, refused_s: float) -> JobError | None:
        errors = [(seed, self.errors[seed]) for seed in self._seeds if seed in self.errors]
        all_failed = not (count or self.heads) and len(errors) == len(self._seeds)
        for seed, error in errors if all_failed else []:
            if isinstance(error, ssl.SSLCertVerificationError):
                return AuthenticationFailed(
                    f"the node at {seed} holds another cluster key. This process took key= if that was given, and "
                    f"otherwise all of {key_source()}"
                )
            if isinstance(error, AccountRefused):
                return AuthenticationFailed(f"the node at {seed} refuses this key: {error}")
            if isinstance(error, OtherVersion):
                return EnvironmentMismatch(f"the node at {seed} runs another release: {error}")
        if waited_s < (min(refused_s, timeout_s) if all_failed else timeout_s):
            return None
        causes = "; ".join(f"{address}: {error}" for address, error in itertools.islice(self.errors.items(), 5))
        if count or self.heads:
            return ClusterUnreachable(f"only {count} of {least} nodes answered within {timeout_s:g} s. {causes}")
        return self.all_lost(ClusterUnreachable(f"no treefold node answered at {', '.join(self._seeds)}. {causes}"))

    def all_lost(self, error: JobError) -> JobError:
        """Gives it back, unless it ends a submitted script's attempt."""
        end_the_attempt_for(error, self._seeds)
        return error

    def start_dialling(self, address: str) -> None:
        if address not in self._tasks:
            self._tasks[address] = task = self._loop.create_task(self._keep_connected(address))
            task.add_done_callback(lambda done: done.cancelled() or done.result())  # to the loop's exception handler

    async def _keep_connected(self, address: str) -> None:
        """Until the address has been both out of reach and unlisted for a long time."""
        link: Link | None = None
        failures, lost_at, asked_at = 0, self._loop.time(), -math.inf
        while True:
            dialled_at, gateways = self._loop.time(), self._gateways_to(link, asked_at)
            try:
                # The name is tried in turn with the numbers, since it may have come to mean another machine.
                numbers = link and link.dialled == address and failures % 2 == 0 and link.reached
                connection, facts, reached, gateway = await self._dial(numbers or address, link, gateways)
            except Exception as error:  # such as a lack of threads, which must not end the dialling for good
                if not self._dial_failed(address, error, lost_at):
                    return
                # The longer it has been away, the less it matters to find it at once.
                away_s = dialled_at - lost_at
                pause_s = max(min(0.02 * 2 ** min(failures, 10), REDIAL_S), min(away_s / 60, 30))
                if gateways and link and not link.gateway:
                    asked_at = dialled_at
                elif gateways and self.has_head():  # Each try costs the head a handshake, for each of its callers.
                    pause_s = max(pause_s, REDIAL_S, min(away_s / 2, ABSENCE_S))
                await asyncio.sleep(dialled_at + pause_s - self._loop.time())
                failures += 1
                continue
            self._answered_at = self._loop.time()
            self._slowest_dial_s = max(self._slowest_dial_s, self._answered_at - dialled_at)
            self._quickest_dial_s = min(self._quickest_dial_s, self._answered_at - dialled_at)
            self.errors.pop(address, None)
            if link and link.dialled == address and link.is_reached_by_chance(facts):
                link.dialled = link.reached = link.facts.address
                self.start_dialling(link.dialled)
            self._forget_nodes_at(address, but=facts.node)
            new = Link(address, facts, on_no_way=self._seek_another_way)
            link = (self.by_node if facts.workers else self.heads).setdefault(facts.node, new)
            link.names.add(address)
            self._left_out.pop(facts.node, None)
            has_moved = link.wants_redial.is_set() and (link.dialled != facts.address or link.dialled in self.errors)
            if link.dialled == address or has_moved:
                link.dialled, link.reached, link.gateway = address, reached, gateway
                link.facts = msgspec.structs.replace(link.facts, address=facts.address)
                await self._adopt(link, connection)
            else:  # two names for one node
                connection.socket.close()
            self._tried.add(address)
            while True:
                await link.wants_redial.wait()
                if link.dialled != address:  # Its first name gets time, since a dial breaks the node's last connection.
                    await asyncio.sleep(REDIAL_S)
                if link.wants_redial.is_set() or link.dialled == address:
                    break
            failures, lost_at, asked_at = 0, self._loop.time(), -math.inf

    def _gateways_to(self, link: Link | None, asked_at: float) -> list[str]:
        """A head that has failed to lead to it at `asked_at` is spared until it would have stopped listing it."""
        is_due = self._loop.time() > asked_at + EXPIRY_S
        heads = sorted(self.heads.values(), key=lambda head: head.wants_redial.is_set())
        heads = [head for head in heads if head.control and not head.gateway and head is not link]
        return [head.reached for head in heads if is_due or head.opened_at > asked_at]

    def _seek_another_way(self, link: Link) -> None:
        """From any thread. A firewall may spare the connection that is open, and stop all new ones."""
        if self.has_head():
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                self._loop.call_soon_threadsafe(link.wants_redial.set)

    async def _dial(self, address: str, link: Link | None, gateways: list[str]) -> tuple[Connection, Welcome, str, str]:
        """A node that has accepted gets longer to answer, since dialling it again would only add to its load."""
        timeout_s = max(DIAL_S, patience_under(self.lag.seconds))
        who = (self.driver, self._owner, [*map(os.fsencode, self.folders)])
        is_known = link and (link.facts.node in self.by_node or link.facts.node in self.heads)
        listed = link.facts.address if link and is_known else address  # A head knows it by no other name.
        last, brief_s = link.gateway if link else None, min(max(DIRECT_S, self._quickest_dial_s), timeout_s)

        def dial_by(gateway: str, wait_s: float) -> tuple[Connection, Welcome]:
            target = listed if gateway else address
            return dial_as_driver(target, self._keys, "control", wait_s, *who, greeting_s=HANDSHAKE_S, gateway=gateway)

        def dial() -> tuple[Connection, Welcome, str, str]:
            connection, facts, gateway = find_way(dial_by, gateways, last, brief_s, timeout_s)
            reached = listed if gateway else join_address(*connection.socket.getpeername()[:2])
            return connection, facts, reached, gateway

        return await _in_thread(dial)

    def _dial_failed(self, address: str, error: Exception, lost_at: float) -> bool:
        """False if the address is forgotten."""
        is_first = address not in self._tried
        self.errors[address] = error.with_traceback(None)
        self._tried.add(address)
        if isinstance(error, _REFUSALS):
            if isinstance(error, ConnectionRefusedError):
                here = {node: link for node, link in self.by_node.items() if link.dialled == address}
                self._refused |= {node: link for node, link in here.items() if self._has_unfinished_output(node)}
            self._forget_nodes_at(address, but=None)
        if is_first and self._is_out_of_reach(address):
            self._report([address])
        if self._has_left(address):
            return self._stop_dialling(address)
        oldest = self._loop.time() - LEAVE_OUT_S
        # If no node answers, it may be the caller that is cut off.
        if lost_at > oldest or not any(link.control and link.heard_at > lost_at + 1 for link in self.all().values()):
            return True
        for node in [node for node, link in self.all().items() if link.dialled == address]:
            self._left_out[node] = self._drop(node)
        self._left_out = {node: link for node, link in self._left_out.items() if self._listener.awaits(node)}
        is_awaited = any(link.dialled == address for link in self._left_out.values())
        if is_awaited or address in self._seeds or self._listed_at.get(address, oldest) > oldest:
            return True
        return self._stop_dialling(address)

    def _has_left(self, address: str) -> bool:
        """A head lists a node that comes back, so there is no need to keep dialling all that it has ever had."""
        if not self.has_head() or address in self._seeds or address in (self._members.addresses or [address]):
            return False
        return not any(address in link.names for link in (self.all() | self._left_out).values())

    def _stop_dialling(self, address: str) -> bool:
        del self._tasks[address], self.errors[address]
        self._listed_at.pop(address, None)
        self._tried.discard(address)
        return False

    def _has_unfinished_output(self, node: NodeId) -> bool:
        return node in self._outputs and bool(self._outputs[node].unfinished)

    def _is_out_of_reach(self, address: str) -> bool:
        """A refusal only means that the node has stopped, and its entry has yet to expire."""
        error = self.errors.get(address)
        return not isinstance(error, ConnectionRefusedError) and (error is not None or address not in self._tried)

    def _report(self, addresses: list[str]) -> None:
        if self._reported is not None and (new := sorted(set(addresses) - self._reported)):
            self._reported.update(new)
            named = ", ".join(f"{each} ({self.errors.get(each, 'no answer yet')})" for each in new[:5])
            more = f" and {len(new) - 5} more" if len(new) > 5 else ""
            self._listener.warn(f"jobs go without these nodes until this process can reach them: {named}{more}")

    async def _adopt(self, link: Link, connection: Connection) -> None:
        has_told = False

        def opened() -> None:
            earlier, link.control, link.descriptor = link.control, control, connection.socket.fileno()
            link.opened_at = link.read_at = link.heard_at = self._loop.time()
            link.wants_redial.clear()
            if earlier:
                earlier.abort()
            if self._attempt:
                control.send(Driving(*self._attempt))
            if link.facts.workers:
                self._listener.connected(link)

        def heard(message: NodeSays) -> None:
            nonlocal has_told
            link.read_at = self._loop.time()
            if not isinstance(message, Busy):
                link.heard_at, link.silent = link.read_at, False
            if isinstance(message, Status | Beat | Busy):
                link.lag_s = message.lag_s
            if isinstance(message, Status) and message.padding:
                link.gray_until = 0.0
            if isinstance(message, Status) and message.is_leaving and not link.is_leaving:
                link.is_leaving = True
                self._listener.began_to_leave()
            if isinstance(message, Members):
                self._learn(message)
                if not has_told:  # It has forgotten this caller, after it had its workers close their files.
                    self._outputs.pop(link.facts.node, None)
            elif isinstance(message, OpenFiles):
                self._outputs[link.facts.node] = message
                self._ended.discard(link.facts.node)
                self._refused.pop(link.facts.node, None)
                link.open_files, has_told = message.calls, True
            elif isinstance(message, Supply):
                link.supply, link.facts.address = message, message.address or link.facts.address
            elif isinstance(message, RunSaid):
                self.runs_said[link.facts.node, message.serial] = message
            elif isinstance(message, Outrun):
                os._exit(1)  # The script could catch an exception, and write on beside its successor.
            elif isinstance(message, Stopping):
                link.bug, link.is_drained = message.bug, message.is_drained
                self._forget_nodes_at(link.dialled, but=None)
                link.wants_redial.set()
            else:
                self._listener.heard(link, message)

        def closed(_: bool) -> None:
            if link.control is control:
                link.control = None
                link.wants_redial.set()
                if link.facts.workers:
                    self._listener.disconnected(link, gone=False)

        tell = functools.partial(self._listener.heard, link)
        control = Control(
            connection, _DECODER, on_open=opened, on_message=heard, on_close=closed, on_undeliverable=tell
        )
        await control.start()

    def _learn(self, members: Members) -> None:
        if members.addresses is not None:
            self._members = members
            known = {other.facts.address for other in self.all().values()}
            for address in set(members.addresses) - known:
                self.start_dialling(address)
        if members.checksum == self._members.checksum:
            self._listed_at.update(dict.fromkeys(self._members.addresses or [], self._loop.time()))

    def _forget_nodes_at(self, address: str, but: NodeId | None) -> None:
        for node in [node for node, head in self.heads.items() if head.dialled == address and node != but]:
            self._lost_heads[address] = self._loop.time()
            self._drop(node)
        for node in [node for node, link in self.by_node.items() if link.dialled == address and node != but]:
            now = self._loop.time()
            self._gone = [*(each for each in self._gone if now < each[1] + NO_NODES_S), (self.by_node[node], now)]
            self._ended |= {node} & self._outputs.keys()
            self._listener.disconnected(self._drop(node), gone=True)
        for node in [node for node, link in self._left_out.items() if link.dialled == address and node != but]:
            self._ended |= {node} & self._outputs.keys()
            self._listener.disconnected(self._left_out.pop(node), gone=True)

    def _drop(self, node: NodeId) -> Link:
        link = self.heads.pop(node, None) or self.by_node.pop(node)
        control, link.control = link.control, None
        if control:
            control.abort()
        self._members = Members(0, [])  # the next list is read afresh, in case it names the node by another address
        return link


def _user() -> str:
    with contextlib.suppress(KeyError, OSError):  # a container's user may have no name
        return getpass.getuser()
    return str(os.getuid())
