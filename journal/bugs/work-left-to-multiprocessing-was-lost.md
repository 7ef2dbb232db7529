# Work that `fn` left to a pool of `multiprocessing` was lost

Found by an independent model tester. `fn` gave its saves to a pool's `imap` and never read that. The job succeeded without the files.

**Cause.** A task waited only for futures.

**Fix.** It also waits for the calls that such pools have been given since it began, unless the pool was terminated. Each pool's result thread holds their table.
At first that refused a job which had given up on a call after `get(timeout)`, and kept a search waiting after its first hit. So it waits neither for a pool's calls once a wait for one has run out, nor for an `imap` that was read in part. Their output can still be lost, as it can at a loop's exit.

**Cost.** An endless `imap` on a pool that is kept raises `JobError` after 20 s.

**Test.** `test_also_to_one_of_multiprocessing`.

**Since then.** See [files and rows](../files-and-rows.md).
