"""One node on each host of a host file, through the user's own ssh and its configuration."""

import re
import shlex
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from treefold._launch.group import Launch, tool_output
from treefold._launch.hostfile import Host
from treefold._launch.supervised import SINGLE_THREADED, node_command

_OPTIONS = (
    "-T",  # a terminal would echo the key
    "-oBatchMode=yes",  # hundreds of password prompts at once can't be answered
    "-oConnectTimeout=10",
    "-oClearAllForwardings=yes",
    "-oRemoteCommand=none",
)


def ssh_launches(
    hosts: dict[Host, int | None], ssh: Sequence[str], python: str, workers: int | None, memory_bytes: int | None
) -> list[Launch]:
    def launch(host: Host) -> Launch:
        options = [*ssh, *_OPTIONS]
        if host.user is not None:
            options += ["-l", host.user]
        if host.port is not None:
            options += ["-p", str(host.port)]
        # The file may hold an alias from ~/.ssh/config, which nothing but ssh could resolve.
        configuration = tool_output([*options, "-G", "--", host.name])
        (real_name,) = re.findall(r"^hostname (.+)$", configuration, re.MULTILINE)
        node = node_command(python, real_name, workers or hosts[host], memory_bytes)
        remote = ["exec", "env", *(f"{name}={value}" for name, value in SINGLE_THREADED.items()), *node]
        return Launch(host.name, [*options, "--", host.name, shlex.join(remote)])

    with ThreadPoolExecutor() as pool:
        return list(pool.map(launch, hosts))
