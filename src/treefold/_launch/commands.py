"""What `treefold up` and `treefold run` do."""

import argparse
import contextlib
import resource
import shlex
import signal
import sys
from collections.abc import Iterator
from pathlib import Path

from treefold._errors import ClusterUnreachable
from treefold._launch.group import Launch, NodeGroup
from treefold._launch.hostfile import read_host_file
from treefold._launch.key import find_or_create_key, key_source, new_key
from treefold._launch.local import local_launches
from treefold._launch.script import run_script
from treefold._launch.slurm import in_allocation, slurm_launches
from treefold._launch.ssh import ssh_launches
from treefold._report.words import count


def up(args: argparse.Namespace) -> int:
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)
    launches = _launches(args)
    with contextlib.suppress(KeyboardInterrupt), _cluster(launches, find_or_create_key()) as nodes:
        _say(f"the key is in {key_source()}. Ctrl-C stops the cluster. To use it from another shell:")
        print(f"export TREEFOLD_CLUSTER={shlex.quote(nodes.address)}", flush=True)
        nodes.wait()
        raise ClusterUnreachable("every node has stopped")
    return 0


def run(args: argparse.Namespace) -> int:
    argv = args.script[1:] if args.script[:1] == ["--"] else args.script
    if not argv:
        raise ValueError("name the script to run: treefold run [options] script.py [arguments]")
    if not Path(argv[0]).exists():
        raise FileNotFoundError(f"there is no script {argv[0]!r}: write treefold run [options] script.py [arguments]")
    key = new_key()  # nobody else needs it, so nobody else can use these nodes
    with _cluster(_launches(args), key) as nodes:
        return run_script(argv, {"TREEFOLD_CLUSTER": nodes.address, "TREEFOLD_KEY": key})


def _launches(args: argparse.Namespace) -> list[Launch]:
    python = args.python or sys.executable
    if args.hosts is not None:
        return ssh_launches(read_host_file(args.hosts), args.ssh or ["ssh"], python, args.workers, args.memory)
    if args.ssh:
        raise ValueError("--ssh needs --hosts")
    if args.nodes is None and in_allocation():
        return slurm_launches(python, args.workers, args.memory)
    if args.python:
        raise ValueError("--python is for other machines: it needs --hosts or a Slurm allocation")
    return local_launches(args.nodes or 1, args.workers, args.memory)


@contextlib.contextmanager
def _cluster(launches: list[Launch], key: str) -> Iterator[NodeGroup]:
    """Goes on with the nodes that start, and names the rest."""
    _, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))  # each node takes two pipes
    with contextlib.closing(NodeGroup(launches, key, on_exit=_say)) as nodes:
        for failure in nodes.failures:
            _say(failure)
        if not nodes.started:
            raise ClusterUnreachable("no node started")
        _say(f"started {len(nodes.started)} of {count(len(launches), 'node')}")
        yield nodes


def _say(message: str) -> None:
    sys.stderr.write(f"treefold: {message}\n")
