# single-site: listeners that reach one site do not find its last server

- **Found by** a developer (a model), from a lead, in the simulator.
- **Symptom.** Nine servers; the listeners of a small group reach only one site, and two of its three servers crash. Of 30 such listeners, 16 lost a whole burst of 15 s,
  and the others 6 to 15 s. A burst 20 s later was lost by 14.
- **Causes.** A handset knows only its configured addresses, here six, and its former parents; a route names one replica per site. Those that know the address
  dial three at a time, and replace one ever more slowly, which protects a mass connection.
- **Fix, in part.** A listener now has a [backup](../partial-reach.md), and remembers the other server that its parent named. If the backup survives, it loses at most 1 s.
- **Open.** If the parent and the backup crash together in a silence, the listener finds the third server at its next refresh: the worst lost 12.5 s.
  Only a second backup would announce that burst.
- **Tests.** `TestListenersOfOneSiteFindItsLastServer`; `TestListenersOfOneSiteSurviveTheCrashOfTheirParentAndItsBackup`, expected to fail.
