# A variable that only compiled code reads was no input

The manual listed it at 90993cce. With `SOLVER_GAIN=2`, a restart gave 9 for 18.

- **Cause.** `getenv` makes no system call.
- **Fix.** For each loaded library that imports such a function, the variables whose names are among its constants count. A restart asks the nodes again, so a newly set one shows.
- **What failed.** To take every word: libcrypto and libgfortran, which every worker has, hold `DEBUG`, `SEED`, `ROUND` and `STOP`. So in a large installed library a name needs an underscore.
- **Not chosen.** To count all variables, as for a program, would hit every job, since numpy's libraries read some.
- **Cost.** For each new worker, 24 ms of processor time with numpy, and 134 ms more with torch (one run each).
- **Still open.** A name that is put together at run time, or comes from a file. To see that would take a preloaded library in every worker.
- **Regressions.** An independent model tester found two needless fresh starts at 8f651130 (`test_which_of_a_librarys_names_count`).
  - libtorch names `MASTER_PORT`, which differs for each job. Rendezvous addresses and credentials now only say where a job runs, unless the user's own Python code or library names them. A program that computes with one is missed.
  - `$TRY` matched `GEOMETRY`. To ask for whole words would miss a real `getenv("TRY")`, whose text the linker shares. So a name that begins inside a word counts if an instruction or a pointer has its address. One that only a table of offsets leads to is missed, like a computed name. It always counts in Fortran and on other processors than x86-64. So does a name with which a word begins, since Rust ends no text either.
- **Test.** `test_so_are_the_variables_that_compiled_code_in_the_worker_names`.
