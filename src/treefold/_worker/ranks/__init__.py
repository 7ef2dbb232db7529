"""A worker that is an MPI job: `ranks_per_worker`.

The process that the node knows is the group's leader, and runs no user code. It forks a `Worker` for each rank, and
stands between them and the node, which sees one worker with one task at a time.
"""
