"""Where a job's time goes on separate machines: `links` and `sample` measure, and `__main__` prints the tables."""
