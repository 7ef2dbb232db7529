"""What the caller and its workers exchange beside pickles. It all loads without any of the user's code."""

from typing import Any, NamedTuple

from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._shipping.pack.packages import Builds
from treefold._shipping.pack.packet import Packet, Payload
from treefold._shipping.pack.patches import Patch
from treefold._shipping.pack.persistence import Persistence
from treefold._shipping.pack.settings import Settings
from treefold._shipping.pack.unsent_classes import Descriptions
from treefold._shipping.pack.working_folder import Standpoint


class Manifest(NamedTuple):
    """What a job's first buffer holds."""

    threads: int
    files: Payload
    search_path: list[str]
    settings: Settings
    standpoint: Standpoint
    parts: list[Packet]
    inline_items: range | bytes | None
    """A range, or the one page of a job with a few tiny items."""
    builds: Builds
    page_items: int
    item_count: int
    check_op: bool
    check_fn: bool
    most_fills_told: int
    """How many of a cached function's entries a worker has compared with the others', beyond those that it keeps."""
    verified: list[int]
    patches: list[Patch]
    unsent_classes: Descriptions
    ignored_files: IgnoredFiles
    kept_outputs: list[str]
    """Of the caller's earlier calls: the files that were emptied and kept open, and the caches that set up outputs."""
    persistence: Persistence
    figures: list[int | str]
    """Those that the caller has open in pyplot."""
    out: Any = None
    """A `_ops.wanted.Expected`, if the call has `out=`."""

    def streamed_buffers(self) -> list[int]:
        """By their numbers in the job, in which this is the first."""
        payloads = (part.regions[number] for part in self.parts for number in part.streamed if number >= 0)
        return [1 + each for each in payloads if isinstance(each, int)]


class Imports(NamedTuple):
    """What a worker needs in order to import a job's libraries before the manifest has come."""

    libraries: list[str]
    threads: int
    own_modules: frozenset[str]
    """Those of the user's, whose files come with the inputs."""
    search_path: list[str]
    variables: dict[str, str | None]
    settings: Settings
