# What lay in the gaps of a view travelled, and could fail the job

- **Found by:** an independent model tester, at b040fc4 (`gaps_of_a_view_fail_the_job`).
- **How it showed:** `InputChanged`, while a thread filled the half of an array that the job did not use.
- **Cause:** A view that fills half of its extent or more was hashed and sent with its gaps.
- **Fix:** Its blocks are made a stretch at a time, with zeros in the gaps. A later array refers to them only if its elements are proved to be among the view's.
- **Cost:** Such a view is copied as it is hashed, and again as it is sent.
- **Test:** `tests/answers/test_views.py::test_only_an_arrays_own_elements_decide_its_blocks`
