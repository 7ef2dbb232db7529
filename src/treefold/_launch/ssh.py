"""A node on another host, through the user's own ssh and its configuration."""

import dataclasses
import random
import re
import secrets
import shlex
from collections.abc import Sequence
from typing import NamedTuple

from treefold._launch.hostfile import Host
from treefold._launch.launch import LOGGED_IN, Launch
from treefold._launch.succession import LOGIN
from treefold._launch.supervised import shielded, under_env
from treefold._launch.tools import tool_output

_OPTIONS = (
    "-T",  # a terminal would echo the key
    "-oBatchMode=yes",  # hundreds of password prompts at once can't be answered
    "-oConnectTimeout=10",
    "-oLogLevel=INFO",  # the default, so that a login that fails has last words
    "-oClearAllForwardings=yes",
    "-oRemoteCommand=none",
    # A firewall forgets an idle connection, and its end stops the node. Silence alone is no reason to end it.
    "-oServerAliveInterval=15",
    "-oServerAliveCountMax=1000000",
)
_PAUSES_S = (0.25, 0.5, 1.0, 2.0, 4.0, 8.0)
_MOST_DENIALS = 7  # in a row: a host may boot before its home folders, but a site may ban endless tries
_FAILED = 255  # ssh itself, and not the remote command
# A server beyond its MaxStartups just hangs up. Where ssh names a lasting cause, another try would only waste time.
_DENIED = re.compile(r"Permission denied|verification failed")
_HOPELESS = re.compile(
    rf"{_DENIED.pattern}|open failed|Could not resolve|timed out|invalid characters"
    r"|[Bb]ad configuration|connect to host"
)


@dataclasses.dataclass(frozen=True)
class _Login(Launch):
    pauses_s: Sequence[float] = _PAUSES_S
    node: Sequence[str] = ()
    denials: int = 0

    def restart(self, address: str, output: str) -> Launch | None:
        """Callers know it only by its address, so it takes the same port."""
        if (denials := self.denials + 1 if _DENIED.search(output) else 0) > _MOST_DENIALS:
            return None
        node, at = [*self.node], self.node.index("--listen") + 1
        node[at] = f"{node[at].rpartition(':')[0]}:{address.rpartition(':')[2]}"
        return dataclasses.replace(self, command=[*self.command[:-1], _remote(node)], denials=denials)

    def retry(self, output: str, status: int) -> list[Launch]:
        """Other users' logins count against a jump host's limit too."""
        if not self.pauses_s or status != _FAILED or _HOPELESS.search(output):
            return []
        delay_s = self.pauses_s[0] * random.uniform(1, 2)
        return [dataclasses.replace(self, delay_s=delay_s, pauses_s=self.pauses_s[1:])]


class Route(NamedTuple):
    name: str
    gateway: str = ""
    """The first jump host or proxy."""
    port: str = "22"


def look_up(ssh: Sequence[str], host: Host) -> Route:
    """Only ssh can resolve an alias."""
    try:
        text = tool_output([*_command(ssh, host), "-G", "--", host.name])
    except OSError:  # The login will fail likewise, and only that host is then left out.
        text = ""
    settings = dict(re.findall(r"^(\w+) (.+)$", text, re.MULTILINE))
    gateway = settings.get("proxyjump", "").partition(",")[0] or settings.get("proxycommand", "")
    return Route(settings.get("hostname", host.name), gateway, settings.get("port", str(host.port or 22)))


def ssh_launch(ssh: Sequence[str], host: Host, gateway: str, node: Sequence[str]) -> Launch:
    login = secrets.token_hex(16)
    node = under_env([f"{LOGIN}={login}"], node)
    command = [*_command(ssh, host), "--", host.name, _remote(node)]
    return _Login(host.name, command, gateway=gateway, login=login, node=node)


def _remote(node: Sequence[str]) -> str:
    """ssh's status is the same for a broken login as for a node that was killed, so a shell tells of the latter."""
    return f"echo {LOGGED_IN}; exec {shlex.join(shielded(node))}"


def _command(ssh: Sequence[str], host: Host) -> list[str]:
    user = [] if host.user is None else ["-l", host.user]
    port = [] if host.port is None else ["-p", str(host.port)]
    return [*ssh, *_OPTIONS, *user, *port]
