# A write to a captured frame changed the frame that it was made from

- **Found by:** an independent model tester, at b040fc4 (`captured_frames_share_their_writes`).
- **How it showed:** 0 for 18, with pandas's copy on write.
- **Cause:** Shared memory was kept and pandas's marks of it were lost. They were restored only for items.
- **Fix:** Every pickle of inputs restores them.
- **Cost:** None known.
- **Test:** `tests/answers/test_views.py::test_a_librarys_views_are_as_in_the_caller`
