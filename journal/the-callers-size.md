# What could be cut from the caller's side

**Problem.** `_pack`, `_call`, `_python` and `_values` had about 14,000 lines once [the nine rules](nine-rules.md) were in, and the aim was 3,000 fewer.
Three conditions held: no program may become silently wrong, no ordinary one may be refused, and one that follows the manual of f0e4781 keeps working.

**The aim is missed: the cut removed 207 lines** (c694bc36). We read every file. A search for unused names found one field, and a search for repeated runs of five lines found only signatures and other boilerplate.
The rules had already taken out what they made needless. Nearly all the rest is a promise of the manual, or a guard against a wrong answer.
Splitting `PackedJob` into inputs, answers and delivery added 148 lines, mostly imports, and [the work on plain inputs](plain-inputs.md) added more than the cut removed.

## Cut

| Was | Is | Lines |
|---|---|---|
| A reader of bytecode that found which values a kept hash covers, and stand-ins for keys that hash their parents | `NotSerializable`, unless a usual expression over the fields gives the hash | -164 |
| A digest of each field of each global at `submit`, so that the last step could read a field that a sweep leaves alone | `InputChanged`, as the manual said | -26 |
| Limits of a pydantic class were taken as equal if they looked like the time of an import, or differed in the order of a pattern's alternatives | `NotSerializable`. The first let a different limit through, going by a clock. | -19 |
| Two walks over the code that a function reaches, and four tests of whether code is the user's | `reached_from` and `_python/users_code` | -11 |
| Three readers of `/proc/self/maps`, and two keys for a view | One of each | +13 |

Merging twins saves next to nothing, since each is a few lines and the common one needs a home.

## Kept

| Candidate | About, in lines | Why |
|---|---|---|
| The rest of `kept_hashes` | 270 | Without the detection a key is silently not found. Checkpoint format 2 names the expressions, so they must stay readable, and such jobs must resume. |
| Pickling each item as it is drawn, for `iterators` and `restoring` | 480 | An unchanged object beside a refilled buffer would arrive as a copy, and not be found in a captured dict. |
| `surroundings`, `small_containers` | 230 | A generator that sets a frequency before each item would be silently wrong. |
| `reading` | 130 | It goes by names, but without it ordinary programs are refused: a survey object that is both the iterator and `fn`'s owner, or items whose class counts its objects. |
| Refusing late reads after `submit`, for `globals_at_submit` and `last_step` | 380 | The manual promises that a global with a computed name is as it was at the call. Comparing all that a result's class can reach would refuse a sweep whose `fn` is a method. |
| `rollback` | 150 | What `verify=` caches in the caller would travel with the next call. A fork in its place is not safe beside CUDA or threads. |
| `scratch=` for `lazy_fields` and `derived_fields` | 300 | Reading a frame or a `cached_property` would raise `ImpureFunction`. |
| `setup=` for `stateless` | 220 | Any module with a lock, a pool or a `struct.Struct` would be refused. |
| `setup=` for `patches` and `kernels` | 340 | They are the refusals that ask for `setup=`. Without them the worker silently computes with other code. |
| Promising less of `identity`, `keys`, `held_items`, `comparisons` | 640 | Objects as keys, and sentinels, are ordinary. Their copies are silently other keys. |
| `model_defaults`, `field_details` | 140 | A default such as `Path.cwd()` would be refused or be the worker's. |
| `hints` | 130 | A script with a `type` statement or a lazy annotation could not be sent. |
| cloudpickle's own way for `classes` | 140 | It sorts members, drops some and runs hooks twice. |
| One digest for `Snapshot`, `Digester` and `summarize` | 760 | The first runs in C and holds within a process. The second holds between processes, and must never call two values equal wrongly. The third allows for rounding, and must never call them different wrongly. |
| `are_same` by digests | 110 | It stops at the first difference, and ignores which parts are one object. `Digester` does neither. |
| `deep_copy` by a pickle | 190 | It gives each mention of an array its own copy, and leaves device arrays on their device. |

These verdicts come from the code and the tests that cover it. We did not build the alternatives. To cut thousands of lines, the manual must first promise less.
