# An export fails while a site of several servers is down

- **Lead.** Each burst has a copy in another site, so such an export might be complete. It writes every burst that it finds, and then fails because two or more servers did not answer.
- **Option: succeed if the silent servers are all in one site.** Two simulated runs gave the same `unreachable_servers`, three servers of one site:

| Overlay | Bursts found |
|---|---|
| Nine servers in three sites; one site is killed | 1 of 1 |
| Three servers in one site; two sites are added, and the first is killed 0.7 s later, before its copies have moved | 0 of 1 |

- **Decision.** The export keeps failing. The running servers cannot tell these cases apart, and in the second a success would deny a stored burst. The move takes 100 s per GB.
  Telling them apart needs a further field in each server's membership record. Repeating the export after the site's return, or its removal, resolves the error.
