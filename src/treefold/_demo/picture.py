"""The demo's PNG: the velocity model above its migrated image."""

from pathlib import Path

import numpy as np
from PIL import Image, ImageDraw, ImageFont, ImageOps

from treefold._demo.velocity import Grid, smooth

_ZOOM = 2
_TITLE_PIXELS = 28


def save_picture(path: Path, velocity: Grid, image: Grid) -> None:
    slowest, fastest = velocity.min(), velocity.max()
    model = ImageOps.colorize(_panel((velocity - slowest) / max(fastest - slowest, 1)), "#16356b", "#fde48a", "#3fa89b")
    # Deep reflections are weak, so each depth is scaled by its own strength, as seismic displays do.
    strength = smooth(np.sqrt(np.mean(image**2, axis=0, keepdims=True)), radius=25)
    gained = np.divide(image, 3 * strength, out=np.zeros_like(image), where=strength > 0)
    panels = {
        f"Velocity model, {slowest:,.0f} to {fastest:,.0f} m/s": model,
        "Migrated image": _panel((1 - gained) / 2),
    }
    height = _TITLE_PIXELS + model.height
    page = Image.new("RGB", (model.width, len(panels) * height), "white")
    for row, (title, panel) in enumerate(panels.items()):
        ImageDraw.Draw(page).text((6, row * height + 5), title, "black", ImageFont.load_default(16))
        page.paste(panel, (0, row * height + _TITLE_PIXELS))
    page.save(path, "PNG")


def _panel(brightness: np.ndarray) -> Image.Image:
    panel = Image.fromarray(np.rint(255 * np.clip(brightness.T, 0, 1)).astype(np.uint8))
    return panel.resize((_ZOOM * panel.width, _ZOOM * panel.height), Image.Resampling.BICUBIC)
