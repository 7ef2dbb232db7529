# A hint named a global that was not sent

- **Found by:** an independent model tester, at ad4b9056, and the project's own review.
- **How it showed:** `get_type_hints` raised `NameError` for `list["Receiver"]` under postponed annotations, and for a function whose hints are text.
- **Cause:** [The search for hinted names](resolving-hints-sent-every-global.md) skipped text inside text. A function's hints are looked up in its `__globals__`, which fetches nothing.
- **Fix:** Inner text is searched too, but for a `Literal`'s. In a worker, `get_type_hints` and `get_annotations` fetch the name that they miss and try again (`_worker/loading/function_hints`).
- **Cost:** One question for each such name.
- **Test:** `tests/answers/test_what_travels.py::test_a_secret_that_the_job_does_not_use_reaches_no_worker`
