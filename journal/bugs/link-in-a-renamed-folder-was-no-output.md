# A link in a renamed folder was no output

Found by an independent model tester at d15d7a2e. Another job pointed the links elsewhere, and the resume gave 800 for 8.

- **Cause.** A rename gave the folder's files their new names as outputs, but not its links.
- **Fix.** It does both, at no further cost.
- **Test.** The row "a link that came with its folder" of `tests/checkpoints/test_left_files.py`.
