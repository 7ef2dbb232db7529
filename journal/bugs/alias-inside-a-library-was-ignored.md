# Workers ignored one library function that was put in the place of another

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** After `statistics.fsum = max`, workers used the real one, with no error.
- **Cause:** Only the user's own code, and what `fn` names, counted as a [patch](patched-library-was-ignored.md).
- **Fix:** So does a function under another name, if the user's code that is running at the call names the module and assigns that attribute.
- **Cost:** The script's bytecode is read once.
- **Test:** `tests/answers/test_state_of_libraries.py`, "inner alias"

That missed a computed name, a patch by a module that had finished its import, and another library's function of the same name, as in `np.fft.fft = scipy.fft.fft`.
Now the assignment is not looked for. Every function under another name, or from another library, is compared with the worker's in each module that running code names or a module of the user's holds.
With 50 modules imported, among them torch, JAX and Devito, one differed without a patch: bz2's name for `open`, which a worker wraps. Wrappers are now looked through. A job that uses numpy sends 700 bytes more.
That first version refused any use of `inspect` once the caller had imported torch, which replaces `inspect.getfile`. So a private or nested function counts only if running code assigns that name, as before.

Data put into a library stays under condition B. [Comparing it failed](cached-array-comes-without-its-effects.md).
