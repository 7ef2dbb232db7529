"""The `treefold` command. Each subcommand imports what it needs when it runs, so that a node starts quickly."""

import argparse
import atexit
import contextlib
import io
import json
import logging
import os
import re
import shlex
import signal
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from treefold._engine.wire.addresses import join_address, listen_at, port_range, split_address
from treefold._engine.wire.keys import ACCOUNTS_KEY, NODES_KEY
from treefold._errors import ClusterUnreachable, JobError
from treefold._launch import succession, supervised
from treefold._launch.key import find_key, key_source, new_key
from treefold._launch.resources import available_cores, available_memory
from treefold._launch.slurm_job import Machine, own_machine, own_rack
from treefold._python.collector import exempt_all_objects, pause_collections
from treefold._sizes import format_size, parse_size
from treefold._system.cores import BINDING_VARIABLES, use_own_cores
from treefold._system.platform import NO_GUARD

if TYPE_CHECKING:
    from treefold import Cluster

_STATUS_TIMEOUT_S = 5


def main(argv: Sequence[str] | None = None) -> int:
    argv = sys.argv[1:] if argv is None else list(argv)
    if at := _place_of_sbatch(argv):  # argparse would take a value such as --exclusive for its own
        argv = [*argv[:at], f"--sbatch={argv[at + 1]}", *argv[at + 2 :]]
    args = _parser(with_demo_options=argv[:1] == ["demo"]).parse_args(argv)
    if getattr(args, "no_guard", False):
        os.environ[NO_GUARD] = "1"
    try:
        return int(args.run(args))
    except (ImportError, JobError, OSError, ValueError) as error:
        print(f"treefold {args.command}: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 128 + signal.SIGINT


def _place_of_sbatch(argv: list[str]) -> int:
    """Or 0. What follows a submitted script's name is that script's own."""
    if argv[:1] not in (["up"], ["submit"]) or "--sbatch" not in argv[:-1]:
        return 0
    before = argv[1 : (at := argv.index("--sbatch"))]
    is_its_own = argv[0] == "up" or all(
        it[:2] == "--" or last == "--store" for last, it in zip(argv, before, strict=False)
    )
    return at if is_its_own else 0


def _parser(*, with_demo_options: bool) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="treefold", description="Start and watch treefold clusters.")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")

    def command(name: str, summary: str) -> argparse.ArgumentParser:
        return commands.add_parser(name, help=summary, description=summary, allow_abbrev=False)

    run = command("run", "start a cluster, run a script on it, and stop the cluster")
    _add_cluster_options(run)
    run.add_argument("--report", type=Path, metavar="FILE", help="save each job's report, as .json or .html")
    run.add_argument("-m", dest="module", nargs=argparse.REMAINDER, help="a module to run, and its own arguments")
    run.add_argument("script", nargs=argparse.REMAINDER, metavar="SCRIPT ...", help="or any command, and its arguments")
    run.set_defaults(run=_run)

    submit = command("submit", "run a script on the cluster, where it outlives this terminal and any one machine")
    submit.add_argument("--store", metavar="FOLDER_OR_URL", help="for its logs and saves; default: in your home")
    submit.add_argument(
        "--sbatch", type=shlex.split, metavar="OPTIONS", help='have Slurm run and requeue it, as in "-N 16 -t 240"'
    )
    submit.add_argument("script", nargs=argparse.REMAINDER, metavar="SCRIPT ...", help="and its arguments")
    submit.set_defaults(run=_submit, address=None)

    logs = command("logs", "print what a submitted script has printed")
    logs.add_argument("--follow", "-f", action="store_true", help="go on until the run has ended")
    wait = command("wait", "wait until a submitted script has ended, and exit with its status")
    for parser_of_a_run in (logs, wait):
        parser_of_a_run.add_argument("id", metavar="RUN", help="as `treefold submit` has printed it")
        parser_of_a_run.add_argument("address", nargs="?", metavar="HOST:PORT,...", help="default: $TREEFOLD_CLUSTER")
        parser_of_a_run.set_defaults(run=_logs_or_wait)

    up = command("up", "start a cluster and keep it until Ctrl-C")
    _add_cluster_options(up)
    up.add_argument("--adapt", type=_bounds, metavar="MIN:MAX", help="run a head, and get nodes from Slurm on demand")
    up.add_argument(
        "--sbatch", type=shlex.split, metavar="OPTIONS", help='for each node of --adapt, such as "--exclusive -t 240"'
    )
    up.set_defaults(run=_up)

    node = command("node", "run one node in the foreground")
    node.add_argument(
        "--listen", default="127.0.0.1:7420", metavar="[HOST]:PORT", help="no host: all addresses; default: %(default)s"
    )
    node.add_argument("--join", default="", metavar="HOST:PORT,...", help="nodes whose cluster this one joins")
    node.add_argument("--advertise", metavar="HOST[:PORT]", help="the address at which others reach this node")
    node.add_argument(
        "--rack", default="", metavar="NAME", help="the same for all nodes that share an uplink; default: Slurm's"
    )
    node.add_argument("--supervised", action="store_true", help=argparse.SUPPRESS)
    node.add_argument("--most-nodes", type=int, default=0, help=argparse.SUPPRESS)  # these three are for --adapt
    node.add_argument("--on-demand", type=float, help=argparse.SUPPRESS)
    node.add_argument("--sums-resident-sizes", action="store_true", help=argparse.SUPPRESS)
    node.add_argument(
        "--workers", type=_count_or_0, metavar="N", help="0 makes it a head node; default: one for each core"
    )
    _add_node_options(node)
    node.set_defaults(run=_node)

    status = command("status", "show a cluster's nodes, jobs and submitted runs")
    status.add_argument("address", nargs="?", metavar="HOST:PORT,...", help="default: $TREEFOLD_CLUSTER")
    status.add_argument("--json", action="store_true", help="print a JSON list with one object for each node")
    only = status.add_mutually_exclusive_group()
    only.add_argument("--job", metavar="NAME_OR_ID", help="show how far that job is, and what holds it up")
    only.add_argument("--run", dest="id", metavar="RUN", help="show that submitted run, as its store has it")
    status.add_argument("--stacks", action="store_true", help="with --job: show where its longest items are")
    status.add_argument("--serve", action="store_true", help="serve a live page and /metrics, until Ctrl-C")
    status.add_argument(
        "--listen", metavar="[HOST]:PORT", help="with --serve; no host: all addresses; default: 127.0.0.1, any port"
    )
    status.add_argument("--watch", action="store_true", help="show it again every two seconds, until Ctrl-C")
    status.set_defaults(run=_status)

    cancel = command("cancel", "end a submitted run, or a job, which then raises JobCancelled in its caller")
    cancel.add_argument("job", metavar="JOB", help="its id or its name, as `treefold status` shows them")
    cancel.add_argument("address", nargs="?", metavar="HOST:PORT,...", help="default: $TREEFOLD_CLUSTER")
    cancel.set_defaults(run=_cancel)
    for parser_of_a_run in (logs, wait, status, cancel):
        parser_of_a_run.add_argument("--store", metavar="FOLDER_OR_URL", help="a run's, if no node knows it")

    drain = command("drain", "have nodes finish their running items, hand over their work and stop")
    drain.add_argument("address", metavar="HOST:PORT,...", help="the nodes that are to stop")
    drain.set_defaults(run=_drain)

    key = command("key", "print a key for a group's cluster, whose nodes run workers as their callers")
    whose = key.add_mutually_exclusive_group(required=True)
    whose.add_argument("account", nargs="?", metavar="NAME", help="that account's, derived from the nodes' key")
    whose.add_argument("--nodes", action="store_true", help="a new one for the nodes, which only root may hold")
    key.set_defaults(run=_key)

    demo = command("demo", "migrate a small seismic survey on a local cluster")
    if with_demo_options:
        import treefold._demo.command as demo_command

        demo_command.add_arguments(demo)
        demo.set_defaults(run=demo_command.run)
    return parser


