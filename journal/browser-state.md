# What the page may claim

## Problem

Each part of the page derived its own text from whatever it had. "Floor is free" meant only "no frames are
arriving", so it also appeared without a majority and under a silent holder. Lists stopped at 30 or 60 entries,
and the console polled each tile's status, which asks every server for its registrations.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| How a crew's page learns the floor | Say only "quiet"; add the holder to every subscription refresh; let the gateway read the floor | The gateway reads each watched floor once per second (four times while held) for all its pages, and pushes changes. It costs native handsets nothing |
| Where texts come from | A patch per case; one pure function of the known facts | `describeGroup`. Its test enumerates all 1,152 combinations of facts |
| Connected members on each tile | Keep polling; poll slowly; drop | Dropped from tiles, kept for the selected group. 100 tiles would ask 300 servers 30,000 times a second, and a slow poll shows stale counts |
| Finding one of 40,000 names | Download the lists; cache them in the server; search in each range | Search in each range. The handset list is megabytes, and would delay the pings that share its WebSocket |
| Opus | WebCodecs with a fallback; always libopus in WebAssembly | Always libopus: one path, and synchronous. It adds 380 kB to the cached page. Capture to output stayed at 112 to 136 ms (121 to 149 before, on another day) |
| Starting without the origin | Network first; cache first | Cache first, with the bundle's hash as the version. A silent server would hold a network-first start for the whole TCP timeout |
| Replay on a console | Pause for all live audio; mute unselected tiles | Mute them and list their bursts as missed. With 100 tiles something is always live, so a replay would never play |
| Double click on Acknowledge | Keep acknowledged rows for a while; disable a button after its row moves | Disable for 0.7 s. That also covers a row that moves because of another dispatcher |
| The dispatcher who opens an incident | Select it automatically; leave the selection | Leave it. The first was built and removed: the talk button must not move by itself |

## Measurements

All on a shared machine with load averages of 20 to 38, so only large differences mean anything.

| | Before | After |
|---|---|---|
| Server memory per idle page, three runs each, not alternated | 332 to 334 kB | 133 to 142 kB, from one shared loop and a queue of pointers together |
| List 40,000 handsets, 64 then 256 ranges at a time | 745 to 1,002 ms | 496 to 717 ms |
| Open an incident for a tag, 64 then 256 ranges at a time | 791 to 1,018 ms | 506 to 985 ms |

A crash of the controller and gateway now loses 200 to 300 ms, against 60 to 100 ms in `browser-failover.md`. The
page is not the cause: the released page and servers lost 250 and 260 ms on the same day.

## Mistakes

- The search first gave each range 400 ms. Once scans ran in the leaders' background queue, healthy ranges took
  about that long, and one timing run never listed the first handset. It now gives up only when no range has
  answered for 500 ms.
- A page trusted the profile of whichever gateway was primary. A screenshot after a roster import showed "You are no
  longer in" a group that it was in: the primary had changed to a gateway with an older profile. Profiles now carry a version.
- All admin calls first went through the standby, to keep large replies away from presses. After a page leaves a cut-off
  gateway, that one is the standby. Only recordings use it now.
- Playwright's WebDriver BiDi mode sends a command that Firefox ESR 153 lacks, so the Firefox test uses Puppeteer.
  Firefox also leaves an AudioContext suspended without an output device, hence PulseAudio's null sink.

## Upgrade

With three servers upgraded one at a time, two pages of the previous release kept talking without a reload, and a third
that was reloaded after the first server could listen and talk. Old servers refuse delegations, so in a larger overlay
such a page cannot reach a group that only old servers store. Sending the old key until all servers are upgraded would
avoid that, but no server knows when they are.
