"""What `checkpoint=` saves, how it knows its own job again, and `treefold.read_checkpoint`."""
