# An import, a comment or many files cost the live values

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** After `import sklearn`, every call raised `InputChanged` for `$KMP_INIT_AT_FORK`. A value that was built from 10,500 files was built again in each call.

**Cause.** Every variable that the process had set counted as read by the values' code. And a worker that had read 10,000 files counted as outdated.

**Fix.** Only the variables that the code or the table of libraries names count, unless the code could compute a name: it uses `environ` or `getenv` with anything but a constant. A worker with live values has no limit on files. After a reload, the new classes are compared with the first state, so a comment changes nothing.

**Still open.** An import that sets a variable still costs values whose code could compute a variable's name.

**Cost.** Such a worker looks at each of its files before each call.

**Test.** `tests/answers/test_values_that_last.py`.
