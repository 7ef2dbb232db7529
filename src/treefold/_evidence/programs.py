"""In a tracer: what the programs that a task runs may go by, beside the bytes that they read."""

import contextlib
import os
import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from treefold._evidence.paths import is_a_pipe, is_file
from treefold._evidence.states import VARIABLES, Event
from treefold._evidence.whereabouts import PLAIN_TOOLS_VARIABLES, is_a_plain_tool, is_a_sessions_variable
from treefold._system.environment import VARIABLES_AT_START
from treefold._system.file_stamps import opened

_SHELL = re.compile(r"(/usr)?/bin/(ba|da)sh")
_MAY_COMPARE_TIMES = re.compile(rb"(?<!\w)(-(nt|ot|N)|eval)\b")
_OPTIONS_THAT_READ_COMMANDS = re.compile(rb"[-+]\w*[sioO]|--\w")
_LONGEST_SCRIPT_BYTES = 1 << 20


def variables_of(thread: int, program: str) -> Iterator[tuple[str, str]]:
    """The ways and names of those that count for one that has just begun."""
    if is_a_plain_tool(program):
        yield from (("variable", each) for each in PLAIN_TOOLS_VARIABLES)
        return
    yield VARIABLES, ""
    for entry in Path(f"/proc/{thread}/environ").read_bytes().split(b"\0"):
        name, _, value = entry.partition(b"=")
        # Any other value has come from the caller or the job's code, and is a fact of the job.
        if VARIABLES_AT_START.get(name) == value and not is_a_sessions_variable(os.fsdecode(name)):
            yield "variable", os.fsdecode(name)


class Dates:
    """Those of one task. As `make` does, a program that looks at a file and does not read it may go by its time.

    A shell does so only by a few operators, which would be in its arguments, its variables or a file that it reads.
    """

    def __init__(self) -> None:
        self._lookers = defaultdict[str, set[int]](set)
        self._by_shells = defaultdict[str, set[int]](set)
        self._shells: set[int] = set()
        """Those that have begun in this task, so that all their commands are known."""
        self._may_shells_compare = False
        self.looks: dict[str, Event] = {}

    def executed(self, thread: int, program: str) -> None:
        if _SHELL.fullmatch(program):
            self._shells.add(thread)
            command, variables = (Path(f"/proc/{thread}/{each}").read_bytes() for each in ("cmdline", "environ"))
            self._may_shells_compare |= _may_read_commands(command) or bool(
                _MAY_COMPARE_TIMES.search(command + variables)
            )

    def looked(self, thread: int, path: str) -> None:
        (self._by_shells if self._is_a_known_shell(thread) else self._lookers)[path].add(thread)

    def read(self, thread: int, path: str) -> None:
        for lookers in (self._lookers, self._by_shells):  # As `cp` does, a reader looks first.
            lookers.get(path, set()).discard(thread)
        if not self._may_shells_compare and self._is_a_known_shell(thread):
            self._may_shells_compare = _may_compare_times(path)

    def that_count(self) -> list[Event]:
        by_shells = self._by_shells if self._may_shells_compare else {}
        return [look for path, look in self.looks.items() if self._lookers.get(path) or by_shells.get(path)]

    def _is_a_known_shell(self, process: int) -> bool:
        """Or a subshell of one."""
        with contextlib.suppress(OSError):
            while self._shells and _SHELL.fullmatch(os.readlink(f"/proc/{process}/exe")):
                if process in self._shells:
                    return True
                process = int(Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()[1])
        return False


def _may_read_commands(command: bytes) -> bool:
    """From its standard input, where nothing shows them."""
    for word in command.split(b"\0")[1:-1]:
        if not word.startswith((b"-", b"+")):
            return False
        if _OPTIONS_THAT_READ_COMMANDS.match(word):
            break
    return True


def _may_compare_times(script: str) -> bool:
    if not is_file(script):
        return is_a_pipe(script)
    with contextlib.suppress(OSError), opened(os.fsencode(script)) as file:
        if os.pread(file, 4, 0) == b"\x7fELF" or script.startswith(("/etc/ld.so.", "/usr/lib/locale/")):
            return False
        text = os.pread(file, _LONGEST_SCRIPT_BYTES, 0)
        return len(text) == _LONGEST_SCRIPT_BYTES or bool(_MAY_COMPARE_TIMES.search(text))
    return True
