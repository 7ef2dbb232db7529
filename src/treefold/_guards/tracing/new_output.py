"""In a tracer: stops a trial's writes, and tells of those to a file that it names. See `open_files/exit_trial`."""

from collections.abc import Sequence

from treefold._guards.tracing.any_write import AnyWrite
from treefold._guards.tracing.damage import HOLDS_NO_DATA

_NAMING_CALLS = ("open", "creat", "truncate", "rename", "link")


class NewOutput(AnyWrite):
    def refuses(self, thread: int, call: str, arguments: Sequence[int]) -> bool:
        if call.startswith(("unlink", "rmdir", "mkdir", "symlink")):  # The trial only pretends to make those.
            return False
        paths = self.changed_by(thread, call, arguments)
        is_output = call.startswith(_NAMING_CALLS) and not all(map(HOLDS_NO_DATA.search, paths))
        self._first_refused = self._first_refused or (paths[-1] if is_output else "")
        return bool(paths)
