"""`treefold demo`: a small seismic migration, run in parallel and checked against the serial call."""
