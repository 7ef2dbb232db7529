"""What the caller sees of a job: progress, output and the report."""
