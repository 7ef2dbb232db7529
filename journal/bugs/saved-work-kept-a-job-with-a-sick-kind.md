# Saved work kept a job with a sick kind

Found by the developers, while they mended the same for jobs without saves. A checkpointed job failed once all nodes of its kind were sick, beside sound ones of another.

It would not leave delivered work. But saves stay on disk when a job starts again, so it now does, once a sound item has failed on its nodes for a minute.

**Cost.** The saved items are mapped again. An outage of all kinds fails the job only after each has been tried.

Test: `test_nodes_of_another_kind_do_not_finish_what_is_partly_delivered`.
