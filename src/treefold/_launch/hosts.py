"""One node on each of a list of hosts, each by a command of its own, so that no lost host takes another with it."""

import contextlib
import dataclasses
import os
import shlex
import shutil
import socket
from collections.abc import Callable, Hashable, Sequence
from concurrent.futures import ThreadPoolExecutor

from treefold._engine.wire.addresses import is_loopback, own_address_towards
from treefold._launch.hostfile import Host, Hosts, add_slots
from treefold._launch.launch import Launch
from treefold._launch.ssh import Route, look_up, ssh_launch
from treefold._launch.supervised import LOOPBACK, SINGLE_THREADED, NodeOptions, shielded, under_env

_COMMANDS: dict[str, Callable[[str, list[str]], list[str]]] = {
    # Each would bind a lone rank to one core. Intel's takes that from a variable.
    "mpirun": lambda host, node: ["-n", "1", "-host", host, "--bind-to", "none", *node],
    "blaunch": lambda host, node: [host, shlex.join(node)],
    "qrsh": lambda host, node: ["-inherit", "-V", host, shlex.join(node)],
}
"""The arguments of each launcher but ssh. All of them pass standard input on."""
_PAUSE_S = 0.5


class _Relayed(Launch):
    def retry(self, output: str, status: int) -> list[Launch]:
        """Once. Open MPI fails if another `mpirun` ends as it starts, and removes the folder that they share.

        The status is the launcher's own, since the node's shell ends well.
        """
        return [dataclasses.replace(self, delay_s=_PAUSE_S)] if status and not self.delay_s else []


def host_launches(hosts: Hosts, launcher: str, program: Sequence[str], node: NodeOptions) -> list[Launch]:
    """`program` is the launcher's command, with the user's own options."""
    # This machine needs no login, and Grid Engine would count one as a further task.
    own = socket.gethostname()
    own_names = {"localhost", LOOPBACK, "::1", own, own.partition(".")[0], socket.getfqdn()}
    others = [host for host in hosts if host.name not in own_names or host.user or host.port]
    if others and shutil.which(program[0]) is None:
        raise FileNotFoundError(f"there is no {program[0]} to start nodes on other hosts: choose another --launcher")
    routes = {host: Route(host.name) for host in hosts}
    if launcher == "ssh":
        with ThreadPoolExecutor() as pool:
            routes |= zip(others, pool.map(lambda host: look_up(program, host), others), strict=True)
    elif any(host.user or host.port for host in hosts):
        raise ValueError(f"a host's user and port are for ssh, and {launcher} cannot use them")
    outside = [route.name for route in routes.values() if not is_loopback(route.name)]
    hosts = _by_machine(hosts, routes, others)

    def launch(host: Host) -> Launch:
        name, gateway, _ = routes[host]
        name = _own_name(outside) if is_loopback(name) else name
        if host not in others:
            # Over ssh a relative path starts at the home directory, and one path must serve all hosts.
            folder = os.path.expanduser("~") if launcher == "ssh" and "/" in node.python else ""
            python = os.path.join(folder, node.python)
            return Launch(host.name, under_env((), node._replace(python=python).command(name, hosts[host])))
        variables = (f"{variable}={value}" for variable, value in SINGLE_THREADED.items())
        command = under_env(variables, node.command(name, hosts[host]))
        if launcher == "ssh":
            return ssh_launch(program, host, gateway, command)
        arguments = _COMMANDS[launcher](host.name, shielded(command))
        return _Relayed(host.name, ["env", "I_MPI_PIN=off", *program, *arguments])

    return [*map(launch, hosts)]


def _by_machine(hosts: Hosts, routes: dict[Host, Route], others: list[Host]) -> Hosts:
    """Each goes by its first name. Two nodes on one machine would each take all its memory."""

    def machine(host: Host) -> Hashable:
        if host not in others:
            return Route(LOOPBACK)
        if not (route := routes[host]).gateway:  # Beyond one, a name can mean anything.
            with contextlib.suppress(OSError, UnicodeError):
                address = min(str(each[4][0]) for each in socket.getaddrinfo(route.name, None))
                return route._replace(name=LOOPBACK if own_address_towards(address) == address else address)
        return host

    first_names: dict[Hashable, Host] = {}
    merged: dict[Host, int | None] = {}
    with ThreadPoolExecutor() as pool:
        for host, key in zip(hosts, pool.map(machine, hosts), strict=True):
            add_slots(merged, first_names.setdefault(key, host), hosts[host])
    return merged


def _own_name(others: list[str]) -> str:
    """What the other hosts reach `localhost` by."""
    if not others:
        return LOOPBACK
    return next(filter(None, map(own_address_towards, others)), None) or socket.gethostname()
