# A job whose kind of node fell sick could fail beside a sound kind

- **Found by:** CI, under load.
- **How it showed:** An item's error was raised, with no change of kind. With three runs to a core, 11 of 12 failed.
- **Cause:** Only a sound item's failure shows that a kind is sick. Retries and trials go before a probe, and on a slow node one was always due. In the simulator, a last chance also erased the failed probes just before the verdict.
- **Fix:** Where another kind could take over, retries and trials on failing nodes wait for the first probe. A recall no longer hides failures from `are_all_nodes_sick`.
- **Attempts that failed:** The second change alone.
- **Cost:** Such retries wait for one item.
- **Test:** `tests/usercode/test_kinds_of_nodes.py::test_a_job_whose_kind_falls_sick_starts_again_on_another` (under load), `tests/core/test_evidence_of_failures.py::test_a_last_chance_does_not_hide_that_all_nodes_are_sick`
