# A cached step could not renew its own file

**Found by** an independent model tester, at d15d7a2e.

**How it showed.** A cached `prepare(shot)` ran `gzip -f` in a folder where the item saved another file. The second call raised `ImpureFunction`.

**Cause.** Any removal in a folder of items' outputs was taken for the first of a whole tree's.

**Fix.** To remove a tree one has to list it. A set-up that has not listed the folder may remove a file that it made itself and no item wrote to, just as it may overwrite it.

**Cost** (not measured). A worker with a set-up's filter also stops at each listing.

**Test.** `tests/usercode/test_set_ups.py`: `test_a_cached_step_may_renew_its_own_file_beside_its_items`, `test_but_a_sweep_is_refused_before_it_has_removed_its_own`.
