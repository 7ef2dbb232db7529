"""What a launcher in the caller's own process needs to know, to add nodes and replace them. It has its own thread."""

from treefold._driver.links import Link
from treefold._driver.loop import LoopThread
from treefold._driver.session import Session
from treefold._engine.core.demand import cores_wanted


class Shortage:
    def __init__(self, session: Session, loop: LoopThread) -> None:
        self._session, self._loop = session, loop

    def cores_wanted(self) -> int:
        """Beyond those that the jobs can use now."""
        workers = {link.facts.address: link.facts.workers for link in self._links() if not link.is_leaving}
        return cores_wanted(self._session.heads.needs(), workers)

    def answering(self) -> set[str]:
        return {link.facts.address for link in self._links()}

    def dial(self, address: str) -> None:
        self._loop.post(self._session.links.start_dialling, address)

    def _links(self) -> list[Link]:
        return [link for link in [*self._session.links.by_node.values()] if link.control and not link.silent]
