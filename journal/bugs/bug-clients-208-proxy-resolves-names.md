# A handset never connected where only its proxy resolves names

- **Found by** an independent tester (a model). The proxy got no request.
- **Cause.** A tunnel belongs to a UDP address, and the name had none.
- **Fix.** With a proxy or an entry in `ServerURLs`, a name that does not resolve gets a reserved address, to which no datagram is sent.
- **Test.** `TestHandsetTunnelsToAServerUntilItsNameResolves`.
- **Cost.** None.
