# With six callers the cache took over half of a node's memory
- **Found by:** the soak, whose check was then loosened with the manual (K38).
- **Cause:** The share was a quarter for each connected caller.
- **Fix:** It is a quarter in all. The last lost caller's inputs are the last to go, and exceed it only as the last large inputs may.
- **Attempts:** Keeping every lost caller's inputs for a minute left two models of 64 MiB on a node of 250 MB.
- **Cost:** Callers whose models together exceed the quarter send them again when they take turns. So may a caller that is back from a reset, if another's large inputs have come since.
- **Test:** `tests/core/test_sharing_a_node.py::test_the_cache_keeps_to_a_quarter_however_many_callers_there_are`, and the soak's `within_memory`

## Why two tables of 600 MB cannot both stay on a node of 4 GB
A tester's case (`colleagues_tables_sent_again`) wants two callers who take turns to send under 5% again. No rule gives both that and the quarter.

| | Says | Cached between calls |
|---|---|---|
| The manual before ac37fa3, and now | A quarter, and the last inputs that were larger than that | At most 1,000 MB, since neither table is larger |
| The manual of b040fc4 | A quarter for each connected caller | At most 2,000 MB |
| The case | 95% of both tables | At least 1,140 MB |

Both manuals give only an upper bound, and promise no resending only "while the node has them cached". So the quarter keeps both manuals, and the case would break one.
The tables are random, so compression gives too little. A cache on disk would be a new feature, and disk is for when memory is short. Trimming a moment later would pass the case and help no user.
The quarter stays. With `--memory 6GB` the case sends nothing again.
