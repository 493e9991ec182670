# Packaging

## Problem

The only installation was a build from source and five commands on each host. No binary reported its version, so an
operator could not tell which hosts a rolling upgrade had reached.

## Decisions

| Decision | Alternative, not built | Reason |
|---|---|---|
| One script with `dpkg-deb` | GoReleaser or nFPM | Six artifacts of one binary need no further dependency. Reconsider for RPM or signatures |
| The version is an argument, stamped with `-X` | Only Go's build info, or `git describe` | There is no version tag yet, and `-buildvcs=false` leaves only `(devel)`. Unstamped builds do use the build info |
| `CGO_ENABLED=0` | A C toolchain for each target | Static Linux binaries, and cross-compilation on one host |
| The package rewrites the unit's path to `/usr/bin` | A second unit, or a binary in `/usr/local` | One unit to maintain; Debian policy reserves `/usr/local` |
| Installation neither enables nor starts the service | debhelper's default | With `Restart=always`, a server without configuration would restart every second |
| An upgrade does not restart the service | debhelper's default | An upgrade of all hosts at once would stop every majority |
| The package does not create `/var/lib/ringtalk` | Creating it with the right owner | `mv north-1 /var/lib/ringtalk` would then create a subdirectory |
| Purge keeps the data and the user | Deleting both | The directory holds keys and replicas that the package did not create |

## Verification

On Debian 12, amd64:

- The installed package's binary, and one from `git clone` and `go install`, each ran `ringtalk bench` on
  `workloads/smoke.json` reduced to 3 servers and 100 handsets: 40 grants, 0 of 200 bursts missed, no lost frame, no violation.
- After installation the unit was disabled and passed `systemd-analyze verify`. Its `ExecStart`, run as `ringtalk` on a
  directory installed as documented, answered `/readyz`.
- Reinstallation and removal left every file of `/var/lib/ringtalk` unchanged.
- Two checkouts of one commit gave identical `SHA256SUMS`.

Not verified: the host did not run systemd, so the `systemctl` calls of the maintainer scripts ran only against a mock.
The arm64 and macOS binaries were not executed. No artifact is signed or contains license texts.
