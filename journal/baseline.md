# The baseline

The baseline is the first commit that ran the whole job:

    a295d4d6086794b647d3a64253b371671f6b86e0

Later versions are measured against it with `python -m benchmarks.main_job`, whose last line is the overhead. The two
commits run alternately, each from its own checkout and environment.

It had the two trees, striped and whole rounds, content-named blocks and the recovery design already, because we wrote the
decisions with all of that in mind from the start. What it lacked was testing under faults, and any tuning.

On a quiet 32-core EPYC virtual machine at 16x2, six sets of three runs had medians of 2.52 to 2.80 s of overhead, 1.31 to
1.46 times the floor. Hand-tuned MPI, between them, had 2.29 to 2.32 s. The first job on a newly started machine took 3.7 s
(MPI 2.75 s), because memory that the virtual machine had never touched faulted in slowly. Our later benchmarks touch it first.
