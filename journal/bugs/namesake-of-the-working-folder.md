# A node with another folder at the caller's path gave another answer

- **Found by:** an independent model tester, at b040fc4 (`same_named_folder_on_a_node`, `node_account_sees_no_files`, `k20_look_beside_the_script`).
- **How it showed:** about 5,000 for 10,100, as the schedule fell. A node under its own account swallowed a refusal, and one without the folder swallowed a
  failed open or a look by absolute path.
- **Cause:** any folder of that name counted as the caller's, and only relative looks on a node with no such folder were guarded.
- **Fix:** a job carries the folder's disk, inode and inner mounts, and the caller's rights. A worker that differs checks each look, listing and open that
  Python makes beneath the folder against the caller's, by digest where a file is read, and any refusal too. A difference takes the node out of the job, even if
  `fn` swallows it. What the job itself has made on the node is exempt, and so are imports and libraries' hidden files.
  A tester then found that a second call was refused for the output folder that the first had made (`second_call_meets_its_own_output_folder`), so a folder that the job asks for is its own.
  File times proved too coarse for a file from the job's first milliseconds, so a worker also notes what it writes. A `glob` compares only the names that match, since any log in the
  caller's folder made a true copy differ. Reads in a pool's thread, of a hidden file by a relative path, and of a link were unchecked at first. So were [those of a fork](stale-copy-was-read-outside-python.md).
- **Cost:** on such a node each new look is a question to the caller, and each file that is read is hashed on both sides, unless its inode and times agree.
  Copies must be true ones: a plain listing that differs in any name is a difference.
- **Test:** `tests/usercode/test_other_files.py`
