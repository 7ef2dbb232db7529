# What the fixes cost in time

b040fc4 and fc3340b ran alternately, three times each, on a 32-core AMD EPYC machine that ran nothing else, though its host delayed some runs. Each run is itself a median.
The commands were `python -m benchmarks.main_job` with `--kind smooth`, `--kind noise` and `--model unchanged`, and `python -m benchmarks.one_machine --cases tiny --systems treefold`.

| Job | b040fc4 | fc3340b |
|---|---|---|
| Main job, smooth, in floors | 0.77 (0.73-0.99) | 0.75 (0.73-0.89) |
| Noise | 1.29 (1.26-1.34) | 1.31 (1.26-1.44) |
| Model unchanged | 0.39 (0.38-0.43) | 0.38 (0.37-0.40) |
| Tiny job on 16 workers, in ms | 11.3 (10.8-12.2) | 14.7 (13.9-18.6) |

The main job's differences are within the ranges, and the README's 0.73 lies in both. A tiny job takes over 3 ms more. We did not trace that to particular fixes, and tuned nothing.
