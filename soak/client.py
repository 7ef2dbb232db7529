"""A driver that sends random jobs through the public API, and records what it sent and what came back."""

import argparse
import contextlib
import dataclasses
import faulthandler
import functools
import itertools
import json
import os
import random
import secrets
import signal
import socket
import sys
import threading
import time
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import wait
from pathlib import Path
from typing import Any

import numpy as np

import treefold
from soak import features, jobs, outputs, work
from soak.attempts import attempt, first_host
from soak.chains import Chain
from soak.history import AFTERMATH_S, describe_error
from soak.record import Recorder, fingerprint
from soak.slow_reader import SlowReader
from soak.targets import Target

MOST_AT_ONCE = 3
TICK_S = 0.5
STATUS_S = 2.0
METERED_GAP_S = 0.5
CHAIN_SHARE, CHAIN_END_SHARE = 0.4, 0.05
NEIGHBOURS_SHARE = 0.4
LEAST_NODES_TO_HOLD_ONE = 3  # a verdict on a bad item needs two others
UNFINISHED = "unfinished.json"
BALLAST_BYTES = 256 * jobs.MIB


class Client:
    def __init__(
        self,
        cluster: treefold.Cluster,
        record: Recorder,
        seed: int,
        metered: bool,
        folder: str | None,
        saves: Path | None,
        file: Path | None,
        outputs_top: Path | None,
        long: bool,
        targets_top: Path | None,
        rows: Path | None = None,
        is_live: bool = False,
    ) -> None:
        self._rows = None if metered else rows
        if self._rows:
            sys.stdout = self._reader = SlowReader(self._rows)
        self._file, self._outputs_top, self._targets_top = file, outputs_top, None if metered else targets_top
        self._chain, self._targets = Chain(cluster, record, folder, is_live), dict[int, Target]()
        usual = jobs.draw_saved if saves else jobs.draw_long if long else jobs.draw
        self._saves, self._draw = saves, jobs.draw_metered if metered else usual
        self._cluster, self._record, self._metered, self._folder = cluster, record, metered, folder
        self._rng = random.Random(seed)
        self._numbers = itertools.count()
        self._recipe: jobs.Spec | None = None
        self._model = np.empty(0, np.uint64)
        self._records_recipe: jobs.Spec | None = None
        self._records: list[tuple[int, np.ndarray]] = []
        self._first_host: Path | None = None
        self._largest_node_bytes = 0
        while not self._largest_node_bytes:
            self.record_status()

    def record_status(self) -> None:
        asked_at, nodes = time.time(), self._cluster.status()
        self._largest_node_bytes = max([self._largest_node_bytes, *(node.get("memory_bytes", 0) for node in nodes)])
        self._record("status", asked_at=asked_at, nodes=nodes)
        if sum("error" not in node for node in nodes) < LEAST_NODES_TO_HOLD_ONE:
            self._free_the_held_node()

    def _free_the_held_node(self) -> None:
        if self._first_host:
            self._first_host.unlink(missing_ok=True)

    def run_batch(self) -> None:
        """Start a few jobs, changing the model and the records in place between them, and wait for all."""
        waiters = []
        for place, spec in enumerate(self._next_batch()):
            spec["priority"] = place * (spec["seed"] % 3 == 0)  # so that it overtakes those that are running
            if self._file:
                self._write_file(spec, str(spec["seed"]))
            self._change_model(spec["model"])
            self._change_records(spec["records"] or self._records_recipe)
            waiters += self._call(spec)
        self._invert_inputs()  # jobs that are still running have to use their snapshots
        for waiter in waiters:
            waiter.join()
        self._invert_inputs()
        time.sleep(METERED_GAP_S if self._metered else self._rng.uniform(0, 0.3))

    def _next_batch(self) -> Iterator[jobs.Spec]:
        if self._rows and self._draw is jobs.draw_long and self._rng.random() < NEIGHBOURS_SHARE:
            yield from features.draw_neighbours(self._rng, self._recipe)
            return
        for _ in range(1 if self._metered or self._saves else self._rng.randint(1, MOST_AT_ONCE)):
            spec = self._next_spec()
            yield features.draw_crowding(self._rng, spec) if self._rows else spec

    def _next_spec(self) -> jobs.Spec:
        """It may make or release persisted values, while the batch's earlier jobs are reading them."""
        rng, last = self._rng, (self._recipe, self._records_recipe)
        if not self._targets_top:
            return self._draw(rng, *last)
        if rng.random() < CHAIN_END_SHARE:
            self._chain.release()
        if self._draw is jobs.draw and rng.random() < CHAIN_SHARE:
            self._chain.grow_to(features.draw_chain(rng, self._chain.recipe))
            return features.draw_ways(rng, jobs.draw(rng, *last, self._chain.recipe))
        return features.draw_ways(rng, self._draw(rng, *last))

    def resume(self) -> None:
        """Repeat the call in which the last driver with this folder was killed."""
        if self._saves and (unfinished := self._saves / UNFINISHED).exists():
            spec = json.loads(unfinished.read_text())
            self._recipe, self._model = spec["model"], jobs.make_model(spec["model"])
            time.sleep(AFTERMATH_S)  # the dead driver's attempts would look like overlaps
            if self._file and spec["seed"] % 3 == 0:
                unfinished.unlink()  # a kill must not leave it beside another file
                self._write_file(spec, f"{spec['file']} changed")
            self._call(spec)

    def _write_file(self, spec: jobs.Spec, text: str) -> None:
        spec["file"] = text
        self._file.write_text(text)

    def _invert_inputs(self) -> None:
        for array in [self._model, *(record for _, record in self._records)]:
            np.invert(array, out=array)

    def _change_records(self, recipe: jobs.Spec | None) -> None:
        if recipe is not self._records_recipe and recipe["edits"]:
            jobs.edit_record(self._records, recipe["edits"][-1])
        elif recipe is not self._records_recipe:
            self._records = jobs.make_records(recipe)
        self._records_recipe = recipe

    def _change_model(self, recipe: jobs.Spec) -> None:
        if recipe is not self._recipe and recipe["edits"]:
            jobs.edit(self._model, recipe["edits"][-1])
        elif recipe is not self._recipe:
            self._model = jobs.make_model(recipe)
        self._recipe = recipe

    def _call(self, spec: jobs.Spec) -> list[threading.Thread]:
        """Returns the thread that waits for the job, if it is still running."""
        captured = spec | {"file": ""}  # only the file itself may show that it has changed
        own = {"add": treefold.add, "window": treefold.Window, "read_file": self._file.read_text if self._file else str}
        model = treefold.stream(self._model) if spec["stream"] else self._model
        records = self._chain.items() if spec["chain"] else self._records
        if has_persisted_stations := spec["chain"] and spec["kind"] == "stations":
            records = self._chain.items_with_stations()
        else:
            own["stations"] = self._chain.stations
        fn, op, items, initial, scratch, on_error = jobs.build(captured, model, records, **own)
        work.latest_seed = spec["seed"]
        fn = functools.partial(work.with_the_calls_global, spec["seed"], fn)
        if folder := outputs.folder_for(self._outputs_top, spec):
            fn = functools.partial(outputs.writing, folder, captured, fn)
        if self._rows and spec["habit"] not in work.REFUSED_HABITS:
            fn = functools.partial(outputs.printing, spec["seed"], fn)
        fn = functools.partial(attempt, self._folder, captured, fn)
        if has_persisted_stations:
            fn = functools.partial(work.with_persisted_stations, fn)
        if spec["trouble"] == "too large":  # pages that are never written cost this process nothing
            ballast = [np.zeros(BALLAST_BYTES, np.uint8) for _ in range(self._largest_node_bytes // BALLAST_BYTES + 1)]
            fn = functools.partial(work.hold, ballast, fn)
        timeout = spec["stop_after_s"] if spec["trouble"] == "timeout" else None
        options = {**initial, "timeout": timeout, "rebalance": spec["rebalance"], "priority": spec["priority"]}
        options |= {"check_op": op not in work.GROUPING_OPS, "costs": jobs.costs(spec), "scratch": scratch}
        options |= {"on_error": on_error, "checkpoint": self._saves if spec["saved"] else None}
        number = next(self._numbers)
        if self._folder and spec.get("has_neighbour"):
            self._first_host = first_host(self._folder, spec["seed"])
        if spec.get("slow_reader"):
            self._reader.stalls_at.add(f"{spec['seed']} {spec['count'] - 1}")
        if spec["out"]:
            self._targets[number] = Target(self._targets_top, spec)
            options["out"] = self._targets[number].array
        self._record("call", call=number, spec=spec)
        reduce = functools.partial(self._reduce_here, number) if spec["imap"] else self._cluster.map_reduce
        if spec["blocking"] and spec["trouble"] == "cancel":
            self._interrupt(number, spec, functools.partial(reduce, fn, op, items, **options))
            return []
        if spec["imap"]:
            self._record_ending(number, spec, functools.partial(reduce, fn, op, items, **options))
            if spec["trouble"] != "too large":
                self._record_report(number, self._cluster.last_report)
            return []
        if spec["blocking"]:
            updates: list[treefold.Progress] = []

            def note(update: treefold.Progress) -> None:
                if update.items_saved > (updates[-1].items_saved if updates else 0):
                    self._record("saved", call=number, items=update.items_saved)
                updates.append(update)

            call = functools.partial(self._cluster.map_reduce, fn, op, items, progress=note, **options)
            with self._unfinished(spec):
                self._record_ending(number, spec, call)
            self._record("progress", call=number, updates=[(each.phase, each.items_done) for each in updates])
            if spec["trouble"] != "too large":
                self._record_report(number, self._cluster.last_report)
            return []
        try:
            job = self._cluster.submit(fn, op, items, **options)
        except Exception as error:
            self._record_error(number, error)
            return []
        waiter = threading.Thread(target=self._follow, args=(number, spec, job), daemon=True)
        waiter.start()
        return [waiter]

    def _reduce_here(self, number: int, fn: Any, op: Any, items: Any, **options: Any) -> Any:
        """The tree over what `imap` yields. A value that is missing, repeated or out of order changes it."""
        yielded = 0

        def count(value: Any) -> Any:
            nonlocal yielded
            yielded += 1
            return value

        initial = {"initial": options["initial"]} if "initial" in options else {}
        own = {name: options[name] for name in ("timeout", "priority", "scratch", "on_error")}
        try:
            with contextlib.closing(self._cluster.imap(fn, items, **own)) as values:
                return treefold.serial_map_reduce(count, op, values, check_op=False, **initial)
        finally:
            self._record("yielded", call=number, values=yielded)

    @contextlib.contextmanager
    def _unfinished(self, spec: jobs.Spec) -> Iterator[None]:
        if spec["saved"]:
            (self._saves / "next.json").write_text(json.dumps(spec))
            (self._saves / "next.json").rename(self._saves / UNFINISHED)
        yield
        if spec["saved"]:
            (self._saves / UNFINISHED).unlink()

    def _interrupt(self, number: int, spec: jobs.Spec, call: Callable[[], Any]) -> None:
        """Presses Ctrl-C, unless the call is over by then."""
        is_calling = has_struck = False

        def on_ctrl_c(*_: object) -> None:
            nonlocal has_struck
            if has_struck := is_calling:
                raise KeyboardInterrupt

        def press() -> None:
            nonlocal pressed_at
            pressed_at = time.time()
            os.kill(os.getpid(), signal.SIGINT)

        def result() -> Any:
            nonlocal is_calling
            try:
                is_calling = True
                timer.start()
                return call()
            finally:
                is_calling = False
                if has_struck:  # also if the call has swallowed it
                    self._record("cancel", call=number, accepted=True, at=pressed_at)

        signal.signal(signal.SIGINT, on_ctrl_c)
        pressed_at, timer = 0.0, threading.Timer(spec["stop_after_s"], press)
        self._record_ending(number, spec, result)
        timer.cancel()
        timer.join()

    def _follow(self, number: int, spec: jobs.Spec, job: "treefold.Job[Any]") -> None:
        if spec["trouble"] == "cancel":
            wait([job], timeout=spec["stop_after_s"])
            self._record("cancel", call=number, accepted=job.cancel())
        self._record_ending(number, spec, job.result)
        if spec.get("has_neighbour"):
            self._free_the_held_node()
        self._record_report(number, job.report)

    def _record_report(self, number: int, report: "treefold.Report") -> None:
        fields = dataclasses.asdict(dataclasses.replace(report, item_costs=()))
        self._record("report", call=number, report=fields | {"item_costs": len(report.item_costs)})

    def _record_error(self, number: int, error: BaseException) -> None:
        self._record("end", call=number, error=describe_error(error))
        if target := self._targets.pop(number, None):
            self._record("target", call=number, **target.read_and_remove()[1])

    def _record_ending(self, number: int, spec: jobs.Spec, result: Callable[[], Any]) -> None:
        try:
            value = result()
        except (Exception, KeyboardInterrupt) as error:
            self._record_error(number, error)
        else:
            at, writable = time.time(), _is_writable(value)
            if target := self._targets.pop(number, None):
                value, facts = target.read_and_remove()
                self._record("target", call=number, **facts)
            if folder := outputs.folder_for(self._outputs_top, spec):
                self._record("outputs", call=number, missing=outputs.missing(folder, spec))
            if self._rows:
                self._record("rows", call=number, **outputs.count_rows(self._rows, spec))
            if spec["kind"] == "stations":
                own = {station: station.number for station in self._chain.stations}
                value = [own.get(each, -1) if isinstance(each, work.Station) else each for each in value]
            value, draws = work.without_draws(value) if spec["kind"] == "unseeded" else (value, 0)
            self._record("end", call=number, at=at, result=fingerprint(value), writable=writable, draws=draws)


def _is_writable(value: Any) -> bool:
    if isinstance(value, dict | list | tuple):
        return all(map(_is_writable, value.values() if isinstance(value, dict) else value))
    return not isinstance(value, np.ndarray) or value.flags.writeable


def _repeat(action: Callable[[], None], every_s: float, stop: threading.Event) -> threading.Thread:
    def loop() -> None:
        while not stop.wait(every_s):
            action()

    thread = threading.Thread(target=loop, daemon=True)
    thread.start()
    return thread


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m soak.client", description=__doc__)
    parser.add_argument("--cluster", required=True, metavar="ADDRESS", help="HOST:PORT,...; the key is $TREEFOLD_KEY")
    parser.add_argument("--seconds", type=float, required=True, help="how long to start new jobs")
    parser.add_argument("--seed", type=int, required=True, help="give each driver its own")
    parser.add_argument("--record", type=Path, required=True, metavar="FILE")
    parser.add_argument("--attempts", metavar="FOLDER", help="a folder on every node, where workers record attempts")
    parser.add_argument("--min-nodes", type=int, default=1, help="wait for this many nodes first")
    parser.add_argument("--grace", type=float, default=180, help="seconds after which a last job counts as hung")
    parser.add_argument("--metered", action="store_true", help="only jobs that broadcast a new model, one at a time")
    parser.add_argument(
        "--saves", type=Path, metavar="FOLDER", help="only jobs with a checkpoint there, after the one that a kill left"
    )
    parser.add_argument("--file", type=Path, help="with --saves: an input to write, in a folder that the nodes share")
    parser.add_argument("--outputs", type=Path, metavar="FOLDER", help="a shared one, in which items write files")
    parser.add_argument("--long", action="store_true", help="only jobs of about 80 core-seconds")
    parser.add_argument(
        "--targets", type=Path, metavar="FOLDER", help="a shared one for out=. Jobs then also use persist and stream"
    )
    parser.add_argument(
        "--rows", type=Path, metavar="FILE", help="for what items print. Jobs then also return the caller's objects"
    )
    parser.add_argument("--live", action="store_true", help="with --targets: jobs also read live values")
    options = parser.parse_args()
    if options.rows:
        os.dup2(os.open(options.rows, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666), 1)
    if options.saves:
        options.saves.mkdir(exist_ok=True)
    record = Recorder(options.record, driver=f"{options.seed}-{secrets.token_hex(2)}")
    record("start", host=socket.gethostname(), pid=os.getpid())
    warnings.showwarning = lambda message, *_: record("warning", text=str(message))
    with treefold.Cluster(options.cluster, min_nodes=options.min_nodes) as cluster:
        deadline, stop = time.monotonic() + options.seconds, threading.Event()
        faulthandler.dump_traceback_later(options.seconds + options.grace, exit=True)
        places = options.attempts, options.saves, options.file, options.outputs
        extras = options.long, options.targets, options.rows, options.live
        client = Client(cluster, record, options.seed, options.metered, *places, *extras)
        # A gap between ticks tells the checker that this process was not running.
        watchers = [_repeat(lambda: record("tick"), TICK_S, stop), _repeat(client.record_status, STATUS_S, stop)]
        client.resume()
        while time.monotonic() < deadline:
            client.run_batch()
        stop.set()
        for watcher in watchers:
            watcher.join()
    record("exit")


if __name__ == "__main__":
    main()
