# What the script gave to copyreg did not hold in workers
- **Found by:** an independent model tester (`copyreg_is_forgotten_for_values`).
- **How it showed:** `fn` could capture a `struct.Struct`, and not return or copy one.
- **Cause:** `copyreg`'s table did not travel.
- **Fix:** a reducer that the user wrote travels once its class is in the job's reach, or is the standard library's. A worker has it only while it runs that job. One that cannot travel is left out.
- **Cost:** the reducers of the standard library's classes go with every job, with what they name.
- **Test:** `tests/answers/test_copyreg.py`
