# An expression missed a global that only its text named

- **Found by:** an independent model tester (`expression_cannot_see_the_scripts_globals`).
- **How it showed:** `UndefinedVariableError`, or a library's default of the same name.
- **Cause:** Libraries read a frame's globals directly, so a worker saw no miss and fetched nothing.
- **Fix:** The words are fetched when pandas or numexpr is given an expression, or when another library hands one line to `ast.parse`.
- **Attempts that failed:** `ast.parse` alone is too late for pandas, which copies the globals first.
- **Cost:** One question for each word, worker and call.
- **Test:** `tests/answers/test_libraries_look_ups.py`
