# The user's job at full size, with wide apertures

## The questions

`stream`, last sections and spare copies have run on 16 simulated nodes and in the simulator. One machine cannot hold 2 GB for each of a hundred nodes, or give each a link.

1. With a deep tree and 32 workers a node, do waves keep the workers busy while the model travels, and does the image reach the caller during the map? 100 machines answer that, in time to mend what they show.
2. What does the user's job cost on 300 nodes, plain and with `stream`, healthy and with a tenth of the machines destroyed, one of them early in a round? The aims are 0.6 and 0.3 floors.

The job is `python -m benchmarks.aperture_job`, on machines of 2 cores with `--workers 32` and links of 500 Mbit/s.

## 100 machines

400,000 shots of 0.4 s at d24b0146, one call each. The ideal is 72.5 s and the floor 38.4 s. Every answer was right.

| Call | Overhead, s | Floors | Before the map, s | The map, s | After it, s |
|---|---|---|---|---|---|
| Plain | 28.8 | 0.75 | 12.4 | 79.5 | 9.4 |
| `stream`: first; repeat | 26.6; 23.8 | 0.69; 0.62 | 0.3; 0.4 | 84 in the repeat | 12 |

The broadcast was hidden: workers waited 0.9 and 2.2 s for it. The sections hid next to nothing. The caller received 1.8 images, and their rounds went on for 12 s after the map.
Shots overslept by 2 to 4 s in all, since 32 workers share two cores.

A simulator whose pieces are strips of the image showed why (the commit "Try ways to deliver a long sweep's sections sooner", with `simulator/sweep_trial.py`).
Sixteen waves leave the first section hundreds of pieces. A span of costly shots holds its section until stealing begins, at the end. And the tree's short tail is one more round.

| Seconds over the ideal, in six jobs on 16 to 37 nodes | In all | The worst |
|---|---|---|
| No sections | 143 | 25.6 |
| Sections, as they were | 148 | 38.7 |
| Late spans taken back, with the tail dealt early; also with spans half as long | 218; 188 | 59.3; 45.0 |
| Waves that double | 114 | 24.1 |
| **The same, with the tail dealt early** | **107** | 23.8 |
| Also a last section twice as long | 106 | 26.7 |
| That, with stealing while items are still undealt | 128 | 34.8 |

We expected taking back to be the cure. It deals the costly items again in slivers, each of which is a whole strip on the network.
Waves now double if the map is over twice as long as the broadcast. Costly shots in an early section still put its round after the map.

### Sections without a stream

The plain call's round took 9.4 s, so we gave the same six jobs, with no stream, those sections from the start. They took 162 s over the ideal without, 169 with a last section of an eighth, and 174 with a quarter.
Only even shots on 16 nodes gained, from 21.0 to 16.9 s. Each section's round carries a whole aperture from every piece, and the stealing at the end adds pieces to all that are open. So the plain call keeps its one round.

## 300 machines

1.2 million shots of 0.6 s at 965ef0d8, one call each. The ideal is 108.8 s, or 120.8 s on the 270 nodes that the last call began with. Every answer was right.

| Call | Machines destroyed | Overhead, s | Floors | Broadcast; map; rounds, s | Pieces a node |
|---|---|---|---|---|---|
| Plain | None | 28.5 | 0.74 | 13.9; 114.3; 8.9 | 5.0 |
| `stream` | None | 41.9 | 1.09 | 0.3; 119.5; 30.3 | 19.1 |
| Plain | 29 in the map, and one 3 s into the round | 47.0 | 1.23 | 13.5; 124.1; 18.0 | 2.9 |
| `stream` | 13 in the broadcast, 13 in the map, and one 2 s into the round | 93.3 | 2.43 | 0.7; 147.4; 65.8 | 13.5 |

The stream lost to the plain call. Its job was not cut into sections, and its one round had 5,700 pieces. The busiest node sent 690 MB, or 11 s of its link, so the number of pieces cost more than their bytes.

3. Why was it not cut, and do fewer waves mend it, with or without sections? The simulator does not charge for pieces, so that needs the 300 machines again.

