# alarm-2: about ten lost datagrams delayed an alarm beyond 1 s

- **Found by** a developer (a model), in the simulator, with a console that has one server left.
- **Cause.** The server repeats an update once per 1.5 round trips and sends an idle console little else, so each loss of a run cost 140 ms.
- **Fix.** After the first timeout, and until 1 s has passed, a console's sole unconfirmed update is copied every 40 ms, within 64 kbit/s. A surge has several unconfirmed updates, and gets no copies.
- **Test.** `TestAlarmOfAConsolesLastServerOutlastsARunOfLosses`, with runs of up to 19 datagrams. Before, 11 failed.
- **Cost.** Up to 8 kB per server for a console that does not answer during an alarm.
- **Left.** A run that outlasts the copies of one second, about 20, still delays the alarm.
