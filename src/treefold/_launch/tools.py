"""Asking a site's own programs."""

import subprocess
from collections.abc import Mapping, Sequence


def tool_output(
    command: Sequence[str], timeout_s: float | None = None, environment: Mapping[str, str] | None = None
) -> str:
    """What ssh or scontrol prints, or an error in its own words."""
    done = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout_s,
        env=environment,
    )
    if done.returncode:
        raise OSError(f"{command[0]} failed: {done.stderr.strip() or done.stdout.strip()}")
    return done.stdout
