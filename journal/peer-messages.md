# Messages and packets between nodes

## Problem
The whole fleet carried 60% of its burst at 191 µs a block, and a quarter with the same load for each node 79 to 91% at 86 µs.
The hypothesis was that a node of 48 has 47 peers instead of 11, and so four to five times as many messages for each block.

**That was wrong.** A node sends its log to its [partners](failure-domains.md#partners): 8 mirrors and 8 remote followers, against 3 and 8 in a quarter.
The 191 µs are a mean over 30 steady minutes, and the 86 µs are a burst's. A quarter's whole runs had cost 150 to 165 µs.

## Method
Five cores of a shared virtual machine ran 12, 27 or 48 node processes with TLS and stores on tmpfs. A patched controller gave one node all volumes: 83, of which 8 were synchronous, under the database mix.
That owner had its own network namespace. A tunnel with an MTU of 60,000 counted its packets, and made round trips of 4, 40 and 60 ms without loss.

Packets a second in both directions at fd778b46, as data + bare TCP acknowledgements; 4 s of one run each. A real node also follows, so its total has the peers' columns twice.

| Nodes | Blocks/s | NBD | Mirrors | Other regions | A node's total |
|---|---|---|---|---|---|
| 12 | 6,250 | 7,200 + 1,930 | 3,250 + 520 | 2,390 + 620 | 22,700 |
| 48 | 6,250 | 7,160 + 1,940 | 3,780 + 690 | 2,310 + 420 | 23,500 |
| 12 | 18,750 | 18,670 + 4,960 | 2,730 + 780 | 3,260 + 1,080 | 39,300 |
| 48, with the cores saturated | 18,750 | 14,190 + 3,580 | 2,340 + 810 | 2,360 + 750 | 30,300 |

Leases were about 500 of the owner's packets. An inactive witness gets no batch, and the generator asks for no sequence notices.

The count of batches follows the count of commits. In the fleet's burst most nodes made 45 to 120 commits a second, and got 250 to 640 replies from their mirrors.
So **the burst already has large batches, and the steady load has the small ones.**

## Changes
- **An interval for small batches to other regions:** 25 ms instead of 10. It ends once 256 KiB wait, and does not apply beside a throttled, drained or synchronous group.
  The old timer also sent a batch too early after a synchronous one.
- **An interval for small batches to a mirror:** half of its latency, from 1 to 5 ms. It does not apply to a group with a deep queue, nor where the latency is below 2 ms.
- **A codec without reflection** for batches and replies of only integers. The library took about 15 µs a message, since its tables are cold. The bytes are the same, which a test checks for every field.
- **Two copies less:** a message of one chunk is read into its own buffer, and the stripe's buffer above TLS has 512 bytes instead of 16 KiB.

One load switched a change off for a second at a time. The figures are medians of 10 windows. The CPU is that of all node processes, so it includes the idle ones, and followers whose commits serve one owner.

| 48 nodes, 6,250 blocks/s | Packets/s: mirrors | Other regions | Commit p50, ms | Synchronous p50, ms |
|---|---|---|---|---|
| All changes | 3,960 | 2,160 | 17.0 | 49.0 |
| Without the mirror's interval | **4,540** | 2,130 | **16.0** | 48.4 |
| Without the remote interval | 3,970 | **3,140** | 16.8 | 48.4 |

| 27 nodes, 14,000 blocks/s | Packets/s: mirrors | Other regions | Commit p50, ms | µs a block: median; quartiles |
|---|---|---|---|---|
| All changes | 4,450 | 3,740 | 21.4 | 184; 178 to 193 |
| Without the mirror's interval | **6,850** | 3,660 | 22.4 | 184; 171 to 193 |
| Without the remote interval | 4,500 | **4,730** | 22.4 | 191; 182 to 201 |
| Without the codec | 4,280 | 3,640 | 22.6 | 183; 181 to 202 |
| Without any | 6,740 | 4,550 | 22.4 | 205; 201 to 213 |

Those windows do not resolve one change's CPU. With 12 nodes at 6,250 blocks/s and 30 windows, a block cost 229 µs, 237 without the codec and 230 with one of the copies.
In two profiles at 12,000 blocks/s, encoding and decoding fell from 1,214 to 651 of about 20,000 samples, and the rest of the reception from 1,762 to 1,715.

## Cost
A write reaches another region up to 15 ms later, and its mirror up to 5 ms later. The [worst cases](loss-window-worst-cases.md) keep their sums:
those need a full budget, whose link is busy with earlier batches, and a throttled group has the old interval.

TCP notices a lost packet by the next one, so the longer interval also delays its repair, and more losses last until the hedge.
With 0.1% loss and 12 nodes at 6,250 blocks/s, 45 s with the interval had 137 hedges of a group, and 45 s without it 13.
A block still cost 218 µs against 239, and the other regions took 2,730 packets a second against 4,160. The tail of synchronous commits was not measured.

The first version also delayed the batches of a node with one writing group, which has too few to gain anything.
It then failed `TestRestoredOwnerSuppliesItsPrefixWithoutAController`, in which only a batch can reveal a disk's restore 10 ms after a write.

## What failed or was rejected
| Option | Result |
|---|---|
| One timer for all sessions' polls of `SIOCOUTQ` | 229 µs a block with it, 226 without. Dropped |
| CUBIC instead of BBR inside a region, so that no batch is paced | At 18,750 blocks/s, a batch of several packets left within a mean of 0.1 ms instead of 0.7, in two runs. Commit p50 was 21.2 ms against 21.4 in one pair. Left to the host's setting |
| Fewer bare acknowledgements | Not built. By the kernel's rules and the packet traces, most follow two segments in a row, which `TCP_QUICKACK` does not suppress |
| A synchronous volume's writes wait for their flush | Not built: each commit would take a local round trip or two longer |
| Fewer partners | Not measured. Three mirrors instead of eight gave 3% fewer packets in the first table |

## What remains
In the fleet's burst at fd778b46, the peers' sessions had 26% of a node's profile. For those and NBD together, system calls had 13%, AES-GCM 9% and copies 5%.
`crypto/tls` copies each record once in each direction, and the kernel once more. Only kernel TLS, which the test machines lack, or a record layer of our own would remove that.
