# Caveats

What became of each place where the manual promised less than the brief (X), or disagreed with itself (D).

- X14 (stale resumes): removed, since the kernel shows what a job uses. What comes over a network, and a variable that only compiled code reads, stay as stated limits: no tracer sees them change.
- X16 (a job ends with its caller): stays. The caller is no node, and `checkpoint=` covers it. A default folder would be a feature.
- X17 (saved work that is not used): removed for the same bytes under other times. An unseeded generator and `np.empty` are other inputs in each run, and another release or instruction set may give other bits, so those stay.
- X18 (a folder's limits): a script's calls stay until it has ended, and unfinished jobs for 14 days. A stage waits for its longest item, as it is one subtree. A value's type is known only once there is one, and a full disk must not end the job.
- X19 (signals): stays. Slurm's SIGTERM kills the nodes too, and Python lets only the main thread set a handler. Either way the last periodic save stands.
- X21 (inputs fetched again between stages): removed. They go to the node's disk, and cross again only if that is full.
- D2 (resuming "on any cluster"): the opening now names the same software and instruction sets, without which the bits could differ.
- D10 (the caller's memory): memory now says that a checkpoint adds to the two results.
- D14 (what can be saved): long-jobs now lists what the format stores.
