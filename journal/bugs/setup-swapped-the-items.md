# A setup that sorted a captured list swapped the items

- **Found by:** the project's own review.
- **How it showed:** The items were also elements of a list that `fn` captured and `setup` sorted, and `fn` used `is`. Item 0 arrived as item 399, with no error.
- **Cause:** A page names such an item by its place in the list, and a worker looked the places up after `setup`.
- **Fix:** It looks them up before.
- **Cost:** A worker that only merges looks them up too.
- **Test:** `tests/answers/test_identity.py`, "in a list that setup sorts".
