# Both stores denied a burst that they had on disk

- **Found by** the simulator (seed 506481 of `ebc35d6`): "no recording" for a burst that was confirmed as stored, 20 s earlier.
- **Cause.** A follower that is cut off from its leader stays current. It stored its copy first and applied the grant later. A lookup assumed that
  the disk has nothing that memory lacks once the grant was observed, and answered with a burst without frames.
- **Fix.** Only a complete burst in memory spares the read of the index.
- **Rejected.** Keeping each copy's description in memory: it is evicted, and a partition can last longer.
- **Test.** `TestStoreThatAppliesAGrantAfterItsCopyStillServesTheBurst`, which failed before. The seed passes with this change alone.
- **Cost.** One read of the index per lookup of an incomplete burst.
