"""The one interface between a way of starting nodes and the group that runs them."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from treefold._launch.slurm_job import Machine

LOGGED_IN = "treefold has logged in"


@dataclass(frozen=True)
class Launch:
    """A command that starts a node, here or on another machine, and passes its standard input on to it."""

    name: str
    command: Sequence[str]
    machines: Mapping[str, Machine] = field(default_factory=dict)
    """By name, if it starts a node on each of several."""
    gateway: str = ""
    """A server that takes few logins at once. The command prints `LOGGED_IN` when it is through."""
    delay_s: float = 0.0
    login: str = ""
    """A name, if its node may outlive the command. To run that again with no input ends the node, and starts none."""

    @property
    def nodes(self) -> list[str]:
        return [*self.machines] or [self.name]

    def split(self, line: str) -> tuple[str, str]:
        """A label that is the same for all of one node's lines, and the rest of a line that the command printed."""
        return "", line

    def ended_nodes(self, line: str) -> dict[str, str]:
        """The nodes that this line says have ended, each with the cause."""
        return {}

    def retry(self, output: str, status: int) -> list["Launch"]:
        """What to try in its place, if it has ended with this output and status before its nodes had started."""
        return []

    def restart(self, address: str, output: str) -> "Launch | None":
        """What starts its node again at that address, if the command has ended with no word of the node's end."""
        return None
