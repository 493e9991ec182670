# clients-305: a handset stayed in its tunnel after its first name lookup had failed

- **Found by** an independent tester (a model). Audio still passed the proxy 30 s after the names resolved.
- **Cause.** The session had a placeholder address, and names are resolved again only while no server answers.
- **Fix.** The lookup for a placeholder is repeated until it succeeds, and its addresses are probed like those of the other IP family.
- **Test.** `TestHandsetTunnelsToAServerUntilItsNameResolves`.
- **Cost.** One lookup per name every 5 s where only the proxy resolves it.
