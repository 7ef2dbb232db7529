"""The user's code: packed in the driver, run in a worker as a serial call would run it."""
