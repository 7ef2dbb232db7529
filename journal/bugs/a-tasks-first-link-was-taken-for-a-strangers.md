# A task's first link was taken for a stranger's

- **Found by:** the project's own CI, under load.
- **How it showed:** On a node with its own copy of the folder, `fn` made a link and read through it. Now and then the node sat the job out, since the caller had no such link.
- **Cause:** Only its ctime made the link the job's own, and the node's idea of the job's start is late by a round trip to the caller.
- **Fix:** A link that Python makes is noted by name, as its files and folders are, if the name is free. Without that condition, a link that could not be made hid a stale file, as a tester showed.
- **Cost:** None.
- **Test:** `tests/usercode/test_other_files.py::test_a_link_of_fns_is_its_own_however_late_the_caller_tells_the_jobs_age`
