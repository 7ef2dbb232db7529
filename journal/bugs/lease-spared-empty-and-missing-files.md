# A cut-off item wrote into the next call's file
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** After the second call a file had that call's two rows and four of the first's. `treefold.output` replaced a later call's empty result, and a file that the script had removed came back and was counted: 102 for 300.
- **Cause:** The lease held a change only while the file had data, so a held attempt got through once another emptied or removed it.
- **Fix:** Every change waits: see [the inverted lease](../no-lease-no-change.md).
- **Cost:** Items make no new file while the caller is paused.
- **Test:** `tests/faults/test_no_lease.py::test_every_change_waits_for_a_paused_caller`
