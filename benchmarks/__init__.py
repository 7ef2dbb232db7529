"""treefold and its peers on the same jobs. See README.md."""
