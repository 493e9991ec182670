# Where the time goes

Session 3. The question for separate machines: where does the time of `target.json` go at full size (70,000 handsets, half of them pages,
72 servers on 24 hosts), and what breaks first? One machine has a fifteenth of the cores that its servers and handsets need.
