"""Running the user's command in a process that does not outlive this one, and what that is told."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from treefold._launch import keeper
from treefold._system.under_run import REPORT_FILE

_POLL_S = 0.02
# If `pkill -f treefold` reached the keeper, that would take the script to be signalled too.
_START_KEEPER = "import os, runpy; runpy.run_module(os.environ.pop('_KEEPER'), run_name='__main__')"


def report_variables(file: Path | None) -> dict[str, str]:
    """What makes the script save its jobs' reports. A file that cannot be written is refused before any work."""
    if file is None:
        return {}
    if file.suffix.lower() not in (".json", ".html", ".htm"):
        raise ValueError(f"a report is saved as .json or .html, not as {file.name!r}")
    was_there = file.exists()
    file.open("a").close()
    if not was_there:
        file.unlink()
    return {REPORT_FILE: str(file.absolute())}


def run_script(
    argv: Sequence[str],
    environment: Mapping[str, str],
    *,
    output: int | None = None,
    on_signal: Callable[[int], None] = lambda number: None,
) -> int:
    """Returns the script's exit status, or 128 plus the signal that ended it. Call it from the main thread."""
    process = subprocess.Popen(
        [sys.executable, "-Pc", _START_KEEPER, str(os.getpid()), *argv],
        env={**os.environ, **environment, "_KEEPER": keeper.__name__},
        stdout=output,
        stderr=output,
        close_fds=False,
        preexec_fn=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, keeper.AWAITED),
    )

    def relay(number: int, _: object) -> None:
        on_signal(number)
        process.send_signal(keeper.RELAYS[signal.Signals(number)])

    previous = {number: signal.signal(number, relay) for number in keeper.FORWARDED}
    try:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, keeper.FORWARDED)
        while process.poll() is None:
            time.sleep(_POLL_S)  # A signal that another thread takes would not end a plain wait.
        return keeper.exit_status(process.returncode)
    finally:
        for number, handler in previous.items():
            signal.signal(number, handler)
