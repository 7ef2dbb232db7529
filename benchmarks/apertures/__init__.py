"""The main job with real apertures, with and without `treefold.stream`, and on MPI."""
