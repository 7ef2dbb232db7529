# Workers ignored a patch of a library

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** After `np.median = mine` or `mock.patch("time.ctime")`, workers used the library's own function, with no error.
- **Cause:** A library comes from the node's installation.
- **Fix:** The caller searches the modules and classes of the job's libraries for the user's code and for mocks, and notes the floats and renamed functions that the job's code names. Where a worker has something else, a stand-in raises `NotSerializable` when the user's code gets to it. To send the patch was rejected: one that wraps the original names that by the place which it has taken.
- **Cost:** Each call looks at every value in those libraries: about 1 ms for numpy, 5 ms for pandas and 12 ms for torch, and ten times that at first. A harmless patch, as of `plt.show`, needs `setup=` too.
- **Test:** `tests/answers/test_state_of_libraries.py::test_a_patch_of_a_library_is_refused_until_setup_repeats_it`
