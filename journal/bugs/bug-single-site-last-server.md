# single-site: listeners that reach one site do not find its last server

- **Found by** a developer (a model), from a lead, in the simulator.
- **Symptom.** Nine servers; the listeners of a small group reach only one site, and two of its three servers crash. Of 30 such listeners, 16 lost a whole burst of 15 s,
  and the others 6 to 15 s. A burst 20 s later was lost by 14.
- **Causes.** A handset knows only its configured addresses, here six, and its former parents; a route names one replica per site. Those that know the address
  dial three at a time, and replace one ever more slowly, which protects a mass connection.
- **Open.** No fix was tried. A route could name a spare server of the listener's site, which the search would dial first. That changes the protocol.
- **Test.** `TestListenersOfOneSiteFindItsLastServer`, expected to fail.
