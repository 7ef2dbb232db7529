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

## Three commits on one job

These ran alternately on an idle 32-core machine, three times or more. Figures are floors, for the main job at 16x2 unless a row says otherwise.

| | a295d4d | 874b21c | 4fc8b0c |
|---|---|---|---|
| Noise | 1.98 (1.85-2.14) | 1.27 (1.24-1.82) | 1.33 (1.30-1.37) |
| A smooth model | | does not compress | 0.81 (0.79-0.82) |
| An unchanged model | | 0.36 | 0.42 |
| Noise at 32x1 | | 1.42 (1.33-1.71) | 1.43 (1.38-1.49) |
| Noise at 64x2 | | 1.33 (1.25-2.10) | 1.41 (1.32-1.49) |
| A warm tiny job, ms | | 9.9 (8.1-11.3) | 12.8 (10.7-14.8) |

The highest figures of 874b21c are a fresh machine's first runs. So where nothing compresses, the work on the wire and on placement has cost 0.11 s: 0.08 in the map and 0.04 in the round.
It is the library's, since it stayed when both commits ran the same `fn`. [The broadcast's page](broadcast.md) has the chunk sizes that may explain the round's part. The map's part is unexplained.
