"""The errors that treefold raises itself. An exception from user code keeps its own type."""


class JobError(Exception):
    """A job could not give its result."""


class ClusterUnreachable(JobError, ConnectionError):
    """No node answered at the cluster's addresses, or fewer than `min_nodes` did."""


class AuthenticationFailed(ClusterUnreachable):
    """The cluster key is missing, too short, or not the one that the nodes hold."""


class EnvironmentMismatch(JobError):
    """No node has the caller's Python and libraries, or `verify` found that a worker computes other values."""

    _is_in_a_value = False
    """Whether `verify` found it, so that the run's other values are in doubt too."""


class NotSerializable(JobError, TypeError):
    """`fn`, `op`, an item or a result cannot travel between processes."""


class ImpureFunction(JobError):
    """`fn` or `op` wrote to what `scratch=` does not list, or drew numbers that the item had not seeded."""


class NotAssociative(JobError):
    """`op` gives another value in the tree than in a serial loop."""


class InputChanged(JobError):
    """An input was seen to change while the job still needed it."""


class InputTooLarge(JobError):
    """The job's inputs fit in no node's memory."""


class OutOfMemory(JobError):
    """An item, a merge or `memory_per_item` is too large for every node, or the result for the caller."""


class WorkerCrashed(JobError):
    """One item or one merge kept killing its worker."""

    item_index: int | None = None


class NoNodesLeft(JobError):
    """Every node has refused connections for a minute, or none has answered for three."""


class NoProgress(JobError):
    """The nodes answer, but the job's data cannot get through. Or they are lost faster than the job advances."""


class JobTimeout(JobError, TimeoutError):
    """The job did not finish within `timeout`."""


class JobCancelled(JobError):
    """Someone ended the job with `treefold cancel`."""


class RemoteError(JobError):
    """User code raised an exception that cannot be rebuilt in the caller's process."""


class Unguarded(JobError):
    """Code has to run again, and no tracer can keep it from changing files. Users catch it as a `JobError`."""
