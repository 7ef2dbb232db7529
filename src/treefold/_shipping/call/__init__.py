"""The caller's side of one call: it draws and pages the items, answers workers, and finishes the result."""
