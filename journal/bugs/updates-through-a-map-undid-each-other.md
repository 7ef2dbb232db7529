# Items' updates through a map undid each other
- **Found by:** reading. Its test confirmed that such a job was let through.
- **How it showed:** Each item ran `total += image` on one `np.memmap`. Two workers can then read the same old numbers, and one's addition is lost.
- **Cause:** Write-backs were seen only in Python's files.
- **Fix:** A worker sees each in-place operator on a writable `np.memmap`. It is refused if another worker updates that file too, and its bytes overlap that worker's first update or one of its own last eight for other items. A lock, or `ignore_files=`, lets it through.
- **Weighed and not built:** Private maps, compared at each task's end, would see any store, but items would no longer see their programs' writes. To tell the caller of each update would be a message for each item.
- **What failed:** `np.ma` gives a map's fields to its products, so a model tester's items that changed their own were refused. The array's address now decides.
- **Cost:** Some microseconds for each such operator, and a question for each worker and shared file.
- **Open:** `total[k] += 1` on one number, `out=`, compiled code and programs. [Script](../../tests/known_bugs/output/programs_undo_each_others_updates.py).
- **Test:** `tests/usercode/test_lost_updates.py::test_items_may_add_only_to_their_own_parts_of_a_map`