def _add_cluster_options(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "With neither --nodes nor --hosts: a node on each machine of the batch job, else one here."
    where = parser.add_mutually_exclusive_group()
    where.add_argument("--nodes", type=_count, metavar="N", help="start N nodes on this machine, which share it")
    where.add_argument("--hosts", type=Path, metavar="FILE", help="start a node on each host in FILE")
    parser.add_argument("--workers", type=_count, metavar="N", help="for each node; default: one for each core")
    _add_node_options(parser)
    how = parser.add_mutually_exclusive_group()
    how.add_argument("--ssh", type=shlex.split, metavar="COMMAND", help='such as "ssh -i key"; default: ssh')
    how.add_argument(
        "--launcher", type=shlex.split, metavar="COMMAND", help="ssh, mpirun, mpiexec, blaunch or qrsh, with options"
    )
    parser.add_argument("--ports", type=_ports, default="0", metavar="FIRST-LAST", help="for nodes; default: any")
    parser.add_argument("--python", metavar="PATH", help="Python on the other machines; default: this one's path")


def _add_node_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--memory",
        type=_size,
        metavar="SIZE",
        help="for each node, such as 8GB; default: all that it may use",
    )
    parser.add_argument(
        "--no-guard",
        action="store_true",
        help=f"where ptrace is forbidden, vouch that code which workers repeat changes no files; or set {NO_GUARD}=1",
    )


