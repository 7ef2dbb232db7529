# A frame lost the attributes that the program had set

- **Found by:** an independent model tester, at 52070e0b.
- **How it showed:** A cached loader set `shots.scalar`, and [was refused](a-used-cached-value-lost-its-fields.md) once the script had read its value. A captured series lost such an attribute silently.
- **Cause:** pandas' pickle has only its own fields.
- **Fix:** The public attributes of a `DataFrame` or `Series` travel if they are numbers, text, arrays or containers of those. Others are still dropped, since one with no pickle would fail a job that never reads it.
- **Cost:** `fn` that sets such an attribute on a captured frame is refused, as for any write.
- **Test:** `tests/usercode/test_used_values.py::test_a_frame_keeps_its_plain_attributes`

**A second fix.** At ad4b9056 another model tester lost a `timedelta` so, and got 2.0 for 14.0. A public attribute now travels if a trial pickles it, which costs a second pickling of it (`test_a_frame_keeps_any_attribute_that_has_a_pickle`).

**A third fix.** A private attribute travels too, unless pandas lists its name among its own. The same test shows it.

**Still open.** One with no pickle cannot travel, and one that hides a method cannot be told from a cached accessor (`tests/known_bugs/values/frame_loses_an_attribute.py`).

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
