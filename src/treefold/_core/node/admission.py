"""Which queued jobs a node takes on. Those that do not fit together wait their turn, and none starves."""

import math
from collections.abc import Callable

from .ledger import Ledger, least_bytes
from .room import Room
from .tenant import Tenant

_QUEUED = ("asked", "waiting")


class Admission:
    def __init__(self, usable: int, ledger: Ledger, room: Room) -> None:
        self._usable, self._ledger, self._room = usable, ledger, room

    def admit_in_turn(self, tenants: list[Tenant], silent: list[Tenant], admit: Callable[[Tenant], None]) -> bool:
        """Admit those that fit. True if one only needs running tasks to give back their memory."""
        if all(tenant.state not in _QUEUED for tenant in tenants):
            return False
        is_silent, free, unpromised = set(silent), self._room.free_bytes(), self._unpromised_bytes(tenants, silent)
        # A job may pass one that waits only if that one could run beside all that have passed it.
        for_passers = math.inf
        for position, tenant in enumerate(tenants):
            if tenant.state not in _QUEUED:
                continue
            new, working = self._ledger.new_bytes(tenant.keys) + tenant.unnamed_bytes, tenant.working_bytes
            if tenant.unnamed_bytes and new + working > free:
                pass  # its names may show that the blocks are here already
            elif least_bytes(tenant.admit) > for_passers or self._input_bytes(tenant) + working > unpromised:
                tenant.state = "waiting"
            elif self._room.make(new, tenant, silent):
                admit(tenant)
                for_passers -= least_bytes(tenant.admit)
                free, unpromised = self._room.free_bytes(), self._unpromised_bytes(tenants, silent)
            else:
                return True
            if tenant.state == "waiting" and tenant not in is_silent and for_passers == math.inf:
                passers = (other for other in tenants[position:] if other.admitted)
                for_passers = self._usable - sum(least_bytes(other.admit) for other in (tenant, *passers))
        return False

    def _input_bytes(self, tenant: Tenant) -> int:
        return self._ledger.unpinned_bytes(tenant.keys) + tenant.unnamed_bytes

    def _unpromised_bytes(self, tenants: list[Tenant], silent: list[Tenant]) -> float:
        """A job that is alone may always try. What a silent driver's job holds can go to disk."""
        active = {tenant for tenant in tenants if tenant.admitted}.difference(silent)
        idle_bytes = sum(sum(other.admit.buffer_sizes) for other in silent if other.admitted)
        promised = self._ledger.pinned_bytes - idle_bytes + sum(t.unnamed_bytes + t.working_bytes for t in active)
        return self._usable - promised if active else math.inf
