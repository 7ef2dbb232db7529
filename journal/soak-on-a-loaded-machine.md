# The soak on a loaded machine

`python -m soak --minutes 30 --seed 611130` failed at d33380f. Other tests shared the 32 cores, at a load of about 100.

All 1,691 results of 2,307 calls had the right bits. `driver_link_spared`, which had failed at 7d37b9e, held 287 times. Three checks of time failed:

| Check | Failed | What the record shows |
|---|---|---|
| `no_hang` | 2 of 2,336 | Two jobs of 17,000 items with `rebalance=False` ended right after 154 s and 167 s. In one, items that do not sleep kept workers busy for 104 s, which suggests the load. |
| `goes_on_without_the_lost` | 2 of 24 | No job ended during two overlapping faults of 8 and 10 s. Not traced, but the short soak later failed that check for [two causes](bugs/slight-lag-doubled-the-wait-for-a-gray-node.md), which are mended. |
| `cancel_stops` | 1 of 110 | A blocking call raised `KeyboardInterrupt` 13.6 s after Ctrl-C. Its process ran throughout. The job ran to its end, because [the caller slept through the signal](bugs/ctrl-c-was-slept-through.md). That is mended. |

The same command passed at db89783, at a load of about 20 to 80. All 2,123 results of 2,910 calls had the right bits, and 723 of those jobs had been hit by a fault.
