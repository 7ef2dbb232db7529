# A library that only workers import dropped a later round's saves, and let a resume mix instruction sets
- **Found by:** an independent model tester (`later_round_with_a_late_import_starts_afresh`, and a lead).
- **How it showed:** `fn` imported a module that uses numba. Killed in its second round and restarted unchanged, that round started afresh for "the nodes' processor". The first round resumed even on nodes where numba uses other instructions.
- **Cause:** A call's kind of node covered what the workers of its earlier calls had imported. A first call has none, and a resumed one has no workers.
- **Fix:** With a checkpoint, the kind covers only what the call itself names. For any other library the call keeps the instructions of the first node that used it, across its stages, and the save has them as facts.
- **Cost:** On nodes that differ only in such a library, a repeat in the same process is refused too. The error gives the remedy.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_library_that_only_workers_import_counts_with_its_instructions`
