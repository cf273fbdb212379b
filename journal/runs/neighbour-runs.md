# Runs beside offenders

`go test ./test/attack -run '^$' -bench Neighbours -benchtime 1x` runs the smoke profile alone, and beside a memory hog, a disk filler, a fork bomb, a spinner and
an output flood on each of two hosts. Every answer was right in every run. The bar is a p99 at most doubled. On a virtual machine of 8 cores with no other work:

| | Group wait p99, s: alone, beside offenders | Ratios | Of 17 kinds of call, over 2x; the worst |
|---|---|---|---|
| Before [hogs gave way](../hogs.md) | 1.08, 7.14; 1.38, 9.13; 2.07, 9.70 | 6.6, 6.6, 4.7 | 15; 8.6x |
| A first version | 2.05, 4.18; 1.09, 3.43; 2.34, 4.46 | 2.0, 3.1, 1.9 | 5; 8.5x |
| Nearly the last | 1.10, 2.66; 1.77, 4.87; 1.78, 3.25 | 2.4, 2.7, 1.8 | 8; 8.7x |
| bfbace1, on the machine **slowed** | 3.86, 6.59; 7.89, 6.69; 4.96, 4.68 | 1.7, 0.8, 0.9 | 4; 5.2x |
| The same | 3.05, 4.35; 4.37, 5.59; 4.27, 6.15 | 1.4, 1.3, 1.4 | 5; 3.3x |
| The same | 3.33, 6.05; 3.57, 4.56; 4.38, 4.99 | 1.8, 1.3, 1.1 | 4; 2.3x |

**On 8 cores the bar is not shown to hold.** The last nine pairs meet it for the group wait, but by then the machine itself had become about a quarter slower, and the profile
alone overloaded it: the code of the first row then took 3.4 and 3.8 s alone too. That flatters the ratio. Resumes of resident and parked sandboxes missed it in every run.
A run has five groups, so its p99 is the slowest.

On an otherwise idle VM of 32 cores, at ed21528, the pairs were 1.04, 1.18; 1.17, 1.80; and 1.00, 1.57 s, or 1.1x to 1.6x. Seven of the 17 kinds of call were over 2x, the
worst a resident resume at 5.5x. That run **failed**, and three of its six disk fillers stopped early ([why](soak-and-review.md#a-full-disk-that-was-not)).

Since then a long job was held to an eighth of the cores (which has been [undone](../long-jobs.md)), a heavy writer has a short queue at the disk, and a flood is slowed whenever the host serves others. Beside a spinner or a
filler alone, a light load's p99 fell by 30% or more. On 8 cores that are flat out it gained nothing, and two pairs on 32 shared cores **still missed the bar** ([journal](../hogs.md#which-offender-does-what)).

**At e69c215, on an otherwise idle VM of 32 cores,** one run passed with pairs of 1.10, 1.84; 1.17, 1.91; and 1.09, 1.59 s. That is 1.7x, 1.6x and 1.5x, so **group wait meets the bar there.
Five of the 17 kinds of call do not:** resident resumes (p99 from 22 to 139 ms, 6.3x), parked (2.6x) and cold ones (2.4x), git (2.5x) and a fork's first answer (2.2x).
