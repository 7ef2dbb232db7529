"""No worker runs a cached set-up of a library that the script has run. With `--control` it has not."""

import functools
import mimetypes

from _compare import CONTROL, compare


@functools.cache
def suffixes():
    mimetypes.add_type("application/x-shot", ".shot")
    return [".shot"]


def is_known(shot):
    name = f"{shot}{suffixes()[0]}"
    return int(mimetypes.guess_type(name)[0] is not None)


if not CONTROL:
    is_known(0)
compare(is_known)
