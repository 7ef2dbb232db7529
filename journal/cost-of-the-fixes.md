# What the fixes cost in time

b040fc4 and 8d27063 ran alternately, three times each, on an idle 32-core AMD EPYC machine. Each run is itself a median.
The commands were `python -m benchmarks.main_job` with `--kind smooth`, `--kind noise` and `--model unchanged`, and `python -m benchmarks.one_machine --cases tiny --systems treefold`.

| Job | b040fc4 | 8d27063 |
|---|---|---|
| Main job, smooth, in floors | 0.74 (0.73-0.87) | 0.78 (0.72-0.78) |
| Noise | 1.31 (1.31-1.61) | 1.29 (1.27-1.29) |
| Model unchanged | 0.39 (0.38-0.39) | 0.38 (0.37-0.39) |
| Tiny job on 16 workers, in ms | 10.4 (9.6-11.5) | 14.5 (14.0-15.1) |

The main job's differences are within the ranges, and the README's 0.73 lies in both. A tiny job takes 4 ms more. We did not trace that to particular fixes, and tuned nothing.
