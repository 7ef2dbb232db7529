"""What the values of a job with a checkpoint depend on, and how a worker's tracer records it."""
