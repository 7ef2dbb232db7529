# Caveats

What became of each place where the manual promised less than the brief (X), or disagreed with itself (D).

- X1 (the check of `fn` is a sample): removed. Every write that the watch sees is refused.
- X2 (state in libraries): stays for compiled state and a library's own pickling, as [what no rule can see](what-no-rule-can-see.md) argues. Patches, and what `fn` leaves in a library, are open.
- X3 (`op` on untried values): stays. The only cure refuses every `op` that is not proved, and the result is the tree's value, which the brief promises. An `op` that uses files is now refused.
- X4 (numpy's booleans in a sum): removed. Such a sum is refused.
- X5 (identity): copies no longer run `__del__`. The rest is open, in the manual's table of what is not checked.
- X6 (iterators): a new key or attribute, and a library's object that items share, are now seen. The rest is open, in the same table.
- X7 (inputs that change, and imports that empty files): the import is guarded by the kernel, and a cache lasts one job. A thread's change during a blocking call stays: a loop has no defined answer then, and `submit` copies.
- X8 (sets and classes): a sparse matrix that sorts itself is refused. A set's order stays, after [an attempt](bugs/sets-change-their-order.md) that failed. A script's `__init_subclass__` does not run again, since it would register the class twice.
- X9 (kinds of node): a kind now covers libm, torch, numba, JAX, TensorFlow and Devito. That another kind gives other bits is `fn`'s own arithmetic; the tree's are the same.
- X10 (`serial_map_reduce` and polars or JAX): stays. Neither library can resize its pool in a running process. The rounding mode off Linux would take native code there, which is a feature.
- X11 (GPUs): the model of GPU is in a node's kind. Atomic additions are `fn`'s own. The rest needs a device, and none was to be had.
- X12 (`accumulate` kernels that read the image): stays. Such a kernel is no sum of items, and a check would run every item twice.
- X13 (side effects): overlaps on nodes that answer are removed. The brief promises that an item counts once; running once is impossible where a node can be cut off.
- X14 (stale resumes): removed, since the kernel shows what a job uses. What comes over a network, and a variable that only compiled code reads, stay as stated limits: no tracer sees them change.
- X15 (`bad_items`): removed. The list is true of the result.
- X16 (a job ends with its caller): stays. The caller is no node, and `checkpoint=` covers it. A default folder would be a feature.
- X17 (saved work that is not used): removed for the same bytes under other times. An unseeded generator and `np.empty` are other inputs in each run, and another release or instruction set may give other bits, so those stay.
- X18 (a folder's limits): a script's calls stay until it has ended, and unfinished jobs for 14 days. A section waits for its longest item, as it is one subtree. A value's type is known only once there is one, and a full disk must not end the job.
- X19 (signals): stays. Slurm's SIGTERM kills the nodes too, and Python lets only the main thread set a handler. Either way the last periodic save stands.
- X20 (resends): a computed global now goes down the tree. Bytes that a broken connection lost cannot arrive without being sent again, and nodes that reach only the driver have no other source.
- X21 (inputs fetched again between stages): removed. They go to the node's disk, and cross again only if that is full.
- X22 (memory that goes with each item): stays. It is items' data, or could not fit on a node. Sharing Python's own objects between workers would be a feature.
- X23 (one partial a node): stays. A fixed tree cannot give both that and busy cores, and the README says so.
- X24 (items that hang or spin): stays. A loop hangs too, and a long item cannot be told from an endless one.
- X25 (silence): stays. The brief lets a failure delay a job, and a silent node may return.
- X26 (the long stall): removed. In the 30-minute soak with that seed the longest call took 55 s, and nodes kept to `--memory`.
- X27 (priorities): stays. That a higher one goes first is what the option means, and accounts would be a feature.
- X28 (failing beside a live node): stays, and promise 4 now says that the survivor must be able to run the job.
- X29 (items that are refused late): stays. Pickling a long list before the start would be needed to know, and the error is still explicit. The brief's refusal at submit is of the shared inputs.
- X30 (`--memory`): descendants now count. A tmpfs file belongs to no process, a starved node cannot measure, and a device needs hardware that we lack.
- X31 (not tried): stays, for lack of the machines and the schedulers.
- D1, D15 (the same bits): the README, the docstrings and the API page now name the kind of node, and the API page the two libraries and the plain `OSError`.
- D2 (resuming "on any cluster"): the opening now names the same software and instruction sets, without which the bits could differ.
- D3 (`rebalance=False`): it now says what it does, and the contract has the exceptions.
- D4 (overlaps, `--memory`): the stronger promises stand, and the contract's list of faults has gone.
- D5 (`InputChanged`): it is raised for a change that is seen. X7 has the rest.
- D6 (checks that can miss): writes are no longer sampled. The contract now says that `op` is tried on some values.
- D7 (upgrading): in turn, which is the stronger promise.
- D8, D9 (promises 3 and 4): the contract now says that items are not broadcast, and what a survivor needs.
- D10 (the caller's memory): memory now says that a checkpoint adds to the two results.
- D11 (spill folders): stated once, in memory.
- D12 (a loss in a striped round): only the cells that the lost items touch start again.
- D13 (the note on processors, `ready`): no result mixes kinds, so the note now says that the job started again. The page says how the table's state follows from the other.
- D14 (what can be saved): long-jobs now lists what the format stores.
- D16 (a Window's copy, glibc): a Window is not affected by later changes, copied or not. The source needs glibc 2.27 and the portable wheel 2.28, which is no disagreement.
- D17 (no node has the folder): the table of errors has that cause.
- D18 (other systems, `--help`): they now agree.
