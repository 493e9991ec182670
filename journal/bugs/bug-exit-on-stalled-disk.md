# A stalled disk kept a server from exiting, and a full runtime directory was no store fault

- **Found by** review of K68 (a stop that ran into its limit), and an independent tester's (a model's) note on the runtime directory.
- **Shown:** a server whose read of a key file hung had not exited 20 s after SIGTERM. With a full runtime directory, `ringtalk_store_failed` stayed 0.
- **Cause:** only the handover had a limit. After it the server waited for its goroutines without one, and for each of four stores up to 3 s. A failed write of
  the lineage marker went only to the caller.
- **Fix:** one limit of 9.5 s covers the whole stop, and the handover ends after 9 s. Abandoning a store is as safe as a crash. A failed commit is the store's fault until one succeeds.
- **Test:** `TestServerExitsAlthoughAReadOfItsDiskHangs` and `TestFailedWriteOfTheMarkerIsAFault`. Each fails without its fix.
- **Cost:** a handover has 1 s less.
- **K68 itself did not recur.** Five servers, 64 ranges and a holder: 30 stops, 0.8 to 5.3 s after another server's drain began, took 0.9 to 2.9 s on a loaded machine.
  The 30 stops of the drained servers took under 40 ms.
