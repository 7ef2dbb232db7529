"""A killed job that holds an `np.empty` work array, listed in `scratch=`, must resume. --control has `np.zeros`."""

import _saving as runs

BODY = f"""
    [np.random.default_rng().random(100) for _ in range(9)]  # earlier work leaves its bytes in the heap
    work = np.{"zeros" if runs.CONTROL else "empty"}(100)
    options = {{"scratch": [work]}}

    def fn(item):
        work[:] = 1
        return int(work[0])
"""
with runs.folder() as place:
    runs.program(place, BODY)
    killed, again = runs.run(place, "killed"), runs.run(place, "whole")
assert killed.saved and again.value == "64", (killed, again)
text = f"{killed.saved} items were saved and {again.resumed} resumed"
runs.verdict([text] * (again.resumed < killed.saved), text)
