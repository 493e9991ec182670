# Roster import

## Problem

Import 40,000 handsets and 6,000 groups within 60 s, repeatably, without pausing audio. Enrollment
codes are stored as hashes, so the response that issues them has the only copy.

## Decision

The CLI reads the directory, computes the difference and sends batches of 1,000 changes in ring
order. Each batch then touches few ranges and occupies a server's event loop briefly, and its codes
are synced to disk before the next one starts. `--dry-run` prints the same plan. Uploading the file
to one server was not built: a broken connection would lose all codes at once.

## Measurements

`BenchmarkImport`, with all processes on four cores of a machine that other jobs loaded:

| Servers, ranges | Without retries | With retries |
|---|---|---|
| 5, 256 | 4.9, 4.5, 3.8 s | 2.9, 3.3, 3.0 s |
| 15, 4,096 | 26.0 s, then a failure | 15.8, 16.7, 17.3 s |

The columns differ in the machine's load, not in the speed of the code. In the failed run the load
average passed 300, servers reported stalled disks, and one range's timeout ended the whole import.
The client now repeats a batch's unanswered changes three times. That overload was not reproduced
afterwards; a unit test covers the retry.

After the import, an export and a 20,000-member incident, the five servers of `ringtalk dev` had 92
to 163 MB resident. Each held about three fifths of the directory.

## File variants

Of 53 automatically generated variants of a small roster, one was wrongly rejected: a no-break space
inside a name, which now reads as a space. A typographic apostrophe is kept as typed, so it names a
different handset; replacing it would rename handsets on a round trip through export and import.

## Files of other systems

Of 58 variants of a mapped HR file, four gave another result without a message. One was a time with a zone, which is right. In three,
a group's name had another case, full-width letters or a final period, and the import created a second group; it now refuses
that. Dates such as 15/02/2027 are refused, since the next row may be 01/02/2027.

A dispatcher's own tiles are marked when it adds itself. Never removing a dispatcher's groups was simpler, but a roster could then
not take one away.

500 sign-in cards printed to PDF by Chromium all decoded with `zbarimg`: 499 from whole pages at 150 dpi, the last at 300 dpi.
