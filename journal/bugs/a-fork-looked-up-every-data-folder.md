# A fork made the caller look up every data folder

Found by a model tester, at be4b632f.

With 40,000 folders beside the script, each call whose `fn` forked took 10 s.

**Cause.** A fork is told which modules the caller could import, and each name went through the import system.

**Fix.** Where nothing is installed, every folder is the user's, so a listing is enough.

**Cost.** The names still travel.

**Test.** `test_a_fork_does_not_make_the_caller_look_up_each_data_folder`.
