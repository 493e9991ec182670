# K24: presses are refused as overloaded after a server returns

Known from one full-scale run, with 3 refusals in 98,725 presses, which was not repeated. **Still open.**

The simulator shows such refusals during a rolling restart on links of 12,000 packets/s. Admission counts every datagram that no stream explains as load,
and so also the notices, handshakes and subscriptions, which are paced to fill the spare capacity. Leaving them out would admit bursts into links
that those have already filled, as in [media-2](bug-media-2-rolling-restart.md).

Pacing the notices to half of the capacity, and the handshakes to 60%, reduced the refusals only from 13 to 8 in one run, and was not kept. The trace also shows
up to 4,700 datagrams per second between the servers just after the return.

`expectRestartsToCauseOverloadRefusals` is expected to fail. One killed server of three with limited processors gave only 0 to 3 refusals, as many as without its return.
