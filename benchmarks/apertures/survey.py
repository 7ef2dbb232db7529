"""Shots on a grid, numbered line by line. Each reads a box of the model, and gives that box of the image."""

import math
import time
from dataclasses import dataclass
from typing import Any

import numpy as np

import treefold

THINNING = 5  # the image has every fifth sample in depth
LAYERS = 32
KERNELS = ("box", "top-down", "whole")
ORDERS = ("along", "backwards", "across", "from-the-middle")


@dataclass(frozen=True)
class Survey:
    shots: int
    aperture: float
    seconds: float
    kernel: str
    order: str
    is_busy: bool
    is_dense: bool

    def box(self, shape: tuple[int, ...], shot: int) -> tuple[slice, ...]:
        in_line = 1 << (self.shots.bit_length() - 1) // 2
        shot = {"backwards": -1 - shot, "from-the-middle": shot + self.shots // 2}.get(self.order, shot) % self.shots
        places = shot // in_line / (math.ceil(self.shots / in_line) - 1), shot % in_line / (in_line - 1)
        box = []
        for place, size in zip(places[:: -1 if self.order == "across" else 1], shape, strict=False):
            width = round(self.aperture * size)
            box.append(slice(start := round(place * (size - width)), start + width))
        return tuple(box)

    def patch(self, model: Any, shot: int) -> np.ndarray:
        """It reads before it sleeps, so no wait hides inside the sleep."""
        used_s, rows = time.thread_time(), len(model)
        if self.kernel == "top-down":  # as if the slowest axis were depth
            for layer in range(LAYERS):
                model[layer * rows // LAYERS : (layer + 1) * rows // LAYERS][:, ::64, 0].sum()
                time.sleep(self.seconds / LAYERS * (layer < LAYERS - 1))
        elif self.kernel == "whole":
            np.asarray(model)[:, ::64, 0].sum()
        depth = image_shape(model.shape)[2]
        patch = model[self.box(model.shape, shot)][:, :, : depth * THINNING : THINNING] * np.float32(1 + shot / 7)
        left_s = self.seconds / (LAYERS if self.kernel == "top-down" else 1)
        while self.is_busy and time.thread_time() - used_s < left_s:
            pass
        time.sleep(max(left_s - (time.thread_time() - used_s), 0))
        return patch

    def migrate(self, model: Any, shot: int) -> Any:
        box, patch, shape = self.box(model.shape, shot), self.patch(model, shot), image_shape(model.shape)
        if not self.is_dense:
            return treefold.Window(patch, (box[0].start, box[1].start, 0), shape)
        image = np.full(shape, 1e-3, np.float32)
        image[box] = patch
        return image


def image_shape(shape: tuple[int, ...]) -> tuple[int, ...]:
    return *shape[:2], shape[2] // THINNING
