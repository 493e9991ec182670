# One benchmark on many hosts

## Problem

storm.json needs about a hundred hosts without a shared disk. Their wall clocks differ by tens of
milliseconds, and some are destroyed during the run.

## Options

| Option | Assessment |
|---|---|
| A coordinator sends commands to an agent on each host | Not built. It is a remote execution service inside the product, and needs its own authentication and failure handling |
| Every host derives its part from the workload, the host lists and a start time | Chosen. The only benchmark traffic is a 24-byte clock probe |

Three decisions need agreement without messages:

- **Server targets.** If each host asked for the controller at `at_s`, a slow host would see the
  successor and kill it too. All hosts therefore select 2 s early.
- **The next talker.** Each host counts the tokens that its handsets send or play after `at_s`. The
  selected talker continues for 150 ms, so that the other hosts hear its token.
- **One record per fault.** Isolating a site acts on many hosts. The merge joins their parts, because
  the checker allows 1 s of audio per failure.

## Results

storm_small.json on 6 generator and 6 server hosts of 4 cores, with tunnelled links of at least 3 ms per round trip:

| Run | Outcome |
|---|---|
| 1 | Set-up failed: the admin client did not trust the overlay's TLS authority. Loopback uses no TLS, so no test had seen it |
| 2 | 377 false P3 violations. A generator host stopped when its own presses had ended, while its listeners were still expected to hear other hosts' talkers. All now run to the finish deadline |
| 3 | Valid, no violation, 0.35% missed bursts, clock error 9.0 ms |
| 4 | Also power loss on one server host and destruction of another: valid, no violation, 3.0% missed bursts |

The offset is known to about 1.4 ms at the start. The error reported per host, 1.1 to 4.8 ms, includes
the difference from a second measurement at the end. We do not correct for drift: holds are separated
by more than 400 ms. The compressed histories of run 2 totalled 2.4 MB.
