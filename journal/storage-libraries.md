# Storage libraries

## Problem

After `zarr.config.set({"array.order": "F"})`, 33 of a job's 64 samples differed from the loop's, since workers read in C order and so summed in another.
And one HTTP 503 ended a job: fsspec paused for a random time before its retry, which counted as an unseeded draw.

## Settings

| Library | What travels | Why not more |
|---|---|---|
| zarr | The groups of its own defaults, but for `threading` | Any `$ZARR_...` becomes an entry, and may be a secret |
| dask | `array`, `dataframe`, `optimization`, `tokenize` and `split_every`, which shape its sums | The rest describes a cluster, and has its tokens |
| h5py | `bool_names`, `complex_names`, `track_order` | It has no others |
| fsspec | The entries of `conf` that differ from what the machine's files and variables give | Those hold credentials that no job asked for |
| netCDF4, numcodecs | Nothing | Chunk caches, alignment and thread counts change no value that is read, and `rc_set` cannot be listed |

Settings were all among a job's inputs, which nodes cache for every user. A program may put a token into fsspec's, so those go with the environment variables, which a node drops with the job.
The cost: an `endpoint_url` that is only in the caller's file does not reach the nodes, and a token that the program sets is part of a checkpoint's identity.

## Random pauses

| Option | Outcome |
|---|---|
| Ignore draws by libraries, or in other threads | No: `SVC.fit` draws, and that reaches its value. |
| Run the task again, and accept a run without a draw | Not built. It needs no list, but with 1% of busy answers about one in a million items draws three times, and ends the job. |
| **Give the modules that only time requests a generator of their own** | Chosen. The check stays exact, and a retry no longer shifts a seeded item's numbers. A client that is not listed is refused, as before. |

The list comes from reading each use of `random` in fsspec, aiohttp, urllib3, botocore, s3fs, gcsfs, google-api-core, azure-storage-blob, tenacity and backoff. s3fs has none, and Azure's has its own generator.
