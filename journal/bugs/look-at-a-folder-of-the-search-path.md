# A look at a folder of the search path was no input

A lead of an independent model tester at 90993cce. `fn` asked `isdir` of a folder on `sys.path`, and a restart resumed after that had come.

- **Cause.** Every import looks at those folders, so all such looks were dropped.
- **Fix.** They count once the user's own code has named the folder to `os.stat`, `os.lstat` or `os.access`. To count the imports' looks would start a job afresh whenever nodes differ in them.
- **Cost.** A wrapper around those three in a watched worker.
- **Test.** `test_a_folder_of_the_search_path_is_an_input_if_fn_asks_for_it`.
