"""Where the cluster key comes from."""

import contextlib
import io
import json
import os
import secrets
import shlex
import tempfile
from pathlib import Path

from treefold._engine.wire.keys import bare_key
from treefold._errors import AuthenticationFailed

MIN_KEY_CHARACTERS = 32


def find_key() -> str:
    """`$TREEFOLD_KEY`, else the key file."""
    if "TREEFOLD_KEY" in os.environ:
        return _long_enough(os.environ["TREEFOLD_KEY"], "$TREEFOLD_KEY")
    path = key_file()
    try:
        with path.open("rb") as file:
            status, data = os.fstat(file.fileno()), file.read()
        key = io.StringIO(data.decode(json.detect_encoding(data)), newline=None).read()  # PowerShell saves UTF-16.
    except FileNotFoundError:
        raise AuthenticationFailed(
            f"no cluster key: $TREEFOLD_KEY is not set and {path} does not exist. Set $TREEFOLD_KEY to the key that "
            "the nodes hold. For a new cluster, `treefold up` creates the file, or `openssl rand -hex 32` makes a key"
        ) from None
    except (OSError, UnicodeDecodeError) as error:
        raise AuthenticationFailed(f"cannot read the key file {path}: {error}") from None
    if status.st_uid != os.geteuid():
        raise AuthenticationFailed(
            f"the key file {path} belongs to another user (uid {status.st_uid}): set $HOME or $XDG_CONFIG_HOME to a "
            "folder of your own, or set $TREEFOLD_KEY"
        )
    if status.st_mode & 0o077:
        raise AuthenticationFailed(f"other users can open the key file: run chmod 600 {shlex.quote(str(path))}")
    return _long_enough(key, f"the key in {path}")


def find_or_create_key() -> str:
    path = key_file()
    if "TREEFOLD_KEY" not in os.environ and not path.exists():
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        # Linking a finished private file lets two `up` commands race and still agree on one key.
        with tempfile.NamedTemporaryFile("w", dir=path.parent) as draft, contextlib.suppress(FileExistsError):
            print(new_key(), file=draft, flush=True)
            os.link(draft.name, path)
    return find_key()


def key_source() -> str:
    return "$TREEFOLD_KEY" if "TREEFOLD_KEY" in os.environ else str(key_file())


def new_key() -> str:
    return secrets.token_hex(32)


def key_file() -> Path:
    return Path(os.environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config")) / "treefold" / "key"


def _long_enough(key: str, source: str) -> str:
    if len(key := bare_key(key)) < MIN_KEY_CHARACTERS:
        raise AuthenticationFailed(
            f"{source} has {len(key)} characters, and a cluster key needs {MIN_KEY_CHARACTERS} or more: "
            "`openssl rand -hex 32` makes one"
        )
    return key
