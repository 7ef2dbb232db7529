# A `Persisted` showed a change that jobs did not see

- **Found by:** an independent model tester, at ad4b9056.
- **How it showed:** After `shots[0].gain = 5`, a loop over `shots` summed 8 and a job over them 4. At 90993cce both gave 4.
- **Cause:** [An earlier fix](indexing-a-persisted-gave-copies.md) let fetches give the changed object, while the nodes had the old state.
- **Fix:** It is undone, so a value never changes by either route.
- **Rejected:** `InputChanged` for such a job. A program that marks each fetched shot as done could never use its values again.
- **Cost:** The earlier bug is open again.
- **Test:** `tests/answers/test_routes.py::test_fetches_and_jobs_agree_after_a_change_to_what_a_fetch_gave`
