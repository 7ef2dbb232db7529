# Open bugs: causes and leads

Independent model testers found most of these. Each has a script in `tests/known_bugs`. The causes come from reading, and the cures are untried.

| Scripts | Cause | Lead |
|---|---|---|
| `returned_borg_has_its_own_state` | A value is copied, and its dict with it. | Let a result name a dict that is its class's attribute. An input cannot, since members are assigned last. |
| `unfilled_output_folder_differs` | [No rule can see it](what-no-rule-can-see.md). | None. |
| `uninitialised_array_never_resumes` | The bytes of `np.empty` cannot be told from data. | None: `scratch=` may list what `fn` reads. |