def _count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number above 0")
    return int(text)


def _count_or_0(text: str) -> int:
    return 0 if text == "0" else _count(text)


def _bounds(text: str) -> tuple[int, int]:
    least, _, most = text.partition(":")
    if not (least.isdecimal() and most.isdecimal() and max(int(least), 1) <= int(most)):
        raise argparse.ArgumentTypeError(f"{text!r} is not the fewest and the most nodes: write such as 0:100")
    return int(least), int(most)


def _size(text: str) -> int:
    try:
        return parse_size(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def _ports(text: str) -> str:
    try:
        port_range(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from None
    return text


def _run(args: argparse.Namespace) -> int:
    from treefold._launch.commands import run

    return run(args)


def _up(args: argparse.Namespace) -> int:
    if args.adapt:
        from treefold._driver.adapter import up_adapting

        return up_adapting(args)
    if args.sbatch is not None:
        raise ValueError("--sbatch needs --adapt MIN:MAX")
    from treefold._launch.commands import up

    return up(args)


def _node(args: argparse.Namespace) -> int:
    os.environ.update(supervised.SINGLE_THREADED)
    supervised.forget_mpi_rank()
    succession.take_over()
    key, machine = supervised.read_orders(0) if args.supervised else (find_key(), None)
    use_own_cores()  # A site's start-up code may have loaded OpenMP.
    for name in BINDING_VARIABLES:
        os.environ.pop(name, None)
    pause_collections()
    from treefold._engine.node.starting import with_an_early_zygote

    with contextlib.nullcontext() if key.startswith(NODES_KEY) else with_an_early_zygote():
        _serve(args, key, machine)
    return 0


def _serve(args: argparse.Namespace, key: str, machine: Machine | None) -> None:
    advertise, share = (machine.host, machine.share) if machine else (args.advertise, None)
    from treefold._engine.core.node.ledger import usable_bytes
    from treefold._engine.node.command import run_node
    from treefold._engine.node.footprint import count_shared_pages
    from treefold._engine.node.on_demand import OnDemand
    from treefold._node import INSPECTOR

    exempt_all_objects()
    if args.sums_resident_sizes or (machine and machine.sums_resident_sizes):
        count_shared_pages()
    memory = args.memory or available_memory(share=share)
    if args.workers != 0 and not usable_bytes(memory):
        raise ValueError(f"{format_size(memory)} of memory leaves none for jobs: give a node more, such as 8GB")
    if not args.supervised:  # A supervisor shows whatever its nodes print as warnings.
        # Exit would wait for the handler's lock and a buffer's, which a write to a stalled reader holds.
        unbuffered = io.TextIOWrapper(io.FileIO(2, "w", closefd=False), errors="backslashreplace", write_through=True)
        logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", stream=unbuffered)
        atexit.unregister(logging.shutdown)
    run_node(
        key=key,
        listen=args.listen,
        join=[address.strip() for address in args.join.split(",") if address.strip()],
        workers=available_cores(share=share) if args.workers is None else args.workers,
        memory=memory,
        advertise=advertise,
        rack=args.rack or own_rack(),
        on_ready=lambda address: supervised.announce(address, own_machine() if machine else ""),
        stop_fd=0 if args.supervised else None,
        inspector=INSPECTOR,
        most_nodes=args.most_nodes,
        on_demand=args.on_demand and OnDemand(args.on_demand),
    )


def _key(args: argparse.Namespace) -> int:
    from treefold._engine.wire.account_keys import Authority

    if args.nodes:
        print(NODES_KEY + new_key())
    elif (key := find_key()).startswith(NODES_KEY):
        print(Authority(key).key_for(args.account))
    else:
        raise ValueError(f"only the nodes' key issues keys, and {key_source()} is not one from `treefold key --nodes`")
    return 0


def _submit(args: argparse.Namespace) -> int:
    from treefold._runs.submitting import submit

    words = args.script[1:] if args.script[:1] == ["--"] else args.script
    print(submit(words, args.store, args.sbatch, lambda: _connect(args)))
    return 0


def _logs_or_wait(args: argparse.Namespace) -> int:
    from treefold._runs import commands

    with commands.asking(args.id, args.store, lambda: _connect(args)) as ask:
        return commands.wait(ask) if args.command == "wait" else commands.logs(ask, follow=args.follow)


def _cancel(args: argparse.Namespace) -> int:
    from treefold._driver.steering import cancel
    from treefold._engine.wire.run_messages import RUN_ID
    from treefold._runs import commands

    if args.store or re.fullmatch(RUN_ID, args.job):
        with commands.asking(args.job, args.store, lambda: _connect(args)) as ask:
            return commands.cancel(ask)
    with _connect(args) as cluster:
        job = cluster._await(cancel(cluster._session, args.job))
    print(f"cancelled job {job['id']} of {job['owner']!r}")
    return 0


def _drain(args: argparse.Namespace) -> int:
    from treefold._driver.steering import drain

    nodes = [join_address(*split_address(each)) for each in args.address.split(",") if each.strip()]
    if not nodes:
        raise ValueError("name a node to drain, as `treefold status` does")
    if find_key().startswith(ACCOUNTS_KEY):
        raise ValueError("an account's key drains no node of a group's cluster: that takes the nodes' key")
    try:
        cluster = _connect(args)
    except ClusterUnreachable as error:
        try:  # A head may lead to them.
            cluster = _connect(argparse.Namespace(address=None))
        except (JobError, ValueError):
            raise error from None
    with cluster:
        cluster._await(drain(cluster._session.links, nodes))
    return 0


def _connect(args: argparse.Namespace) -> "Cluster":
    from treefold import Cluster

    address = args.address or os.environ.get("TREEFOLD_CLUSTER")
    if not address:
        raise ValueError("name a cluster: give HOST:PORT, or set $TREEFOLD_CLUSTER as `treefold up` prints it")
    return Cluster(address, connect_timeout=_STATUS_TIMEOUT_S)


def _status_of_a_run(args: argparse.Namespace) -> int:
    from treefold._report.watch import watch
    from treefold._runs import commands

    with commands.asking(args.id, args.store, lambda: _connect(args)) as ask:
        if args.watch:
            watch(lambda: commands.look(ask, as_json=args.json), is_json=args.json)
        print(commands.look(ask, as_json=args.json))
    return 0


def _serve_status(args: argparse.Namespace) -> int:
    from treefold._engine.wire.protocol import AskOverview

    if not args.serve:
        raise ValueError("--listen needs --serve")
    if args.json or args.watch or args.stacks or args.job is not None or args.id is not None or args.store:
        raise ValueError("--serve shows the whole cluster, and takes no other option than --listen")
    try:
        from treefold._report.live.server import serve
    except ImportError as error:
        raise ValueError(f"--serve needs {error.name}: run `pip install treefold[watch]`") from None

    def look() -> list[dict[str, Any]]:
        return cluster._await(cluster._session.overview(AskOverview(all_jobs=True)))

    with _connect(args) as cluster, listen_at(args.listen or "127.0.0.1:0") as listener:
        serve(look, listener, os.environ.get("TREEFOLD_STATUS_TOKEN"))
    return 0


def _status(args: argparse.Namespace) -> int:
    if args.serve or args.listen is not None:
        return _serve_status(args)
    if args.stacks and args.job is None:
        raise ValueError("--stacks needs --job NAME_OR_ID")
    if args.id is not None:
        return _status_of_a_run(args)
    if args.store:
        raise ValueError("--store needs --run RUN")
    from treefold._engine.wire.protocol import AskOverview
    from treefold._report.job_status import format_job
    from treefold._report.stacks import format_stacks, with_stacks
    from treefold._report.status import format_status
    from treefold._report.watch import watch

    def ask(stacks: str = "") -> list[dict[str, Any]]:
        return cluster._await(cluster._session.overview(AskOverview(args.job, stacks)))

    def look() -> str:
        nodes = with_stacks(ask) if args.stacks else ask()
        if args.json:
            return json.dumps(nodes, indent=None if args.watch else 2)
        text = format_status(nodes) if args.job is None else format_job(nodes, args.job)
        return f"{text}\n\n{format_stacks(nodes)}" if text and args.stacks else text

    unknown = f"no job has the id or the name {args.job!r}; `treefold status` lists them"
    with _connect(args) as cluster:
        if args.watch:
            watch(lambda: look() or unknown, is_json=args.json)
        if not (text := look()):
            raise ValueError(unknown)
    print(text)
    return 0
