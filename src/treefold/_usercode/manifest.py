"""What a job's first buffer holds. It loads without any of the user's code."""

from typing import Any, NamedTuple


class Manifest(NamedTuple):
    threads: int
    tolerates_read_only: bool
    """Not if torch is used, which warns about such arrays, nor if `op` uses an input, as a merge cannot be repeated."""
    module_files: bytes | int
    """The user's modules, or the number of the buffer that holds them."""
    search_path: list[str]
    variables: dict[str, str | None]
    folder: str | None
    """The working directory. Like the variables, importing the user's modules may need it."""
    code: bytes
    code_buffers: list[int]
    initial_types: dict[str, Any] | None
    inline_items: range | bytes | None
    """A range, or the one page of a job with a few tiny items."""
    page_items: int
