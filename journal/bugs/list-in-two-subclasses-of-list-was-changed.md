# A list that two of a user's subclass of list shared was changed unnoticed

- **Found by:** an independent model tester (`list_in_two_of_a_users_list_subclass_is_changed`).
- **How it showed:** Two distant items each changed their own copy of it, with no error.
- **Cause:** The search for shared objects opened subclasses of `dict` and `tuple`, but not of `list` or `deque`.
- **Fix:** It opens those that are all the user's, unless their own pickling or iteration could give a copy another order.
- **Cost:** Their elements are searched, as a list's are.
- **Test:** `tests/answers/test_shared_between_items.py`, "list in two of a subclass of list" and of `deque`.
