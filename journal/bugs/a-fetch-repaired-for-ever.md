# Reading a `Persisted` could repair it for ever

**Found by** a model's review of 90993cce.

**How it showed.** With every pull from a node that answers made to time out, `p[2]` ran 188 repairs in 200 s and did not end.

**Cause.** Each failed pull dropped the copy, each repair succeeded, and nothing counted.

**Fix.** A fetch raises `NoProgress` once one node has failed it four times in a row, over two minutes.

**Cost.** None.

**Test.** `tests/faults/test_persisted_values.py`.
