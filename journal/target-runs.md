# The target on separate machines, with fewer datagrams

Session 2 of the bug round. The questions that one machine cannot answer:

1. Does a probe under load find generator hosts that keep a run of `target.json` valid, or does the generator's own work make it late? Three eighths of the target answer that.
2. Do 24 shared hosts carry the target's steady talk without a refusal, and how many does its surge need?
