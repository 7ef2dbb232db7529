"""How fast the driver's link is at least. It sets the sizes of chunks, and lasts from call to call.

A broadcast's own rate will not do: small chunks keep that low, and it would then choose small chunks again. This
counts only the time in which TCP had bytes under way.
"""

from treefold._engine.core.messages import JobId
from treefold._engine.wire.channel import Busy, Channel

TELLING_BYTES = 4 << 20  # a link may let less through in a burst
TICK_S = 0.004  # of the kernel's clock


class LinkGauge:
    def __init__(self) -> None:
        self.rate = 0.0
        """Bytes a second, or 0 until a job has sent enough."""
        self._samples: dict[JobId, dict[Channel, tuple[Busy, Busy]]] = {}

    def begin(self, job: JobId) -> None:
        self._samples[job] = {}

    def sent(self, job: JobId, channel: Channel) -> None:
        """From any thread, after it has answered a request for chunks."""
        if (samples := self._samples.get(job)) is not None:
            now = channel.busy()
            samples[channel] = samples[channel][0] if channel in samples else now, now

    def end(self, job: JobId) -> None:
        """The slowest connection counts, since another may lead to a node on this machine.

        A busy machine is late to acknowledge. So only a link that was mostly in use can lower the rate.
        """
        found = []
        for first, last in [*self._samples.pop(job, {}).values()]:
            nbytes, busy_s = last.nbytes - first.nbytes, last.seconds - first.seconds
            if nbytes >= TELLING_BYTES and last.seconds:  # an old kernel does not say
                was_idle = 2 * busy_s < last.at - first.at
                found.append(max(nbytes / (busy_s + TICK_S), self.rate * was_idle))
        self.rate = min(found, default=self.rate)
