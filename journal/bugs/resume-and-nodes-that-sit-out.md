# A resume forgot which nodes sit out

Found by an independent model tester at d15d7a2e. A node with another build of a solver, or of another kind, made every restart begin afresh. Under `same_inputs=True` the restart could mix the two builds.

- **Causes.** A save was compared with what all nodes see. And it lacked the builds of the call's programs.
- **Fix.** Only nodes of the save's kind are asked. A save has those builds, the restart keeps to each that some node still has, and then other nodes' copies do not count.
- **Cost.** One more question to the nodes at a resume.
- **Limit.** Under `same_inputs=True`, a build that no node has any more is given up, since the user has vouched for the new one.
- **Test.** `tests/checkpoints/test_other_builds.py`.
