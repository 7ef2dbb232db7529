# A resume forgot which nodes sit out

Found by an independent model tester at d15d7a2e. A node with another build of a solver, or of another kind, made every restart begin afresh. Under `same_inputs=True` the restart could mix the two builds.

- **Causes.** A save was compared with what all nodes see. And it lacked the builds of the call's programs.
- **Fix.** Only nodes of the save's kind are asked. A save has those builds, the restart keeps to each that some node still has, and then other nodes' copies do not count.
- **Cost.** One more question to the nodes at a resume.
- **Limit.** Under `same_inputs=True`, a build that no node has any more is given up, since the user has vouched for the new one.
- **Regression.** An independent model tester found at 8f651130 that every vouched restart raised `EnvironmentMismatch` once a link led to a new solver, or a tool's Python had another package. A build was kept under all its names if any still had it, and its packages were not asked for. Now a vouched restart keeps only the paths that still lead to their builds. The build of a script for another Python is not kept, so a node with another copy of one still costs the save, or under `same_inputs=True` may take over.
- **Test.** `tests/checkpoints/test_other_builds.py`.
