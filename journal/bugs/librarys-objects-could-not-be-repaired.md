# One lost node cost persisted objects of a library

**Found by** an independent model tester, at 90993cce.

**How it showed.** `persist` of xarray datasets, splines or `cKDTree`s, and one killed node, gave `InputChanged` in every later call.

**Cause.** Their pickles hold a random id or unset memory, so no repair had the first digest.

**Fix.** A worker marks each parcel that holds a type not known to be plain. The driver copies those, stand-ins, and all values made from them to a second node before `persist` returns, and again after a loss. Until it returns nobody has seen a value, so one that is lost before its copy is made anew, and its new digest counts.

**Not taken.** Teaching the digest each library, which is how other values passed for the first. Keeping a released parent's two copies in place of copying its children, since `release()` would then free nothing.

**Cost.** Such values take twice the memory and cross the network once, while the call waits. That includes tensors and data frames, which mostly would repair. Not measured. A value that does pickle differently is still lost if both holders go before a third has it.

**Still open.** The wait follows the slowest link. A model tester persisted 24 frames of 8 MB on three nodes, one at 2 Mbit/s, and got `JobTimeout` at 100 s where 90993cce took 5 s (`tests/known_bugs/values/persist_of_frames_waits_for_a_crawling_link.py`). Other takers would not be enough, since that node's own values must cross its link: they would have to be made again elsewhere, which was not tried. The wait stays, since a lost value is worse.

**Test.** `tests/faults/test_persisted_values.py`.

`persist` still waits for copies over a very slow link (`tests/known_bugs/engine/persist_of_frames_waits_for_a_crawling_link.py`). A better choice of takers would not end that, since the slow node's own values must cross too. They would have to be mapped again elsewhere, which was not tried.
