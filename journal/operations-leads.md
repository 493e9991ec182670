# Leads about operations that showed no bug

Independent testers (models) left these untried. Each ran on real processes of one host.

| Lead | What was run | Result |
|---|---|---|
| An export of `e83e423` cannot be continued | A second export into its directory, with `e83e423`, `f440436` and the present command | All three refuse, and change no file. `e83e423` never continued an export |
| A roster import over 64 kbit/s | Through a proxy: 5,000 new handsets, their repeated import, a group of 25,000, and a backup | All succeed, in 162, 160, 220 and 153 s. The restore failed: [operator-92](bugs/bug-operator-92-concurrent-uploads-on-a-slow-link.md) |
| Fetches time out under load | 24 talkers in 24 groups of 24, with three servers on one core, while seven clients fetch 10 s of audio | 3,363 whole recordings, the slowest in 0.15 s. With links limited to 1,000 packets/s, which also cost ranges their majority, 17 of 32 fetches exceeded 15 s. None was wrong or partial, and a fetch succeeded 6 s after the load |
| `deploy/` is untried since `f440436` | `release.sh`, `systemd-analyze verify`, `promtool test rules`. The packaged binary ran three servers of one directory on data of `f440436`, unprivileged, with the unit's capabilities and port 443 | All pass, and every metric of the alerts exists. Not run: systemd itself, the package's scripts, and the unit's resource limits |
