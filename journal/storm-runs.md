# The storm on separate machines, at its limits

The question that one machine cannot answer: does `storm.json` keep its promises with 300 servers, now that `storm_small.json` has no violation and failed voters keep their votes?
A quarter of it already saturates 32 cores ([repair-collapse](repair-collapse.md)).

And for `target.json`, whose small version has no violation either: do the output queue and the limit from the interface's drops keep the surge from costing admitted bursts on 24 shared hosts?
