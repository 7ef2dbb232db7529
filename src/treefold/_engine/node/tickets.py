"""A node's tickets on disk, and the programs that it starts by them. Any of this may wait for a disk."""

import contextlib
import hmac
import os
import re
import subprocess
import time
from pathlib import Path

import msgspec

from treefold._engine.wire.run_messages import RUN_ID, Errand, RunRow, Ticket
from treefold._system.accounts import Accounts, account_name
from treefold._system.durable_files import sync_folder, write_whole
from treefold._system.environment import state_folder
from treefold._system.platform import NO_GUARD

_DRAFT_S = 5.0
Kept = tuple[Ticket, RunRow]
_SEARCHED = (b"PATH", b"PYTHONPATH", b"LD_LIBRARY_PATH", b"LD_PRELOAD", b"PYTHONHOME", b"PYTHONUSERBASE")
_FROM_THE_NODE = re.compile(rb"TMPDIR|\w+_VISIBLE_DEVICES|" + NO_GUARD.encode())


class Tickets:
    def __init__(self, key: str) -> None:
        self._folder = _folder_for(key)

    def keep(self, ticket: Ticket, row: RunRow) -> None:
        _write(self._folder / row.id, msgspec.msgpack.encode((ticket, row)))
        for draft in self._folder.glob(f"{row.id}.*") if row.exit_status is not None else ():
            with contextlib.suppress(OSError):  # A killed node may have left one with secrets.
                if draft.stat().st_mtime < time.time() - _DRAFT_S:
                    draft.unlink()

    def find(self, run: str) -> Kept | None:
        with contextlib.suppress(FileNotFoundError, PermissionError, msgspec.DecodeError):
            if re.fullmatch(RUN_ID, run):
                with (self._folder / run).open("rb") as file:
                    if (status := os.fstat(file.fileno())).st_uid == os.geteuid() and not status.st_mode & 0o022:
                        return msgspec.msgpack.decode(file.read(), type=Kept)
        return None

    def all(self) -> list[Kept]:
        """It raises `OSError` if that is not known, as while the homes have yet to be mounted."""
        try:
            names = os.listdir(self._folder)
        except FileNotFoundError:
            os.stat(os.path.expanduser("~"))
            return []
        return [*filter(None, map(self.find, names))]


class AccountsWithRuns:
    """A root node's list. It has only names that certificates have proved."""

    def __init__(self, key: str) -> None:
        self._folder = _folder_for(key)

    def all(self) -> list[str]:
        with contextlib.suppress(OSError):
            return [bytes.fromhex(name).decode() for name in os.listdir(self._folder) if name.isalnum()]
        return []

    def note(self, account: str, has_runs: bool) -> None:
        path = self._folder / account.encode().hex()
        with contextlib.suppress(OSError):  # Its runs then wait until it connects.
            _write(path, b"") if has_runs else path.unlink()


def _folder_for(key: str) -> Path:
    """Clusters with other keys may share the home."""
    return state_folder() / "tickets" / hmac.new(key.encode(), b"treefold tickets", "sha256").hexdigest()[:16]


def _write(path: Path, data: bytes) -> None:
    for folder in (path.parents[1], path.parent):
        folder.mkdir(0o700, parents=True, exist_ok=True)
    write_whole(path, [data], mode=0o600)
    for folder in path.parents[:4]:
        sync_folder(folder)


def for_an_ended_run(ticket: Ticket) -> Ticket:
    """Any variable may be a secret, so only those stay by which its Python finds treefold."""
    variables = {name: value for name, value in ticket.variables.items() if name in (b"HOME", *_SEARCHED)}
    return msgspec.structs.replace(ticket, variables=variables)


def start(program: str, errand: Errand) -> subprocess.Popen[bytes]:
    """In the caller's Python and surroundings. Its input stays open, and the program ends with that."""
    ticket = errand.ticket
    process = subprocess.Popen(
        [ticket.python, "-P", "-m", f"treefold._runs.{program}"],
        env=_checked_variables(ticket),
        cwd=ticket.folder if os.path.isdir(ticket.folder) else "/",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        start_new_session=True,
    )
    assert process.stdin
    with contextlib.suppress(BrokenPipeError):
        process.stdin.write(msgspec.json.encode(errand) + b"\n")
        process.stdin.flush()
    return process


def _checked_variables(ticket: Ticket) -> dict[bytes, bytes]:
    """A guest's job may start no program, and nothing confines a script. So only the node's own account gets one."""
    if ticket.uid != os.geteuid():
        raise PermissionError(
            f"it runs under another account, {account_name(os.geteuid())}, and a script runs only under its caller's. "
            "Use nodes of your own, a group's cluster, or --sbatch"
        )
    accounts = Accounts(ticket.owners)

    def whole(path: bytes) -> str:
        return os.fsdecode(os.path.join(ticket.folder, path))

    for path in map(whole, (ticket.python, b"", ticket.store, ticket.variables.get(b"HOME", b""))):
        if stranger := accounts.stranger_at(path):
            raise PermissionError(f"{path} belongs to another account there, {stranger}")
    for path in map(whole, ticket.search_path):
        if danger := accounts.danger_at(path):
            raise PermissionError(f"the script would import from {path}, which {danger}")
    variables = ticket.variables | {name: it for name, it in os.environb.items() if _FROM_THE_NODE.fullmatch(name)}
    for name in variables.keys() & _SEARCHED:
        entries = re.split(rb"[: ]" if name == b"LD_PRELOAD" else rb":", variables[name])
        variables[name] = b":".join(each for each in entries if not accounts.danger_at(whole(each)))
    return variables
