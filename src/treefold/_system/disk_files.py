"""Temporary files that are meant to take no memory."""

import errno
import os
import tempfile
from typing import IO


def temporary_file(who: str = "a node") -> IO[bytes]:
    """A batch job's $TMPDIR may exist on its first machine only. /tmp comes last, since it is often memory."""
    reasons = []
    for folder in filter(None, (os.environ.get("TMPDIR"), "/var/tmp", "/tmp")):
        try:
            return tempfile.TemporaryFile(dir=folder)
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE):
                raise
            reasons.append(f"{folder} ({error.strerror})")
    raise OSError(f"{who} cannot write to {' or '.join(reasons)}: set $TMPDIR to a folder on disk")
