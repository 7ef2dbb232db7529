# A node passed its stated peak under an op of the user's

- **Found by:** CI, at 0fa7f8d2.
- **How it showed:** a peak of 2,075 to 2,091 MB where 2,058 are promised, in about one run of thirty.
- **Cause:** a node whose cores are taken starts one more worker for a merge. That one later maps too, and keeps a partial's worth of heap, which the peak's plan did not count. The tracers of the trial of `op` added 20 MB, and took the rest of the margin.
- **Fix:** the plan counts that worker. In 27 runs the peak was 1,756 to 1,957 MB.
- **Cost:** such a job stores one partial fewer before it spills.
- **Test:** `tests/memory/test_node_memory.py::test_the_peak_is_the_model_and_three_partials_a_worker`, unchanged
