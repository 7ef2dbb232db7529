# One flipped bit in an older index blocked the folder
- **Found by:** an independent model tester, at b040fc4 (`one_flipped_bit_blocks_the_folder`).
- **How it showed:** Every run raised `ValueError` for format 3.
- **Cause:** No checksum covers a file's version.
- **Fix:** An entry is newer only if all its indexes say so. Otherwise the file is skipped and kept.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_saving.py::test_a_bit_in_one_files_version_is_only_damage`
