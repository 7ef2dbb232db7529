"""The `treefold` command. Each subcommand imports what it needs when it runs, so that a node starts quickly."""

import argparse
import os
import sys
from collections.abc import Sequence

from treefold._errors import JobError
from treefold._launch import supervised
from treefold._launch.key import find_key
from treefold._launch.resources import available_cores, available_memory
from treefold._sizes import parse_size


def main(argv: Sequence[str] | None = None) -> int:
    parser = argparse.ArgumentParser(prog="treefold")
    commands = parser.add_subparsers(dest="command", required=True)
    node = commands.add_parser("node")
    node.add_argument("--listen", default="127.0.0.1:7420")
    node.add_argument("--join", default="")
    node.add_argument("--advertise")
    node.add_argument("--workers", type=int)
    node.add_argument("--memory", type=parse_size)
    node.add_argument("--supervised", action="store_true")
    node.set_defaults(run=_node)
    demo = commands.add_parser("demo")
    argv = sys.argv[1:] if argv is None else argv
    if argv[:1] == ["demo"]:
        from treefold._demo import command

        command.add_arguments(demo)
        demo.set_defaults(run=command.run)
    args = parser.parse_args(argv)
    try:
        return int(args.run(args))
    except (JobError, OSError, ValueError) as error:
        print(f"treefold {args.command}: {error}", file=sys.stderr)
        return 1


def _node(args: argparse.Namespace) -> int:
    os.environ.update(supervised.SINGLE_THREADED)
    key = supervised.read_key(0) if args.supervised else find_key()
    from treefold._node.daemon import run_node

    run_node(
        key=key,
        listen=args.listen,
        join=[address for address in args.join.split(",") if address],
        workers=args.workers or available_cores(),
        memory=args.memory or available_memory(),
        advertise=args.advertise,
        on_ready=supervised.announce,
        stop_fd=0 if args.supervised else None,
    )
    return 0
