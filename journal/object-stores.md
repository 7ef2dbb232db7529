# A checkpoint in an object store

**Problem.** A cluster with no shared disk had nowhere to save. A folder's entry rests on `flock`, on renames, and on open files that outlast their names. An object store has none of those. It does have a write that succeeds only if its name is free.

| Option | Why not, or why |
|---|---|
| Save to a local folder and mirror it | A save would be called safe before it was, and nothing would keep two writers apart. |
| Every run writes a new entry | It needs no claim, but each restart uploads every finished call's result again: 900 GB for twenty gradients of 45 GB. |
| A lease with a time limit | A paused holder wakes after its lease, between its check and its write. |
| **The next numbered index is the claim** | One create, and the old holder's commit fails by the store's own rule. |

**A fence on commits is not enough.** The old holder lists and deletes after its commit, and may be paused there. Values are named by checksum, so it could delete one that its successor has just written. Each name therefore has the number of its claim. A test lets a successor take over before each request of a save in turn.

**Equal bytes do not show who won.** Claims and attempts are empty objects, so reading back the content after a lost reply would let two win. Each create has a random word in its metadata.

**What obstore does not repeat** came from its manual, S3's, and a mock that fails each request in turn:

- A 409 on a create comes as "already exists", though S3 says to try again. The read-back finds no object, and that is the sign.
- If the last step of a multipart upload loses its reply, obstore's repeat gets `NoSuchUpload`, which comes as `FileNotFoundError`. The first version gave up there.
- A 403 on a listing comes as a generic error. The first version repeated it for 60 s, twice in one test, which then took 120 s.

**Large values** cannot stay open, so they are fetched again for each merge, in ranges of 8 MiB, one at a time. If one is gone its items are mapped again, as for a damaged file.

**Against SeaweedFS 4.18** on loopback and two cores (`python -m soak.object_store --rounds 5`): two kills, two pauses past a second start and a server stalled for 40 s each ended with the same bits, and lost no confirmed save. 200 MiB took 1.9 s up and 0.7 s down. One of 8 racing creates won, each time, but the losers wait 3 s each for the server's lock. The check is not in CI, which has the mock. No cloud's own store was tried.

**The fence between attempts** is separate: a process that holds an attempt lists the attempts before a save, before its commit and after it. In a folder, a driver that is paused between the second look and its commit still writes that one index, into an entry that its successor has only copied. It then raises, and never calls it saved.
