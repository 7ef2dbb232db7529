"""The tracer of a submitted script, told of this process's system calls."""

import ctypes
import gc
import glob
import os
import sys
import types

import pytest

from treefold._runs.scripts_files import ScriptsFiles
from treefold._stores.places.opening import open_store


def test_a_listing_takes_no_more_steps_for_files_that_were_written_elsewhere(tmp_path):
    """A walk lists each folder, so its time would grow with the square of their number."""
    store = open_store(str(tmp_path / "run"))
    submission = types.SimpleNamespace(path=bytes(tmp_path / "script.py"), folder=bytes(tmp_path), submitted_at=0)
    record = types.SimpleNamespace(id="run", store=store, attempts=store / "attempts", submission=submission)
    files = ScriptsFiles(record, 1, f"{tmp_path}/attempt", pytest.fail)

    (tmp_path / "results").mkdir()

    def tell(call, path):
        text = ctypes.create_string_buffer(os.fsencode(path))
        files.called(os.getpid(), call, [ctypes.addressof(text), 0, 0])

    def steps_after_writing(numbers):
        for number in numbers:
            tell("mkdir", f"{tmp_path}/results/{number}")
        (inputs := tmp_path / f"inputs-{numbers.start}").mkdir()
        (inputs / "shot.sgy").touch()
        steps = []
        gc.disable()  # Finalisers would count too.
        sys.setprofile(lambda frame, *_: steps.append(frame.f_code.co_filename))
        try:
            tell("access", f"{tmp_path}/attempt/tell/globs/0/{inputs}/*")
        finally:
            sys.setprofile(None)
            gc.enable()
        assert glob.iglob.__code__.co_filename in steps
        return len(steps)

    steps_after_writing(range(1))  # It fills the caches.
    assert steps_after_writing(range(1, 2)) + 50 > steps_after_writing(range(2, 52))
