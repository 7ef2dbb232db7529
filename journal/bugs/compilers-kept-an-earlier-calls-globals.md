# numba, JAX and torch kept an earlier call's globals

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** 96, 96 and 96 for 96, 48 and 32, with a jitable function, a module's jitclass, `cache=True`, a table that `setup` fills, a frozen callable under JAX, and TorchScript. Another `partial` as `setup` got the old workers.

**Cause.** Each compiler knows such code by an object that no job loads anew, or by a file. A `setup` was known by its name alone.

**Fix.** [A change to such code, or to what it reaches, gets new workers](../what-lasts-between-calls.md#kernels-traces-and-setup). Workers leave numba's disk cache off for the user's functions.

**Cost.** A torch class that reads a changing global goes from 0.04 s a call to 1.9.

**Test.** `tests/answers/test_nothing_is_stale.py`.
