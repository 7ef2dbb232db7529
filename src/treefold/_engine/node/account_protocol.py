"""What a root node and the nodes of its accounts say to each other. An account can make its node say anything."""

from treefold._engine.core.messages import JobId, Message
from treefold._engine.core.node.allowances import Allowance, Use
from treefold._engine.wire.protocol import AskOverview, Drain, Members, NodeSize, Overview


class Terms(Message):
    """On the standard input of an account's node."""

    key: str
    control_fd: int
    connections_fd: int
    secrets: tuple[bytes, bytes]
    """Of the control connection, from the root node and to it."""
    listens_at: tuple[str, int]
    workers: int
    memory: int
    rack: str


class Roll(Message):
    """The cluster, as the root node knows it."""

    address: str
    members: Members
    sizes: list[NodeSize]
    most_nodes: int


class CancelFor(Message):
    call: JobId
    by: str


class HasRuns(Message):
    """Whether any is unfinished. If so, the root node starts this one again when it starts itself."""

    is_so: bool


RootSays = Roll | Allowance | AskOverview | CancelFor | Drain
AccountSays = Use | Overview | HasRuns
