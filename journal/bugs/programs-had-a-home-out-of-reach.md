# Programs had a home that was out of their reach

Found by a model tester, at be4b632f. It came with 6b5eb16d.

Both homes had the same `~/.gitconfig`, and the node lacked the caller's. `git` used its defaults: 28 for 56, with no error. A home of mode 700 did the same to a solver.

**Cause.** Workers exported the caller's `HOME` whether or not they could enter it.

**Fix.** Programs then keep the node's, as in 90993cce. The user's Python code still gets the caller's, and is refused there.

**Cost.** A program's `~/survey` under a closed home was refused, and now means the node's. Refusing every look at a closed home would have failed any program that looks for its settings. A home that is open but not writable stays the caller's, so a program cannot make its hidden folder there. Both are in `tests/known_bugs/operators`.

**Test.** `tests/sharing/test_callers_surroundings.py`.
