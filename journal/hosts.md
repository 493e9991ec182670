# Several servers on one host

This replaces the directory layout and the unit's sandbox in [packaging.md](packaging.md).

| Question | Chosen | Rejected |
|---|---|---|
| How servers know their host | The name `HOST.portN`; otherwise equal site and IP address | A gossip field, which the previous release discards, and which `init` could not use before names resolve |
| Fewer than three hosts | Named hosts get fewer replicas. Hosts inferred from addresses double up | A strict rule for both, which would shrink the ranges of a development cluster, or of an upgraded one |
| Who runs the processes | `ringtalk server --config DIRECTORY` | A template unit: it needs one instance per port, and does nothing for a container |
| A reinstalled host | The later certificate wins a name or port | An install command, which does not help whoever moves the directory by hand |

`mv north-1 /var/lib/ringtalk` used to nest the new server inside the old one, which then started with revoked keys.

`ProtectSystem=strict` made every other volume read-only. The unit cannot know the configured paths, so it now protects only the
system's directories, and file permissions do the rest. `systemd-analyze verify` accepts the unit; it has not run under systemd.
