# A power cut lost a finished run's result

Found by an independent model tester, at 9f12bb3f. `wait` gave 0, the saves were gone, and the image had 0 bytes.

- **Cause.** The run's end was synced, and the script's files were not. Nor were a restart's renames and copies.
- **Fix.** The script's files are synced before the end is written, and each move before the note or the change that relies on it.
- **Cost.** One `fsync` for each of the script's files at the end, and up to three for each older file that it replaces.
- **Test.** `test_a_power_cut_loses_no_file_that_was_put_aside_or_back`.
