"""What a job gets as `out=`: a Zarr array in a shared folder, or an ndarray. It is full of old values."""

import shutil
from pathlib import Path

import numpy as np

from soak import features, jobs, work

OLD_VALUE = 7
CHUNKS_AN_AXIS = 5


class Target:
    def __init__(self, top: Path, spec: jobs.Spec) -> None:
        shape = work.image_shape(spec["size"]) if spec["kind"] == "window" else (spec["size"],)
        self.array = np.full(shape, OLD_VALUE, features.STORED_KINDS[spec["kind"]])
        self._folder = top / f"{spec['seed']}.zarr" if spec["out"] == "zarr" else None
        if self._folder:
            import zarr  # soaks with lower seeds do without it

            chunks = tuple(length // CHUNKS_AN_AXIS + 1 for length in shape)
            self.array = zarr.create_array(self._folder, data=self.array, chunks=chunks, overwrite=True)

    def read_and_remove(self) -> tuple[np.ndarray, dict[str, bool]]:
        """Its contents, and what the record says of it."""
        contents, is_marked, is_staged = self.array[...], False, False
        if self._folder:
            is_marked = "treefold_unfinished" in (self._folder / "zarr.json").read_text()
            is_staged = any(self._folder.glob(".treefold-*"))
            shutil.rmtree(self._folder, ignore_errors=True)  # a failed call may still be removing its own files
        is_untouched = bool(np.all(contents == OLD_VALUE))
        return contents, {"is_untouched": is_untouched, "is_marked": is_marked, "is_staged": is_staged}
