"""What `treefold up` and `treefold run` do."""

import argparse
import contextlib
import os
import resource
import shlex
import signal
import sys
from collections.abc import Iterator

from treefold._errors import ClusterUnreachable
from treefold._launch.choice import choose_launches
from treefold._launch.group import NodeGroup
from treefold._launch.key import find_or_create_key, key_source, new_key
from treefold._launch.launch import Launch
from treefold._launch.program import program_command
from treefold._launch.script import report_variables, run_script
from treefold._report.words import count
from treefold._system.signals import BATCH_WARNINGS, ignore_batch_warnings
from treefold._system.under_run import LAUNCHED, tell_the_driver


def up(args: argparse.Namespace) -> int:
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)
    launches = choose_launches(args, say)
    with contextlib.suppress(KeyboardInterrupt), _cluster(launches, find_or_create_key()) as nodes:
        nodes.introduce()  # A submitted run knows only the node that drives it.
        say_how_to_connect(nodes.address)
        nodes.wait()
        raise ClusterUnreachable("every node has stopped")
    return 0


def run(args: argparse.Namespace) -> int:
    words = args.script[1:] if args.script[:1] == ["--"] else args.script
    argv = program_command(words if args.module is None else ["-m", *args.module, *args.script])
    key = new_key()  # nobody else needs it, so nobody else can use these nodes
    ignore_batch_warnings()  # they are for the script, and would end ssh
    signal.pthread_sigmask(signal.SIG_BLOCK, BATCH_WARNINGS)  # Linux then keeps them, until the script has begun.
    variables = report_variables(args.report)
    with _cluster(choose_launches(args, say), key) as nodes:
        tell_the_driver(LAUNCHED)
        return run_script(argv, {"TREEFOLD_CLUSTER": nodes.address, "TREEFOLD_KEY": key, **variables})


@contextlib.contextmanager
def _cluster(launches: list[Launch], key: str) -> Iterator[NodeGroup]:
    """Goes on with the nodes that start, and names the rest."""
    _, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))  # each node takes two pipes
    with contextlib.closing(NodeGroup(launches, key, on_exit=say)) as nodes:
        for failure in nodes.failures:
            say(failure)
        if not nodes.addresses:
            raise ClusterUnreachable("no node started")
        say(f"started {len(nodes.addresses)} of {count(sum(len(each.nodes) for each in launches), 'node')}")
        yield nodes


def say_how_to_connect(address: str) -> None:
    say(f"the key is in {key_source()}. Ctrl-C stops the cluster. To use it from another shell:")
    print(f"export TREEFOLD_CLUSTER={shlex.quote(address)}", flush=True)


def say(message: str) -> None:
    """A log that cannot be written must stop nothing. Python's buffer would fail again as the process ends."""
    with contextlib.suppress(OSError):
        if sys.stderr is not sys.__stderr__:
            sys.stderr.write(f"treefold: {message}\n")
        elif sys.stderr:
            os.write(sys.stderr.fileno(), f"treefold: {message}\n".encode(errors="backslashreplace"))
