# A checkpoint's folder that hung outlasted the timeout

Found by an independent model tester. With its file server paused as a call began, `timeout=3` raised nothing.

- **Cause.** The caller's own thread made the first calls to the folder.
- **Fix.** Another thread makes them, and can be left behind.
- **Still open.** A folder that begins to hang while saves are compared. That runs the user's pickling and imports, so it stays in the caller's thread.
- **Test.** `test_a_folder_that_hangs_does_not_outlast_the_timeout`.
