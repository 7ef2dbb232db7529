# A requeued inversion read a later round's files
- **Found by:** an independent model tester (`killed_inversion_reads_a_later_rounds_files`).
- **How it showed:** 14.05 for 9.53, with nothing changed. One call of each round wrote residuals, and the next read them.
- **Cause:** A resumed call writes nothing, so the next call found the last round's files, and even matched that round's save.
- **Fix:** A save has the state in which each task left its outputs. If a resumed call's have changed, a later save is compared with what that call left, until something writes them. A worker's read of such a file is refused, and so is the script's, by an audit hook. To map the writer again instead would keep any inversion with work files from finishing. [A later change](restart-left-an-early-rounds-outputs.md) avoids most refusals. Reads by compiled code in the caller are still open.
- **Cost:** A save lists every output, and a resume looks at each.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_call_never_takes_a_later_rounds_files_for_those_of_a_resumed_call`, `tests/checkpoints/test_evidence.py::test_a_script_never_reads_a_later_rounds_files`
