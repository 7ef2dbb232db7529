"""Which queued jobs a node takes on. Those that do not fit together wait their turn, and none starves."""

from collections.abc import Callable

from .ledger import Ledger, least_bytes
from .room import Room
from .tenant import Tenant


class Admission:
    def __init__(self, usable: int, ledger: Ledger, room: Room) -> None:
        self._usable, self._ledger, self._room = usable, ledger, room

    def admit_in_turn(self, tenants: list[Tenant], silent: list[Tenant], admit: Callable[[Tenant], None]) -> bool:
        """Admit those that fit. True if one only needs running tasks to give back their memory."""
        for position, tenant in enumerate(tenants):
            if tenant.state not in ("asked", "waiting"):
                continue
            new = self._ledger.new_bytes(tenant.keys) + tenant.unnamed_bytes
            if tenant.unnamed_bytes and new + tenant.working_bytes > self._room.free_bytes():
                continue  # its names may show that the blocks are here already
            if not self._fits(tenant, tenants, silent) or self._would_starve(tenants, position, silent):
                tenant.state = "waiting"
            elif self._room.make(new, tenant, silent):
                admit(tenant)
            else:
                return True
        return False

    def _fits(self, tenant: Tenant, tenants: list[Tenant], silent: list[Tenant]) -> bool:
        """Beside what the others were promised. What a silent driver's job holds can go to disk."""
        active = [other for other in tenants if other.admitted and other not in silent]
        idle_bytes = sum(sum(other.admit.buffer_sizes) for other in silent if other.admitted)
        promised = self._ledger.pinned_bytes - idle_bytes + sum(t.unnamed_bytes + t.working_bytes for t in active)
        inputs = self._ledger.unpinned_bytes(tenant.keys) + tenant.unnamed_bytes
        return not active or promised + inputs + tenant.working_bytes <= self._usable

    def _would_starve(self, tenants: list[Tenant], position: int, silent: list[Tenant]) -> bool:
        """A job may pass one that waits only if that one could run beside all that have passed it."""
        for index, ahead in enumerate(tenants[:position]):
            if ahead.state == "waiting" and ahead not in silent:
                passers = [tenants[position], *(other for other in tenants[index:] if other.admitted)]
                return sum(least_bytes(tenant.admit) for tenant in (ahead, *passers)) > self._usable
        return False
