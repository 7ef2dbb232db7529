# A replaced script wrote to an open file as it woke

Found by an independent model tester, at 9f12bb3f. The finished run's file of the last iteration got the second's.

- **Cause.** The fence was asked only at opens and appends.
- **Fix.** It is asked at each write to a file that the script has changed, if the last answer is a second old. The successor has also renamed that file aside, which covers a memory map.
- **Cost.** At most one listing of the store a second, and such a write waits for a store that is down.
- **Test.** `test_a_replaced_attempt_writes_nothing_more_to_an_open_file`.
