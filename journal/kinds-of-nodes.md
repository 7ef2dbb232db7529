# A job's nodes are alike

**Problem.** Two kinds of difference between nodes made an answer follow the schedule. With numpy held to older instructions on one of two nodes, a sum of
`arctan2` and `exp` had other bits for each order of the nodes. A node without the caller's folder ran in a temporary one, so `os.path.exists` found no statics there
(1,000 where the loop gives 1,600), and the files that `fn` saved were lost without a word.

| Option | Outcome |
|---|---|
| Only report it | What we had. A note is no cure for a wrong answer. |
| Hold every worker to the oldest kind | Not built. It must be set before numpy loads, so a node that joins later would restart all workers. The warning gives these settings instead, and a test shows that they give the same bits. |
| Let a worker without the folder raise, so that its node is set aside as sick | Not built. Items fail first, and when the last node with the folder dies the job fails although others live. |
| Mark other kinds unfit, and start a new job if the chosen ones die | Not built. It needs a rerun in the caller, and one long silence would rule a kind out for good. |
| One more cause for which a node is not live | Chosen. Only live nodes' pieces count, so changing the kind *is* starting again, and changing back is safe. |

**The kind** is what numpy reports as enabled, and the kernel that its OpenBLAS chose. The processor's flags were wrong both ways: they miss `NPY_DISABLE_CPU_FEATURES`,
and they split machines that compute alike. Only numpy's own BLAS counts, since a caller may have loaded scipy's too. Libraries with their own dispatch are not covered.

**The folder** is asked for with the message that already asks for a file's stamp. A connection's first job waits for the answers, for a second at most. Later jobs go by
the last answer and ask again meanwhile, so they pay no round trip.

**Where no node has it,** a worker runs in `/proc/self/task`, where even root cannot create a file. Our first idea was a removed folder, but `os.getcwd` raises there,
and libraries call it as they are imported. `os.path.exists` stayed silently false on such a cluster until [a later fix](bugs/relative-path-was-silently-missing.md).

**Cost.** Nodes that sit out still admit the job, so that their heartbeats show who could take over. They get no model.
