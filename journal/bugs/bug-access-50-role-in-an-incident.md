# access-50: a demoted dispatcher went on talking in an incident

- **Found by** an independent tester (a model), in access control.
- **Cause:** the permissions of a member that only a tag selects depend on its role, but a change of role sent no lapse. A promoted member stayed receive-only.
- **Fix:** it sends one, and a lapse gives a dispatcher what `incident open` does, within its restriction.
- **Test:** `TestIncidentPermissionsFollowTheRoleOfATaggedHandset` failed on the old code. The tester's script passes.
- **Cost:** one delivery per incident of the handset.
