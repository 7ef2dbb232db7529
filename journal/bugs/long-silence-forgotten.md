# A job never learnt the fate of a node that was silent for two minutes

- **Found by:** an independent model tester, at b040fc4 (`survivor_never_redialled`, `rebooted_node_stays_silent`).
- **How it showed:** a job waited for ever beside a healthy node, or for one that had long since rebooted.
- **Cause:** the caller dropped the link and stopped dialling, while running jobs still held the node to be silent.
- **Fix:** such links are kept aside, and dialled, while a job has their node. A refusal or a new id at the address ends it.
- **Cost:** none known.
- **Test:** `tests/nodes/test_membership.py::test_a_job_learns_the_fate_of_a_node_that_new_jobs_go_without`
