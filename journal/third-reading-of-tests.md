# The tests that changed with leases, restarts and kept entries

A reader who wrote none of the changes read each change to a test or check from 9f12bb3f to 6e029dc3, and changes to tests that were new in that span. Doubtful old cases were run once on the new code. The restorations were read, but not run again.

| Test or check | Verdict | Since then |
|---|---|---|
| The deleted script in which items list a folder that is filled later | Loosened: no test took its place | Restored |
| A restart that finds a missing folder | Loosened: the reason no longer had to name it | Restored |
| The copy of a file that a restart puts aside | Loosened: the check was dropped | Restored in another test |
| The steps that a listing takes | Loosened: its set-up no longer noted any written file | Restored |
| A large cache entry's memory; a worker serves one caller | Loosened: both were removed, though only one line of each was overturned | Restored |
| Two attempts after a pause | Loosened: one more map is now due, but any number passed | Bounded |
| A run whose store refuses it (new) | Loosened: the script's kill was taken out after a hang | Restored |
| Ordinary restarts (new) | Loosened: six plans of kills became two, for CI's time | The cut hid a regression, so `.ci/full` has all six. Each kill must now fire |
| Which packages may import which | Widened by four imports. It is no test of faults | Stays |
| The soak's check for two drivers | Stricter. It still accepts earlier attempts' rows, which a restart now takes back | Stays |
| The simulator's wait for a race, and its nodes of another kind | Both were wrong. The new ones follow the manual | |
| Other tests of lasting cache entries, and of items' keys | Overturned: entries last one call. Values are still compared with a fresh loop | |
| Leases, marks made while the caller is paused, an earlier run's worker | Overturned: with no lease, an item changes nothing. Replaced as strictly | |
| Equal renames, and folders that a cache's variable names | Overturned, and stricter | |
| Restarts that used to be stopped | Overturned: files are put back, so most must now end as an uninterrupted run does | |
| An ended run's log in a bucket; the line for memory | Overturned: the asker's own credentials, and grants to named jobs. As strict | |
| Two gradient scripts that demand an answer | A refusal that names the remedy is allowed, and is tested | |
| Deleted scripts on idle nodes, a new database and a Unix socket | Each has an ordinary test, the first only in the simulator. All three scripts pass | |
| Kills with progress (new) | It was wrong, since it never resumed. Replaced, with one more kill | |
| Digests, HDF5's end, appends, helpers and mocks | As strict | |
