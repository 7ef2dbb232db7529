# A restart lacked the rows that had gone through a tee

Found by an independent model tester at 90993cce. With `| tee rows.txt`, a tee object or a `QueueHandler`, the restart emptied the file, resumed, and succeeded with 32 of 64 rows.

- **Cause.** A stream that was no plain file was taken for one that leads to no file.
- **Fix.** What goes to such a place is saved, and played again at a resume. So is what goes to a file of stderr that is not appended to. A record goes only to the handlers that cannot be compared, so a plain log beside a queue has it once.
- **Not chosen.** A refusal would stop every requeued job that prints into a pipe.
- **Cost.** Under `tee -a`, or with a handler that fills a database, saved items' rows come once more with each resume, which says so. The entry holds the output, compressed, and the caller up to 32 MiB of that. A print does not say whose it is, so rows of items that were done but not saved come twice too.
- **Tests.** `tests/checkpoints/test_kept_output.py`. One older test demanded that a handler get nothing at a resume, and now demands each record once.
