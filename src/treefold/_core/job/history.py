"""What the jobs of one call know together. A call with a checkpoint has many, and each is too short to judge by."""

from dataclasses import dataclass, field

from .kinds import Kind


@dataclass
class History:
    kind: Kind | None = None
    """That of the nodes whose values count."""
    fit_addresses: set[str] = field(default_factory=set)
    """Those at which a node could run the call. They are waited for while they restart."""
