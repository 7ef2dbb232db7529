"""Why a job cannot run on some nodes, as far as that shows before it starts."""

from treefold import _errors as errors
from treefold._engine.core.messages import Admit
from treefold._engine.core.node.ledger import buffer_bytes, least_bytes, usable_bytes
from treefold._sizes import format_size


def refusal(admit: Admit, nodes: list[tuple[int, int]]) -> errors.JobError | None:
    """The error for a job that fits on none of these nodes, each given as its memory and its number of GPUs."""
    memories = [memory for memory, gpus in nodes if gpus >= admit.gpus]
    if not memories:
        most = max(gpus for _, gpus in nodes)
        holder = "the node has" if len(nodes) == 1 else "the nodes have at most" if most else "the nodes have"
        return errors.EnvironmentMismatch(
            f"the job asks for gpus_per_worker={admit.gpus:g}, but {holder} {most or 'no'} GPU{'s' * (most > 1)}."
            " A node has those in its CUDA_VISIBLE_DEVICES, or else all of its machine's"
        )
    need, usable = least_bytes(admit) + buffer_bytes(admit), usable_bytes(max(memories))
    if need <= usable:
        return None
    room = f"the largest node has {format_size(usable)} for jobs, out of {format_size(max(memories))}"
    if need - admit.item_bytes <= usable:
        return errors.OutOfMemory(
            f"the job needs {format_size(need)} on a node to run one item, of which memory_per_item is"
            f" {format_size(admit.item_bytes)}, but {room}"
        )
    return errors.InputTooLarge(
        f"the job needs {format_size(need)} on a node ({format_size(sum(admit.buffer_sizes))} of shared"
        f" inputs, {format_size(admit.private_bytes + admit.item_bytes)} in each worker and"
        f" {format_size(admit.page_bytes)} of items at a time), but {room}"
    )
