# A bucket's errors were misjudged
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A refused delete was repeated for 60 s. An outage late in a long upload was not waited out.
- **Cause:** S3 refuses a delete within a reply of status 200, and a token with 400. The 60 s counted from the upload's start.
- **Fix:** Those codes are refusals, and the time counts from the first failure.
- **Cost:** None.
- **Test:** `tests/storage/test_places.py::test_a_refusal_with_another_status_is_final_too`, `test_an_outage_is_waited_out_from_its_start_and_not_from_the_requests`
