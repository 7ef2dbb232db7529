# A patch refused another module's name

- **Found by:** an earlier review, which left the script `patch_is_refused_for_a_shared_name`.
- **How it showed:** After `np.log = mine`, an `fn` that used `np.sqrt` and `math.log` raised `NotSerializable`.
- **Cause:** Nothing can stand in for a ufunc or a float, so [its name in the job's code](patched-library-was-ignored.md) counted as a use.
- **Fix:** It does not count if every mention follows a global that is a module, and the name is something else there.
- **Cost:** None. Any other mention, or a `getattr`, still counts.
- **Test:** `tests/answers/test_state_of_libraries.py::test_a_patch_does_not_refuse_the_same_name_in_another_module`
