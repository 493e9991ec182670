# A restarted server called a handset back at its former address

- **Found by:** An independent tester (a model), in audio. The window of 2 s is the project's own K89.
- **Symptom:** After an address change and a restart of all servers, 16 of 29 listeners lost up to 2.7 s of the first burst.
- **Cause:** Only a handshake scheduled a write of the file `sessions`.
- **Fix:** A validated address schedules it too. The delay is 0.2 s up to 1,800 sessions and grows to
  2 s at 18,000. A crash within that delay, or a lost disk, still leaves a silent handset to its next refresh, as does a
  change that only a NAT knows of (K98): the server has no address at which to reach it, and only more idle traffic would
  shorten that.
- **Test:** `TestServerStoresTheNewAddressOfAHandset`. No test asserts the shorter delay.
- **Cost:** Up to five writes per second while handsets connect or move.
- **Also tried:** The first write after a start kept the delay of 2 s, and K89's script still showed its loss. It now follows the stored
  file's size.
