# Pools of threads dropped exceptions

**Found by.** A model's review of 90993cce.

**How it showed.** After one injected `MemoryError`, a node never set an input aside again. Failures in answering a question or serving a connection were not logged.

**Cause.** Nobody read those futures.

**Fix.** Setting aside and making pages ahead go on after a lack of memory. The node logs what its questions, connections, adds and spills raise. To stop it instead would let one caller's question end other callers' jobs.

**Test.** The last two of `tests/wire/test_set_aside.py`.

**Cost.** None.
