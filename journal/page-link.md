# The page's link: datagrams beside the WebSocket

Session 2.

## Open

- The comparison of the transports and the tuning of the repairs are still to be written down here.

## Problem

At 2% loss, pages missed a sixth of the bursts. TCP repairs a segment only after a later one has arrived or after over 200 ms, and holds back all that follows.
