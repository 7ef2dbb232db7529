# The user's job at full size, with wide apertures

## The questions

`stream`, last sections and spare copies have run on 16 simulated nodes and in the simulator. One machine cannot hold 2 GB for each of a hundred nodes, or give each a link.

1. With a deep tree and 32 workers a node, do waves keep the workers busy while the model travels, and does the image reach the caller during the map? 100 machines answer that, in time to mend what they show.
2. What does the user's job cost on 300 nodes, plain and with `stream`, healthy and with a tenth of the machines destroyed, one of them early in a round? The aims are 0.6 and 0.3 floors.

The job is `python -m benchmarks.aperture_job`, on machines of 2 cores with `--workers 32` and links of 500 Mbit/s.
