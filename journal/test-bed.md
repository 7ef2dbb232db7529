# The test bed

The promises about bytes and faults need real sockets and the kernel's counters, for up to 300 hosts, with many beds at
once under pytest-xdist, and without root.

**Namespaces without names.** The first version used `ip netns add`, which needs root and leaves named namespaces and their
processes behind when its owner is killed. Now an idle process holds each host's namespaces, and a keeper kills everything
on the hosts when the pipe from its owner closes. A bed of 301 throttled hosts took 1.4 s to build and 0.04 s to remove.

**A router, not a bridge.** A bridge needs ARP, and all namespaces share one neighbour table of 1,024 entries by default.
With a router, each host has one permanent neighbour. Pipelined MPI at 16x2 took 1.18 times the wire floor through it.

**In a user namespace** writing `/proc/sys/kernel/hostname` is refused, while `hostname` works. Linux also refuses nftables
rules that change a payload there, so `corrupt` needs root and its tests skip without it. Everything else passed as `nobody`.

**Skewed costs.** A benchmark for "90% busy" is useless if no scheduler could reach that. On the skewed job of 1,024 items,
handing items out in order to 32 workers keeps them 96% busy, by calculation. MPI's equal split measured 21%.