| `stream`, one call each, on other machines | Overhead, s | Floors | Pieces a node in the last round | That round, s |
|---|---|---|---|---|
| Waves that reach as far as the model has come (the commit "Try waves that reach as far as the streams have come") | 45.4 | 1.18 | 11.4 | 31.1 |
| The same, with sections forced | 48.1 | 1.25 | 1.3 | 4.9, after an earlier section's |
| **No waves** | 29.5 | 0.77 | 4.6 | 9.2 |

- **It was not cut** because the link's rate read 0.4 MB/s, for 60, during most of the broadcast, so the image seemed to take 900 s. That measure is unmended, and probably misleads the doubling too.
- **We guessed that the number of pieces made the round slow,** but 11 a node took as long as 19. The waves' pieces all lie in one strip of the image, which may be the cause. It was not traced.
- **Sections did not hide that round,** probably since the costly shots lie in the first section and hold it to the end. A section for the waves alone was not tried.

So a job on over 128 nodes got no waves, and cost about what the plain call does. The limit lies between two measured sizes. The run with destroyed machines was not repeated without waves.
Both aims are missed. Of the plain call's 28.5 s, 13 are the broadcast, 9 the round, 3 idle workers and 2 shots that overslept.

## With the timetable

[That design](timetable.md) replaced the limit of 128 nodes.

4. With the link's rate mended, a section for the waves, and spans that are dealt to a timetable, does `stream` win on 300 machines? What do its rounds take there?
The simulator now charges for strips, but not for processors or connections.

5. Does the timetable hold there when a tenth of the machines are destroyed, and would smaller chunks shorten the plain round?

6. The first 20 s lose 10 of them, with both cores busy making pages. Does that go with more cores? 16 machines of 8 cores, with the same work a node, answer that.

Each row is one call, and every answer was right. The three sets of machines were borrowed apart, and set B had older processors. All calls began on 300 nodes, with an ideal of 108.8 s.
Where machines were destroyed, 14 were told to go at 4 s, 15 at 60 s, and one went within 3 s of the last round's start. Their math is about 8 s of the overhead.

| Call | Code | Machines | Overhead, s | Floors | Broadcast; map; last round, s | Pieces a node in that round |
|---|---|---|---|---|---|---|
| `stream` | A first draft | A | 19.1 | 0.50 | 0.5; 122.0; 5.2 | 3.4 |
| Plain | c8f03503 | B | 30.4 | 0.79 | 14.6; 115.3; 9.1 | 5.0 |
| `stream` | c8f03503 | B | 24.7 | 0.64 | 0.7; 128.9; 3.6 | 1.1 |
| `stream` | That, with taking back in the last section | B | 20.9 | 0.55 | 0.6; 124.8; 4.0 | 2.0 |
| `stream`, 30 destroyed | The same | B | 36.7 | 0.96 | 0.7; 137.4; 7.0 | 1.4 |
| **Plain** | 68faf528 | C | 27.5 | **0.72** | 13.7; 113.8; 8.7 | 5.0 |
| **`stream`** | 68faf528 | C | 15.8 | **0.41** | 0.4; 120.2; 3.9 | 1.6 |
| Plain, 30 destroyed | 68faf528 | C | 44.3 | 1.15 | 15.0; 123.9; 14.0 | 2.9 |
| `stream`, 30 destroyed | 68faf528 | C | 32.2 | 0.84 | 0.4; 132.9; 7.6 | 1.6 |

A stream now wins, but both aims are still missed. Smaller chunks for the plain round were not tried.

- **The rounds are hidden but for the last.** In the traced runs, on A and B, the waves' round took 8 to 13 s and the next three 4 to 7 s each. The caller received 715 MB.
  The last takes about 4 s where the caller's link needs 2, since its busiest node receives 160 to 200 MB for a mean of 65 to 90.
- **The start loses most.** On A, the first 20 s did 10 s of math, where the first aperture's bytes need under 3. Both cores were busy throughout, and the broadcast fell to 35 MB/s.
  The node and its workers each spent about 3 s in the kernel. A profile on one machine shows that to be the zeroing of new pages, for the model and for the first results. The emulated network took most of half a core.
