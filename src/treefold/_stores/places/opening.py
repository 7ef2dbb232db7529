"""From what a user has written to a store."""

import os
from pathlib import Path

from treefold._options import is_a_stores_url
from treefold._stores.places.bucket import Bucket
from treefold._stores.places.directory import Directory


def open_store(place: str | os.PathLike[str]) -> Bucket | Directory:
    """It makes nothing, and sends no request."""
    text = os.fsdecode(place)
    return Bucket.at(text) if is_a_stores_url(text) else Directory(Path(text).absolute())
