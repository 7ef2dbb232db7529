# A cut-short item's file looked like another's

Found by the eight ordinary scripts under all six plans of kills, after [another fix](restart-took-anothers-file.md). No release had it. A script that clears its old results was stopped after a kill in mid-call. The two plans that CI runs did not show it.

- **Cause.** Whatever had the name of a file that the script had removed now counted as another's, and stayed.
- **Fix.** It goes aside if one of the run's jobs has signed it, or if the script has made its folder.
- **Cost.** Another's file in such a folder goes aside too, and is kept.
- **Test.** `test_an_item_that_was_cut_short_may_have_written_where_an_old_result_was`.
