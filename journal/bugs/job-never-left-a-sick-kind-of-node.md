# A job failed on one kind of node while another could run it
- **Found by:** an independent model tester, at b040fc4 (`sick_kind_never_left`, `silence_moves_job_to_node_without_folder`).
- **How it showed:** the sick node's `FileNotFoundError`, while a healthy node of another kind sat out or was just back from a pause.
- **Cause:** a job changed its kind only when it lost its nodes.
- **Fix:** if `fn` has returned on no node of a kind, the job starts again on another, once for each, but never on one that lacks the caller's folder. A kind that it has just lost gets a minute to return. A checkpointed call that has finished items stays with its kind.
- **Cost:** on a mixed cluster a mistyped path is tried on each kind.
- **Test:** `tests/usercode/test_kinds_of_nodes.py::test_a_job_that_fails_on_every_node_of_one_kind_starts_again_on_another`

It came back, in one run on a loaded machine, where a section had been saved before the pause. The node without the folder had the same processor, so the job took up the saves there, and its failures then passed for an outage.
That is waited out for a minute, by when the first kind's minute was over, although its node had long been back. Now a job goes back as soon as the lost kind answers and every node of the other is failing.
The test is `tests/core/test_goals.py::test_a_job_with_saves_goes_back_to_the_kind_that_it_lost_if_the_other_only_fails`.
