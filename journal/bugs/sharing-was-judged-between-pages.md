# A change to an array or a frame that two items share went unseen

- **Found by:** an independent model tester, at b040fc4 (`array_listed_twice_gives_the_schedules_answer`, `k6_two_shots_share_a_frame`).
- **How it showed:** One trace that was listed twice and scaled in place gave 40000 or 40002, as the tasks fell. A shared frame gave 23,000 for 23,020.
- **Cause:** Writes to arrays were judged only between pages, and one page may go to several workers. Libraries' objects were passed over.
- **Fix:** The caller finds the arrays and libraries' objects that recur among the items. A worker marks only those around each task, and the caller judges a change by the items that hold it.
- **Cost:** One pass over a list of such items before the job starts, and over a long one that takes about a second for a million.
- **Test:** `tests/answers/test_shared_between_items.py::test_a_change_to_what_two_items_share_is_refused`
