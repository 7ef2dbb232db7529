# Two equal renames lost a count
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A count of 1 for 2, written through `treefold.output`.
- **Cause:** A rename over a file that had changed passed if its bytes were the file's.
- **Fix:** It is refused as other write-backs are.
- **Cost:** Items that all renew one file need `ignore_files=`.
- **Test:** `tests/usercode/test_lost_updates.py::test_equal_bytes_may_be_two_counts_so_only_a_listed_file_may_be_renewed_by_both`
