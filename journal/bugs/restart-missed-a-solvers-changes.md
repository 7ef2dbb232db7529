# A restart missed changes to a solver, its variables and a local server

The manual listed these as unseen, and an independent model tester showed them at 90993cce: 96, where the old inputs give 64 and the new 128.

- **Cause.** All of the system's folders were passed over, only Python's reads of variables were noted, and only internet peers.
- **Fix.** A system's file that is read or run counts by its digest. A program counts with each variable that it inherits, and with the names of the node's variables, so that a new one shows. A Unix peer counts as the network. `_evidence/whereabouts.py` has the closed lists of exceptions.
- **Rejected.** To treat a system's file as a data file: each node has a copy with times of its own, so a node that died before its digest would cost the save.
- **What failed.** The first list lacked Grid Engine's and a pod's variables, so their jobs never resumed. And h5py's import runs `uname`, which made every variable an input, so plain tools have a list of their own. A model tester of the fix found both, and that no job resumed if `$TMPDIR` led through a link: only one spelling was exempt.
- **Cost.** An update of `/bin/sh` or of a solver's shared library now starts a job afresh, and so does a site's own variable that differs from job to job, if `fn` runs a program. A job that asks a Unix server needs `same_inputs=True`.
- **Limit.** A variable that only compiled code inside the worker reads is still unseen: `getenv` makes no system call.
- **Tests.** `tests/checkpoints/test_hidden_inputs.py`.
