"""The libraries that take a module's `__dict__` only to look up the names in type hints."""

RESOLVE_HINTS = (
    *("typing.", "annotationlib.", "inspect.get_annotations"),
    *("typing_extensions.", "pydantic.", "attr.", "msgspec."),
)
"""How the full names of their functions begin."""
