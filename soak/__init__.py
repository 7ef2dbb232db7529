"""Several drivers send random jobs to a cluster under random faults, and a checker holds the record to each promise."""
