"""`treefold status --serve`. It needs the `watch` extra."""
