# Whose account a job runs under

## The problem

A group's nodes ran every job under the node's account, and imitated the caller's home, umask and rights. Seven faults came of that, and most gave a wrong answer with no error.
Each repair of the imitation had moved the fault elsewhere, since a program can use its account in endless ways.

## Options

| Option | Result |
|---|---|
| More imitation | Not tried again. A tracer sees a refused call, but not which settings a program would have had. |
| A root daemon that starts a zygote for each account | A prototype of +19 and −8 lines gave the loop's answer for seven programs with real accounts. It trusted the account that a caller claimed. |
| That, with a proof and a repair of each place where root acts for a caller | Rejected after the audit below. |
| **A root node that only checks a certificate, and starts a whole node for each account** | Chosen. |
| MUNGE in place of keys | Not built. It needs a daemon on every caller's machine, laptops too, and proves a uid but no session key. |

The audit found that one daemon, as root, would:

- run the caller's Python to describe it, list its folders, and take stamps, states and digests of files that it names;
- stage `out=` in the caller's folder, sweep workers' temporary folders, and restore undo copies;
- give every worker the descriptors of one store of blocks, which are named by digest, so that any account could read or ask for another's;
- fold, in C, memory that workers can still write;
- dial peers that a caller names, and pull jobs and parcels by their ids with a node's credential.

Each needs its own repair, and every later feature would need one more. With a node for each account, all of that code runs as the account, unchanged, and the kernel does the separating.

## Keys

Keys derived by HMAC alone would need the account's name before the handshake, so a stranger could make the node run scrypt for each name, and an account's key would also prove "a node" to its holder.
Certificates need one TLS context, and only the authority's own passes for a node. A second, usual handshake follows with the account's node. Passing the first one's secrets on would save it, but root would then parse the caller's greeting and answer for its folders.

The account's node is started through a small program that drops root's rights. With `Popen(user=...)`, a fork that still holds the nodes' key would for a moment belong to the user.

## What it costs

Two nodes of two workers on one loaded machine, alternately, twice each. Times are medians of 40, but for the first call.

| | Shared key | Root nodes |
|---|---|---|
| First call | 0.90 and 0.95 s | 2.9 and 2.3 s |
| Warm call of four items | 61 and 78 ms | 79 and 86 ms |
| A new connection | 14 ms | 33 and 34 ms |
| Proportional memory of a node's machine, with one account | 93 MiB | 141 MiB |

One scheduler no longer sees all jobs. Each account's node reports its use, and the root node answers with an allowance (`allowances`). Lost: priorities between accounts, one cached copy of a model that two people use,
and spilling one account's idle values for another's job. The simulator has no root nodes; the division has tests of its own, and real processes test the waits for memory and a GPU.

Wrong guess: a first test of memory never waited, because an array of ones is one block many times over.

## Nodes that are not root

They cannot be made right, so they refuse. The first idea was to refuse whenever the uids differ. That would stop one person whose laptop and rented machines have different uids, or whose container runs as root.
So a guest is a caller of another uid whose working folder or home is the very same on the node.

Refusing every program would refuse Devito's compiler, and libraries that run `uname` as they load. Those are allowed, by the stack that starts them. Devito, matplotlib, numba, pandas, scipy and h5py ran for a guest.
A guest's workers are still always traced, so on a machine with a load of 95, importing torch took over 90 s in one, and 4 s in the owner's.
A second tester found the same cost in commit e7ff702b: about 4,000 switches to the tracer for `import pandas` and 35,000 for one `inspect.stack()`, in both. That call also asks about the script's file,
so torch is refused if the script lies in a closed home. Dropping the refusals that Python has judged to be a library's mended it, but would let `linecache.getline` read a closed data file as empty, so it was not kept.
Devito at first did not run: its cache has mode 700, so the node's temporary folder is now exempt from the test of closed outputs.

The imitation could not all go. One person's node on a machine without their home still needs a home for libraries, and compiled code still needs the tracer. What went is the second home for workers of the caller's own account, and the guess at whether the umask had closed a folder.

## Faults

Tests are in `tests/sharing/`. For a group's cluster, `test_files_and_programs_give_the_loops_answer_in_a_closed_home` covers A2 to A6, and `test_workers_have_their_callers_account_and_nothing_of_roots` shows that no other account is involved.

| Id | Fault | For a guest | Test |
|---|---|---|---|
| A1 | A library's hidden folder is the node's | Refused if the guest has the file | `test_a_library_gets_neither_the_owners_settings_nor_defaults_in_place_of_the_guests`; for one's own account, `test_fn_and_its_libraries_have_the_callers_home_and_name` |
| A2 | A program's hidden files are the node's | Refused | `test_a_guests_program_is_refused` |
| A3 | A resolved or untraced `~` | Refused | That, and `test_compiled_code_does_not_take_a_guests_home_for_an_empty_one` |
| A4 | A refusal goes unnoticed | Refused | `test_a_file_that_only_the_guest_may_make_does_not_go_unnoticed` |
| A5 | A closed folder looks empty without `ptrace` | Refused | `test_a_node_that_cannot_trace_serves_only_its_owner` |
| A6 | `mkdtemp` is closed to the caller | Refused | `test_an_output_that_is_closed_to_the_guest_is_refused` |
| A7 | The umask closes files | Refused | The same |

With the refusal of uid 0, the check of a node's certificate, the refusal of members and the allowances taken out, six tests of a group's cluster failed. With no caller taken for a guest, twelve of the guests' did.

A1 to A3 remain on a node with a shared key that lacks the caller's home, or is a root that may not enter it. Nothing there tells a colleague from one person with two machines, whose programs must keep running.

Five kinds of sound program are now refused. For a guest: one that starts a harmless program, one whose library finds settings that do not matter, one that leaves a closed file that nobody reads, and any on a node without `ptrace`.
For any caller of another account: one that leaves a closed folder that nobody reads.
