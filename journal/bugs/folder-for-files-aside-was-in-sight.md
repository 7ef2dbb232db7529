# The folder for files that are put aside was open and in sight

Found by an independent model tester, in the first prototype of [putting files back](../putting-files-back.md). No release had it. With the store on another disk, other accounts could read it. With no fault it changed a `listdir`'s count and failed an `rmtree`. A folder that stayed for cut-short items' files stopped a plain restart's `glob`.

- **Cause.** It had the umask's mode, lay in the user's highest folder, and showed in listings.
- **Fix.** It is private, and lies in the highest folder that the user may write to. Both kinds are left out of the script's listings.
- **Cost.** Items and other runs that list that highest folder still see it.
- **Test.** `test_what_is_put_aside_on_another_disk_than_the_stores_is_private_and_unseen`, `test_a_folder_that_stays_for_others_files_is_in_no_listing`.
