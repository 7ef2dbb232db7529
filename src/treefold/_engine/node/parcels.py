"""The bytes of the parcels that a node keeps: it stores, serves and fetches them. `_engine/core/node/store` decides."""

import contextlib
import functools
import time
from collections.abc import Callable

from treefold._engine.core.messages import DRIVER, DriverId, JobId, NodeId, Peer
from treefold._engine.core.node.commands import FetchParcels, ValueId
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.parcels import Parcel, Source
from treefold._engine.core.timings import DRIVER_PATIENCE_S, HEIRS_PATIENCE_S
from treefold._engine.node.arena import Segment, check_on_disk
from treefold._engine.node.client import Client
from treefold._engine.node.disk import BadReadBack, NoRoom
from treefold._engine.node.owners import Owners
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.laters import saying_later
from treefold._engine.wire.pool import Cancelled, Scope, in_background
from treefold._engine.wire.protocol import Done, Later, Locate, Located, PullParcel
from treefold._engine.wire.streams import pull_value, send_value
from treefold._system.libc import prefault


class Parcels:
    def __init__(self, node: NodeId, scheduler: Scheduler, owners: Owners, segments: dict[ValueId, Segment]) -> None:
        self._node, self._scheduler, self._store = node, scheduler, scheduler.store
        self._owners, self._segments, self.at_hand = owners, segments, scheduler.store.at_hand

    def find(self, driver: DriverId, parcel: Parcel) -> Segment | None:
        """From any thread."""
        return self._segments.get(self._store.parcels(driver).get(parcel, 0))

    def is_on_disk(self, driver: DriverId, parcel: Parcel) -> bool:
        return bool((segment := self.find(driver, parcel)) and segment.on_disk)

    def overview(self, client: Client) -> dict[str, int]:
        parcels = self._store.parcels(client.id)
        nbytes = sum(parcel.nbytes for parcel in parcels)
        return {
            "values": sum(parcel.stop - parcel.start for parcel in parcels),
            "bytes": nbytes,
            "disk_bytes": nbytes - sum(map(self._scheduler.ledger.in_memory, parcels.values())),
            "fetched_bytes": client.parcel_bytes_fetched,
        }

    def keep(self, client: Client, value: ValueId, parcel: Parcel, segment: Segment) -> None:
        if client.scope.cancelled.is_set():  # If its driver is back, workers have other files.
            self._store.abandon(value)
        elif self._store.stored(value, parcel):
            self._segments[value] = segment

    def keep_inline(self, client: Client, parcel: Parcel, stored: bytearray) -> None:
        self.keep(
            client, self._scheduler.place_parcel(client.id, parcel.nbytes)[0], parcel, Segment(memoryview(stored))
        )

    def copy(self, command: FetchParcels, client: Client) -> None:
        def fetch_all() -> None:
            unreached: set[Peer] = set()
            for parcel, source in command.sources:
                with contextlib.suppress(NoRoom, OSError):
                    if source not in unreached and not self._fetch(client, parcel, source, client.scope):
                        unreached.add(source)
                self._owners.post(None, functools.partial(self._store.not_fetched, client.id, parcel))

        try:
            in_background(fetch_all)
        except RuntimeError:  # no thread can start
            for parcel, _ in command.sources:
                self._store.not_fetched(client.id, parcel)

    # On other threads

    def allocate(self, client: Client, parcel: Parcel, value: ValueId, on_disk: bool) -> Segment:
        """The place that the scheduler has given. `keep` or `abandon` follows."""
        try:
            return client.storage.allocate_value(parcel.nbytes, on_disk)
        except BaseException:
            self.abandon(value)
            raise

    def abandon(self, value: ValueId) -> None:
        self._owners.post(None, lambda: self._store.abandon(value))

    def gather(
        self, client: Client, job: JobId, page: int, scope: Scope, retry: Callable[[Callable[[], None]], None]
    ) -> list[Parcel]:
        """Returns once those of a page's items are here. The driver answers only when none is lost."""
        sources: list[Source] = []
        failed: list[Source] = []

        def locate() -> None:
            with client.pool.channel(Peer(DRIVER), DRIVER_PATIENCE_S, scope) as channel:
                channel.send(Locate(job, page, self._node, failed))
                while isinstance(answer := channel.receive(), Later):
                    pass
                if not isinstance(answer, Located):
                    raise BadFrame(f"{type(answer).__name__} came for a page's parcels")
            sources[:] = answer.sources

        while True:
            retry(locate)
            lacking = (
                each
                for each in sources
                if not (self.find_sound(client.id, each[0]) or self._fetch(client, *each, scope))
            )
            if not (first := next(lacking, None)):
                return [parcel for parcel, _ in sources]
            failed[:] = [first]

    def find_sound(self, driver: DriverId, parcel: Parcel) -> Segment | None:
        """One that its disk does not give back counts as lost, and so is fetched or made again."""
        try:
            check_on_disk(filter(None, [segment := self.find(driver, parcel)]))
        except BadReadBack:
            self._owners.ask(None, lambda: self._store.lacks(driver, [parcel] * (self.find(driver, parcel) is segment)))
            return None
        return segment

    def serve(self, channel: Channel, request: PullParcel) -> None:
        with saying_later(channel) if self.is_on_disk(request.driver, request.parcel) else contextlib.nullcontext():
            segment = self.find_sound(request.driver, request.parcel)
        if not segment:
            return channel.send(Done())
        return send_value(channel, [segment.view], request, lambda _: self._store.note_sending(time.monotonic()))

    def _fetch(self, client: Client, parcel: Parcel, source: Peer, scope: Scope) -> bool:
        scope.check()
        if source.id == self._node:
            return False
        value, on_disk = self._owners.ask(None, lambda: self._scheduler.place_parcel(client.id, parcel.nbytes))
        segment = self.allocate(client, parcel, value, on_disk)
        try:
            if segment.is_fresh and not on_disk:  # or the range would have small pages for all its later values too
                prefault(segment.view)
            request = PullParcel(client.id, parcel)
            if not pull_value(client.pool, source, request, HEIRS_PATIENCE_S, scope, lambda _: segment.view).value:
                raise FileNotFoundError
            segment.seal()
        except BaseException as error:
            self.abandon(value)
            if scope.cancelled.is_set():
                raise Cancelled from None
            if isinstance(error, OSError):
                return False
            raise
        client.parcel_bytes_fetched += parcel.nbytes
        self._owners.ask(None, lambda: self.keep(client, value, parcel, segment))
        return True
