# The next call got the worker that had only merged

The test that a worker serves the next call with a checkpoint failed 11 of 80 times, on a node of one worker.

The first guess was the token that names the warm workers. A callback of the job passed it on, and the caller can wake before callbacks run. That race was real, and
is mended, but the token was right in all 11 failures.

The process ids showed the cause: two workers took turns. A section's merge may run in a second process while the only core maps. A task went to the worker that had
rested last, which could be that one, and it lacks what `fn` has imported, cached and compiled. Now a worker that has mapped goes first. The unchanged test passed 300 of 300 times.
