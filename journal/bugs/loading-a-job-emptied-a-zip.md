# Loading a job emptied the script's zip store
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **How it showed:** A job that only read a Zarr array gave 0 for 20, and destroyed its zip. Items that returned theirs had them emptied by the caller. An array at `memory://` read as zeros.
- **Cause:** Those stores' own pickles open the zip again with `"w"`, or leave the files behind.
- **Fix:** A zip that is open for writing is refused, and a closed one travels read-only. fsspec's memory is refused unless it is empty. In a worker, any object that would empty a file as it is unpickled is stopped, if it uses Python's `open` or h5py.
- **Cost:** Other compiled code is not seen. [Results](loading-a-result-emptied-its-file.md) came later.
- **Test:** `tests/usercode/test_zip_stores.py`
