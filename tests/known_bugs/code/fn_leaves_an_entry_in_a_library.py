"""fn adds to a library's registry, which later items read. `--control` adds nothing."""

import mimetypes

from _compare import CONTROL, compare


def count(shot):
    if not CONTROL:
        mimetypes.add_type("seismic/gather", f".shot{shot}")
    return len(mimetypes.guess_all_extensions("seismic/gather"))


compare(count)
