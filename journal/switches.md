# Switches that are off by default

| Switch | Gains | Why it is off | Turn it on |
|---|---|---|---|
| `speculate` | An item that hangs on one node is raced after 4 times the longest task, 2 s at least. Otherwise it is stopped after 30 s, or 600 s if it uses the processor. | It was the default once, and gave 153 for 357 on a healthy cluster: both copies of a slow shot wrote one file. See [attempts](attempts.md). | If `fn` has no side effects, and nodes are known to hang or crawl |
| `verify` | It finds a setting that did not reach the workers, such as state inside compiled code. Nothing else can. | The caller copies the inputs and maps those items itself before the job starts. For the main job that is 2 GB and 3 s an item, and a login node may lack the memory for a shot. | For the first runs of a new program, or on a new cluster |
| `scratch` | `fn` may write to the listed objects, which is otherwise refused. | An update that the program needs would be lost silently, and a value that depends on one would follow the schedule. See [impure functions](impure-functions.md). | For work arrays that `fn` overwrites before it reads them |
