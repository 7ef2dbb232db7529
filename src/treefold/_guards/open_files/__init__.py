"""The files that user code leaves open in a worker, and how they are finished."""
