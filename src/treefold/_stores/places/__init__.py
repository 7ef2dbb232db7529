"""Named bytes in a folder or an object store, and the attempts that take turns at them."""
