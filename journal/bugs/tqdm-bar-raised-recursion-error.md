# A tqdm bar in reach raised `RecursionError`

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** A thousand frames of `tqdm/utils.py`, with no word of the variable, even if `fn` never touched the bar.

**Cause.** The bar's wrapper of its stream recurses as it is unpickled.

**Fix.** A bar travels without its stream, and shows nothing. `update` on the copy is a write, and is refused as one. Any other error in an object's unpickling gets a note that names the variable which holds an object of that class.

**Still open.** An error in a plain function that rebuilds an object names no variable.

**Cost.** None.

**Test.** `tests/answers/test_edits_and_libraries.py`.
