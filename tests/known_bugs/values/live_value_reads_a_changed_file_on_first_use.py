"""A live value that reads a file on first use has that file's new content once it has been built again.

--control: the file is read in `build`, and the call is refused.
"""

import contextlib
import functools
import os
import signal
import sys
from pathlib import Path

import treefold

path, is_control = Path("wavelet").absolute(), "--control" in sys.argv


class Source:
    def __init__(self, shot):
        self.early = is_control and self.wavelet

    @functools.cached_property
    def wavelet(self):
        return path.read_text()


path.write_text("old")
with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    sources = cluster.persist(Source, [0], live=True)
    ((first, pid),) = cluster.imap(lambda source: (source.wavelet, os.getpid()), sources)
    path.write_text("new")
    os.kill(pid, signal.SIGKILL)
    with contextlib.suppress(treefold.InputChanged):
        assert list(cluster.imap(lambda source: source.wavelet, sources)) == [first]
