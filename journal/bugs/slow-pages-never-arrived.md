# Pages that were slow to pickle never arrived
- **Found by:** an independent model tester, at b040fc4 (`slow_pages_never_arrive`).
- **How it showed:** 8 of 40 items mapped after 90 s on four nodes, where one node finished in 40 s.
- **Cause:** the driver said nothing while it pickled. Nodes gave up after 7.5 s and asked again, so the queue only grew.
- **Fix:** it says `Later` while it makes a page or an answer.
- **Cost:** a short-lived thread for each such request.
- **Test:** `tests/wire/test_resumed_values.py::test_a_driver_that_is_slow_to_make_a_page_says_that_it_is_alive`
