# operator-81: after `init --authority`, a new code revoked nothing, and a listed crew stayed operator

- **Found by** an independent tester (a model) of the operator's tools.
- **Shown.** Before any restore, a roster import and an enrollment left the name's earlier certificate valid, with its earlier role.
- **Cause.** A range assumed unknown certificates only in a generation above zero, which a replacement overlay reaches with its restore.
- **Fix.** The commands of a server with `servers_valid_from` have `replaces_overlay`, with the same effect. A caller that creates its own record without a role stays an operator.
- **Test.** `TestChangesBeforeTheRestoreApplyToCertificatesOfAReplacedOverlay` failed on the old code. The tester's script passes.
- **Cost.** As after a restore, each new handset gets an entry in the revocation list, and needs range 0. The fix needs protocol version 3, which a new `init --authority` requires (fix-162).
