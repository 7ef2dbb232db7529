# An exit handler's store to a map was lost, and so were a library's rows

Both were known issues. The job succeeded without that output.

**Cause.** In [its trial](an-exit-handler-wrote-by-an-unknown-name.md) such a handler crashed on the protected map, and a crash passed. A library's handlers were not tried.

**Fix.** A handler that crashes so is tried again with private maps, and refused if it then goes through. A library's method that a task leaves to `atexit` outside any import is tried too, if its class names a way to write a file.

**Still open.** Rows that a library keeps for a handler of its import's: to try those would cost nearly every job a fork and a tracer. And a handler that writes to a server.

**Cost.** One or two more forks for such a handler. A library's object that only saves again what the item has saved is refused.

**Test.** `test_so_is_a_librarys_object_that_keeps_rows_for_one`, and `test_the_trial_of_a_handler_changes_nothing`. That had expected success while a store was dropped. It now does so under `ignore_files=`, and expects the refusal without.

**Since then.** See [files and rows](../files-and-rows.md).
