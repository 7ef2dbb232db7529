# A persisted value that its disk had lost was never repaired

**Found by** a model tester, at 90993cce.

**How it showed.** After a read error on a spilled value, every call over the `Persisted` failed.

**Cause.** Only a pull by another node dropped such a parcel. Its own node failed the job, and went on claiming it.

**Fix.** A node checks the parcels on its disk as it gathers a page's values, and reports a bad one as lost. The job then waits for the repair.

**Cost.** A spilled value may be read once more. Not measured.

**Test.** `tests/faults/test_persisted_values.py`.
