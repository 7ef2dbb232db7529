"""One driver's large inputs leave one job at a time, so that the first job maps while the next one's travel."""

from dataclasses import dataclass

from treefold._engine.core.messages import Admit, JobId

LEAST_TRANSFER_S = 0.1
MOST_IDLE_S = 0.5  # after which a job that sends nothing, say for lack of memory on the nodes, holds up no other
LEAST_SHARE = 1 / 4  # a job with less of the sender's bytes would lose much by waiting, and takes little from it


@dataclass
class _Sender:
    priority: int
    nbytes: int
    sent_at: float
    sent_bytes: int = 0


class Uplink:
    def __init__(self) -> None:
        self.senders: dict[JobId, _Sender] = {}

    def note_start(self, admit: Admit, link_rate: float, now: float) -> None:
        if (nbytes := sum(admit.buffer_sizes)) >= LEAST_TRANSFER_S * link_rate:
            self.senders[admit.job] = _Sender(admit.priority, nbytes, now)

    def note_sent(self, job: JobId, nbytes: int, now: float) -> None:
        """So many in all."""
        if nbytes > (sender := self.senders[job]).sent_bytes:
            sender.sent_bytes, sender.sent_at = nbytes, now

    def release(self, job: JobId) -> None:
        """It has ended, or one node has all its inputs. The slowest is not waited for."""
        del self.senders[job]

    def holds_up(self, admit: Admit, now: float) -> bool:
        return any(
            sender.priority >= admit.priority
            and now - sender.sent_at < MOST_IDLE_S
            and sum(admit.buffer_sizes) >= LEAST_SHARE * sender.nbytes
            for sender in self.senders.values()
        )