- **With more cores the map loses half as much.** 16 machines of 8 cores, with 64,000 shots, took 11.0 s or **0.29 floors**: 0.2; 114.5; 5.1. That changed the size too, so it does not prove the same for 300.
  Of the 5.1 s, 1.3 passed after the last section had arrived, while the caller added the sections.

## On the final code

7. Shares, stealing after a loss, the calling-off of rounds and the choice of workers have changed since 68faf528. Does the user's job keep its answers and its figures on 300 machines, healthy and with 30 destroyed?

8. Do smaller chunks shorten the plain round? Its pipeline is as deep as the tree of 1,500 pieces, and one machine cannot give 300 nodes a link and cores each.

Each row is one call at 3f345e7c, on a fourth set of machines, with the losses of the last table. Every answer was right, and every figure is worse.

| Call | Overhead, s | Floors | At 68faf528, on set C | Broadcast; map; from the last round's first start, s | Pieces a node |
|---|---|---|---|---|---|
| Plain | 28.7 | 0.75 | 0.72 | 13.5; 114.8; 9.1 | 5.0 |
| `stream` | 21.1 | 0.55 | 0.41 | 0.7; 124.6; 4.4 | 1.5 |
| Plain, 30 destroyed | 68.6 | 1.79 | 1.15 | 26.9; 124.7; 25.7 | 4.8 |
| `stream`, 30 destroyed | 36.8 | 0.96 | 0.84 | 0.4; 136.6; 8.5 | 1.9 |

- **The streams lost about 4 s in the map,** and match set B's figures. Some machines lagged: in the healthy one, three nodes' workers were busy for 73 to 92 s, against a median of 112.
- **The early losses doubled the plain broadcast.** All 14 were known by 6.1 s. One node had the model at 16.7 s, and all others between 25.1 and 28.6. We did not trace why.
- **The last loss cost the plain call 15.6 s** before its round began again, and the stream 4.3 s. Each was noticed within about 3 s, and left only 128 shots without a copy.
  In the plain call, three nodes then mapped for 1.7, 8.2 and 10.3 s. That would fit costly shots, which take up to 12 s, but the report does not say which they were.

**We do not know whether the code or the machines made the difference.** We ran 68faf528 on these machines too, as a healthy stream and plain with the losses, but lost its logs:
their copy failed, probably for the size of the reports beside them, and we gave the machines back without noticing. Only the times of our own waits are left.
By those, the stream was right and took 141 s with its check and the next model, where 3f345e7c would take about 137. It was the nodes' first large call, though.
The plain call's round began at about 145 s, against 152, and 33 s later it had no checked answer yet. That hints at the machines, and is no measurement.

### Smaller chunks

The caller alone chooses the round's chunks, so a script replaced `stripe_bytes` and `enlarge_chunks` there. Five plain calls of 60,000 shots of 0.3 s ran on the 270 nodes that were left, with the same model and image. All were right.

| Chunks, KiB | Which calls | Pieces | The round, s |
|---|---|---|---|
| 1,024, as the code chooses | First; fourth | 805; 475 | 8.26; 7.86 |
| 256 | Second; fifth | 445; 449 | 6.91; 6.85 |
| 64 | Third | 441 | 7.37 |

The caller's link needs 6.4 s. So 256 KiB gains about a second, or 0.03 floors. The full job has three times the pieces, each of whose chunks costs processor time, and was not tried. The code is unchanged.

### The harder target, on one machine

These ran one at a time on the source of 3f345e7c, by [the same script](closing-timings.md#the-harder-target) and `python -m benchmarks.large_image --rows 90`. Every answer was right.
The times are disturbed: other work shared the 32 cores, with a load of over 40.

| Job | Cores | Seconds | Remarks |
|---|---|---|---|
| 1,200 processes, as 200 nodes of 4 workers; the ideal is 10 s | 24 | 18.6; 15.3; 16.1 | All 800 workers had items in each result. A call of one item took 108, 28 and 31 ms. |
| A model of 30 GB in six fields: new; all changed; unchanged | 9 | 27.8; 14.8; 2.0 | A node's peak was 30.1 GB, or 36.1 while the model was replaced. |
| An image of 45 GB from Windows | 24 | 54.6 | The round took 49.5 s, and 2.7 GB were spilled. |
