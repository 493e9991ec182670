# Headless handset: one goroutine, and one floor proxy per group

Session 1.

## Still open

- No hardware was used. The serial driver has run only against `/dev/null`, and the CM108's report layout is unverified. A kernel under QEMU can
  test serial lines, uinput and uhid in 8 s.
- Relaying is one setting that is passed to the client, and has no test here. arm64 has not been run, and neither has systemd itself.
- The selected group and the list of bursts to replay are not saved. The radio reports no location.

## Problem

The only client that kept every promise was a Go library. A donor radio's user cannot wait for a grant, hear a tone while talking, or press a replay key.

## Design

| Question | Choice | Rejected, and why |
|---|---|---|
| ALSA | `arecord` and `aplay` | cgo ends the static binary. Raw ioctls lose ALSA's resampling and plugins |
| A burst that arrives during a carrier | Reported as unheard, then replayed from its recording | A local buffer: late audio would pass as live, and dispatchers would see it as heard |
| A group change with queued speech | One proxy per group, which stays scanned while it has speech | `SetGroup`, which must wait for an idle proxy, so that new speech would reach the old group |
| A hold that ends under a carrier | A further burst, except after a dispatcher's revocation | A tone, which the talker cannot hear |
| A device that fails | Fatal in the first 2 s, and reopened later | Always fatal: an unplugged speaker would disable the emergency key |
| Tones | Mixed with speech | Replacing it, as SIP does, which loses words |

## Measurements

The tests count the frames of one `espeak-ng` sentence that exceed a level. These are single runs on loopback, on a host with a load above 200.

| Case | Voiced frames |
|---|---|
| Key 240 ms late, behind another talker | 78 of 78 recorded |
| Restart with queued speech | 78 of 78 recorded |
| The group's controller is killed during the burst | 234 of 234 recorded, and 234 heard live |

A wrong guess: SvxLink returned 46 of 78 frames above -35 dBFS, which looked like a loss. The envelope showed the whole sentence at a lower level,
so that test counts frames above -54 dBFS.

## Session 3: the unit's settings

This machine runs no systemd, so `unshare` and `setpriv` applied the unit's user, capabilities, read-only root, private `/tmp`, hidden home and umask,
but not its address families. The radio's restart test passed under them, as did three tests of the Mumble gateway. The SvxLink test failed with
`open squelch: permission denied`, because only SvxLink's user may open its pseudo-terminals. With one user for both it passed. The docs now say so.
