"""Each item seeks before it reads a cached wave file, and the job is refused. `--control` lists it in `scratch=`."""

import functools
import operator
import sys
import tempfile
import wave

import treefold

folder = tempfile.TemporaryDirectory()
path = f"{folder.name}/sound.wav"
with wave.open(path, "wb") as made:
    made.setparams((1, 1, 8000, 0, "NONE", ""))
    made.writeframes(bytes(range(8)))
sound = functools.cache(lambda: wave.open(path))  # noqa: SIM115

with treefold.Cluster.local(workers=2) as cluster:
    options = {"scratch": [sound]} if "--control" in sys.argv else {}
    got = cluster.map_reduce(lambda i: sound().setpos(i) or sound().readframes(1)[0], operator.add, range(8), **options)
    assert got == 28
