# A member got no profile while all of its replicas drained or restarted

- **Found by** a random scenario.
- **Cause.** A draining server redirected every registration.
- **Fix.** It takes them while no other voter is active and alive. A stopping server does not: when I tried that, its handsets stayed unregistered after its exit.
- **Test.** `TestMemberGetsItsProfileWhileAllOfItsServersChange`.
