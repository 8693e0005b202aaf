# Huge pages, without their memory

**Partly overturns** [top-rate.md](top-rate.md) and [ticks.md](ticks.md), which dropped mimalloc for its memory and its gain with it.

## The problem

`malloc` and `free` are a tenth of an edge's samples, and mimalloc had twice given 5 to 8%, for 20 to 40 MB. `mobile.toml` may take no more memory.

## Method

Three edges of one cluster shared two cores of a crowded machine, each with another variant and 133 returns a second of `storm.toml`. We read each thread's CPU time over 10 s.
Where there are three figures, the variants changed places twice. Places alone differ by up to 7%. The builds had no LTO, and every answer was right.

| Variant | CPU against glibc's, in the same run | Anonymous memory, MB, against 87 to 110 |
|---|---|---|
| mimalloc without huge pages | 0.99 | 99 |
| mimalloc with them | 0.90 | 136 |
| glibc, never trimmed, with huge pages wherever 400 of 512 pages are resident | 0.90; 0.85, 0.96, 0.93 | 96 to 103 |
| mimalloc with the same rule | 0.86, 1.03, 0.93 | 142 |
| The program's code and constants in huge pages | 1.07 | 166 |
| **glibc, trimmed, with huge pages from 448 of 512** | **0.90, 0.99, 0.94** | **The same: 98 and 98** |

Against the last row, a threshold of 100 pages with arenas that grow by 2 MB took 1.04 of the time, and a single arena 1.03.
The program's code in huge pages of the page cache took 1.00, on cores that were overloaded, and 9 MB more.

**The wrong guess** was that the gain came from the allocator. It came from the pages. A miss in the TLB walks two page tables in a virtual machine, and the core's work is scattered over 90 MB.
The time in `malloc` is mostly the first touch of cold memory, which another allocator only moves. glibc's own setting for huge pages had gained nothing, we suppose because a thread's arena grows by less than one at a time.

## The design

Every 2 s, in a crowd of devices, a thread reads the process's mappings, sees in its page map which ranges of 2 MB are seven eighths resident, and has `MADV_COLLAPSE` join those. About 76 of 98 MB are then huge. At worst that adds a seventh to them.

- `malloc_trim` breaks huge pages up, and each is then copied again. So it runs once before the first joining, and then every minute in place of every 10 s.
- An edge without a crowd joins nothing, and a thousand quiet ones on a machine cost what they did.
- At first it asked for each range at each look, which took 0.5 to 1.6% of an edge's time: every call first has all cores drain their lists of pages. Now it asks once for each run of ranges that have become full.
- The thread is not the links' thread, where trimming was, since the kernel may compact memory to find a huge page.
- Linux before 6.1 refuses the call, and runs as before.

On slow links, at 55 returns a second, the edge without took 109 MB and the two with 106 and 105.
