"""The real coordinator, with the timers of `_driver/run`. The processor time that it takes advances its clock."""

import time
from collections import Counter, deque

import msgspec

from treefold._driver import reporting, run
from treefold._engine.core.job.coordinator import TICK_S, Coordinator, Fail, Send
from treefold._engine.core.job.costs import ItemTimes
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.job.reduction import CollectRoot
from treefold._engine.core.messages import DRIVER, Beat, Names, Status
from treefold._engine.core.timings import PING_S
from treefold._engine.wire import lag

from .nodes import JOB

RECEIVE_S, SEND_S = 45e-6, 25e-6  # assumed for a message's socket, cipher and asyncio, which do not run here
ONE_WAY_S = 0.0005
RACK_NODES = 50

decode = msgspec.msgpack.Decoder(Status | Beat).decode


class Driver:
    def __init__(self, cluster, hint, speed, evictions=()):
        """A second of processor time is `speed` seconds on its clock. Each eviction is a time and a node."""
        self._evictions = deque(evictions)
        self._cluster, self._speed, self._nodes = cluster, speed, {node.name: node for node in cluster.nodes}
        self.now, self.turns_s = 0.0, []
        self.spent_s, self.longest_s, self.counts = Counter(), Counter(), Counter()
        self.coordinator = Coordinator(cluster.admit, 0.0, Policy(costs=hint), link_rate=cluster.link_rate)
        self._tally = reporting.Tally(0.0, item_times=ItemTimes(cluster.count))
        self._decide_at, self._glance_at, self._ping_at, self._lag_at = 0.0, run.GLANCE_S, PING_S, lag.SAMPLE_EVERY_S
        self._delays, self._lag_s = deque([0.0] * lag.SAMPLES, lag.SAMPLES), 0.0
        self._has_round = False

    def run(self):
        """Until every node has been sent its part in the round."""
        cluster = self._cluster
        for node in cluster.nodes:
            self._work("connect", self._connect, node, extra_s=SEND_S)
        self._work("connect", self.coordinator.named, Names(JOB, 0, bytes(2048)))
        while not self._has_round:
            while not cluster.statuses and self.now < (due := min(self._decide_at, self._lag_at)):
                self.now = max(self.now, min(due, cluster.events[0][0]))
                cluster.run_until(self.now)
            cluster.run_until(self.now)
            before_s = self.spent_s.total()
            self._turn()
            self.turns_s.append(self.spent_s.total() - before_s)

    def _turn(self):
        while self._evictions and self._evictions[0][0] <= self.now:
            new = self._cluster.replace(self._evictions.popleft()[1], self.now)
            self._nodes[new.name] = new
            self._work("connect", self._connect, new, extra_s=SEND_S)
        while self._cluster.statuses:
            node, data = self._cluster.statuses.popleft()
            self._work("hear", self._hear, node, data, extra_s=RECEIVE_S)
            self.counts["bytes heard"] += len(data)
        if self.now >= self._lag_at:
            self._sample_lag()
        if self.now >= self._ping_at:
            self._ping_at = self.now + PING_S
            self._work("ping", int, extra_s=SEND_S * len(self._nodes))
        if self.now >= self._decide_at:
            self._decide()

    def _work(self, name, function, *arguments, extra_s=0.0):
        began, result = time.thread_time(), function(*arguments)
        seconds = time.thread_time() - began + extra_s
        self.counts[name] += 1
        self.spent_s[name] += seconds
        self.longest_s[name] = max(self.longest_s[name], seconds)
        self.now += seconds * self._speed
        return result

    def _connect(self, node):
        address, workers = f"10.0.{node.at >> 8}.{node.at & 255}:7420", self._cluster.workers  # never dialled
        rack = f"r{node.at // RACK_NODES:03}"
        self.coordinator.node_connected(node.name, address, workers, workers << 32, self.now, rack=rack)

    def _hear(self, node, data):
        if isinstance(message := decode(data), Beat):
            self.coordinator.heard_beat(node, message, self.now)
            return
        self.coordinator.heard(node, message, self.now)
        self._decide_at = min(self._decide_at, self.now + run.DECIDE_S_PER_NODE * max(len(self._nodes) - 20, 0))
        self._tally.item_times.add(self.coordinator.members[node].heard.timings)

    def _sample_lag(self):
        """As `Lag` does. A driver that runs late excuses its nodes' silence."""
        self._delays.append(self.now - self._lag_at)
        decayed_s = self._lag_s * 0.5 ** (lag.SAMPLE_EVERY_S / lag.HALF_LIFE_S)
        self._lag_s = max(sorted(self._delays)[-lag.SAMPLES // 4], decayed_s)
        self._lag_at = self.now + lag.SAMPLE_EVERY_S
        self.coordinator.lags(DRIVER, self._lag_s)

    def _decide(self):
        now, self._decide_at = self.now, self.now + TICK_S
        for command in self._work("decide", self.coordinator.decide, now):
            if isinstance(command, Send):
                self._work("send", msgspec.msgpack.encode, command.message, extra_s=SEND_S)
                self._nodes[command.node].post(command.message, self.now + ONE_WAY_S)
            elif isinstance(command, Fail):
                raise command.error
            self._has_round |= isinstance(command, CollectRoot)
        self._decide_at = min(self._decide_at, self.now + self.coordinator.due_in_s)
        if now >= self._glance_at:
            self._glance_at = now + run.GLANCE_S
            self._work("progress", reporting.progress, self.coordinator, self._tally, now)
