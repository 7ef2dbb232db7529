# A second copy of a job dropped a writer's rows
- **Found by:** a model that was listing the open faults, at 9f12bb3f and since.
- **How it showed:** Under `speculate=True`, and with no fault, 37 of 40 rows in a cached writer never reached its file.
- **Cause:** A worker that maps an item a second time loads the job anew. It discarded the first copy without running the `__del__` of its writers, as it does at the job's end.
- **Fix:** It runs them first.
- **Cost:** None. The new copy's writer opens its file again, which is refused if that would empty it.
- **Test:** `tests/usercode/test_unfinished_files.py::test_a_writer_is_finished_before_its_worker_loads_the_job_anew`
