# Loading a result emptied the file that its item had written
- **Found by:** a model tester, on the changes since 9f12bb3f.
- **How it showed:** Items returned their writers, whose pickles open the file again in its mode. The call returned, and all four files were empty.
- **Cause:** Only a worker's loading of `fn` and the items was watched, and the caller loads results.
- **Fix:** Once a worker's items have emptied any file, it loads each result that has pickling code of its own before it sends that. The job is refused before the open, as it is if a worker loads such a result to merge it.
- **Weighed and not built:** An audit hook in the caller could never be taken off, and would not see h5py. A tracer there would cost each call a tenth of a second.
- **What failed:** A model tester showed that the trial removed a result's spill file, and that a fresh temporary file got a sound job refused. The trial now ends at Python's first change of any file, and an empty file counts only if the task has emptied it.
- **Cost:** In such a job, those results are copied and loaded once more. Python's and numpy's own types are not.
- **Open:** Compiled code other than h5py and segyio, `os.open`, a result that first changes another file, and one whose worker has emptied no file.
- **Test:** `tests/usercode/test_rival_writers.py::test_a_result_may_not_empty_its_file_as_it_is_unpickled`
