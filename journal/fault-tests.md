# The faults of e83e423 and their tests

Many tests of these faults were written with their fixes and never ran on the released code. A model ran them there afterwards,
in three ways:

- **Binary:** today's test, with `RINGTALK_BINARY` set to a build of e83e423.
- **Copied:** today's test function in the tree of e83e423. "Adapted" means renamed calls, a counter of calls added to that tree, and
  dropped assertions on fields that it lacks.
- **By hand:** the same shell commands against three local servers of each build. No test in the repository repeats those runs.

| Row | Test | On e83e423 |
|---|---|---|
| G1 | `TestEveryServerFindsBurstsAfterServersAreAdded` | Adapted: fails, the listener is not told of every burst |
| G2 | `TestAbnormalHoldsCostFewCallsAndThenNone` | Adapted: fails, 380 calls against a limit of 144, and 99 later ones |
| G3 | `TestExpiredBurstsAreNeitherListedNorSought` | Adapted: fails, an expired burst is listed |
| G4 | `TestLateUploadIsDefinedByItsGrant` | Adapted: fails with a timeout |
| G5 | `TestUploadToAnUnknownGroupCostsNoCall` | Adapted: fails, 6 calls |
| G6 | `ringtalk sim --seed N` | 71284 and 903864 fail; 63640 passes. All pass today, but a seed now yields another execution |
| G7 | `TestRetentionKeyOfOneServerAppliesToAll` | Binary: fails at a missing command. By hand, with the key on one server: 4 of 6 bursts expire in 24 hours |
| G8, G9 | `TestRetentionIsInheritedAndExtendsStoredBursts` | Binary: fails at a missing field and flag. By hand: 24 hours; not extended; "does not exist"; a dispatcher turns recording off |
| G10, I2 | `TestAccessToRecordingsSurvivesReopeningAndRestore` | Binary: fails for both |
| G11 | `TestDeletedDirectoryConfirmsNoWrite`, `TestDeletedSegmentIsRestoredWithoutARead` | The second, adapted: fails. By hand: `burst_stored`, and no recording after a restart |
| G12 | `TestSuppressedSilenceIsRecorded` | Copied: fails with a timeout |
| G13 | `TestNextRunUploadsAnUnstoredBurst` | Adapted: fails with a timeout. The page's part was not run |
| G14 | `TestRestartChecksOnlyTheRecordsThatDiffer` | **Not run:** it needs a new counter |
| G15 | `TestDrainFillsTheEmptiestServer` | Adapted: fails |
| H1 | `TestOnlyThePageCanReportABurstAsHeard` | **Not run:** it speaks the page's new protocol |
| H2 | `TestHandsetKilledAfterItsFirstBurstWasNotOnAnotherGroup` | Copied: fails |
| H3 | `TestReportsSurviveTheDrainOfEveryServer` | Adapted: fails, `unknown` in place of `live` |
| H4 | `TestDeliveryIsTrueOrUnknown` | **Not run:** it tests a new function. By hand: `recording list` shows UTC |
| H5, H7, H8 | `TestInvestigatorExportsSeveralGroups` | Binary: fails at the list of two groups. By hand: one group of two; status 0 for a misspelled one; no byte order mark or checksums. H7's wrong name and H8's time were not observed |
| H6 | `TestDateMeansItsWholeLocalDay` | Not run: it tests a new function. By hand: nothing is listed |
| I1 | `TestServerThatMissedARevocationDeliversNoFrameAfterItsOutage`, `TestRestartedServerSendsNoAudioToAHandsetThatWasRevokedMeanwhile` | Copied: both fail, as do seeds 65489 and 904498. For removals, `TestFrameThatPrecedesTheNewsOfARemovalIsNotDelivered` **passes** there, adapted |
| I3, I4 | `TestIncidentFollowsRemovalsFromItsSources` | Binary: fails, a member stays. It stops there, so I4 was not observed separately |
| I5 | `TestChangeAffectsOnlyTheGivenFlags` | Binary: fails for both |
| I6 | `TestImportReportsAndRevokesHandsetsWithoutARow` | Binary: fails |
| I7 | `TestAlarmStaysOpenUntilItsAcknowledgementIsStored` | Adapted: fails |
| I8 | `TestHandsetThatStartsWithoutNameServiceDeliversItsAlarmLater` | Not run: it needs a new hook. By hand: `examples/talk` exits with an invalid configuration |
| I9 | `TestDefaultHandsetOutlivesItsFirstCertificate`, `TestDamagedAlarmFileIsReported`, `TestDocumentedAccountIsRenewedByDefault` | Copied, the last adapted: all fail. The page's part was not run |
| J1 | `TestServersFindEachOtherAfterAllAddressesChange` | Copied: fails |
| J2, J3, J5 | `TestServerReportsAndBypassesItsFailedStores` | Binary: fails at J5's file modes, before the stores. By hand: a damaged recording index ends the server, and one whose alarm and audit stores do not open stays unreachable. Today's build, by hand: `strace -e inject=fdatasync:error=EIO` on each store shows in status and metrics, and bursts are stored within 3 s; with the unit's capabilities and umask, an unprivileged user serves port 443 and its own volume. **Neither unit ran under systemd** |
| J4 | `TestNewestServerReplacesThoseWithItsNameOrPort` | Not run: the package is new. The old unit names the old `server.yaml`. Today's build, by hand: it starts with the keys of `replace-server` |
| J6 | None | By hand: `lintian` has three errors. It has none today, with the package's overrides |
| J7 | `TestInputFilesAreBoundedAndMayHaveAByteOrderMark` | Binary: fails. By hand: out of memory with 3 GiB |
| J8 | `TestTransfersDoNotCrowdOutLocalRecordsAndReads` | Copied: fails. The request itself takes 4 s on three servers of either build. On 24 servers today's takes 4.2 s, with all 500 audit entries; **1,000 servers were not run** |
| L1 | `verifyFetch` and `verifyDeliveries` in every seed; `TestEachRuleDetectsItsViolation` | Not run: they are checks, not the product |
| L2 | The checker's cases "excuses no late revocation" | Not run, likewise. The excuse for revocations is gone |
| L3, L4 | [test-review.md](test-review.md) | |
| L5 | `ringtalk sim --seed N` | All nine fail. All pass today, with the reservation of G6 |
| L6 | None | By hand: every test that docs/ names exists today |

## Other members of these kinds

| Found | Test, which fails without its fix |
|---|---|
| Credentials, configurations and server lists were read without a limit, and keys not with a byte order mark | `TestInputFilesAreBoundedAndMayHaveAByteOrderMark` |
| An empty `--expires` removed the expiry; an empty `--actor` selected everything | `TestEmptyFlagNeitherExtendsAccessNorSelectsEverything` |
| A misspelled member or server was a plain success | `TestMemberThatIsNoHandsetIsReportedOrRefused`, `TestForcedRemovalSaysThatNoServerHasTheName` |
| Only the mode `update` without members extended closed incidents | `TestRaisedRetentionReachesClosedIncarnationsInEveryMode` |
| A SIP account with a read-only file was never renewed | `TestAccountWhoseFileCannotBeReplacedIsRenewed` |
| A search gave up after 500 ms without an answer, and background work may wait for 1 s | `TestSearchWaitsForRangesThatHaveAMajority` |

## Left as it is

- **A member that is no handset** cannot be refused: e83e423 documents that it may be added first. Only another spelling of a handset is.
- **Backups hold the tickets' secrets.** With a valid certificate as well, their holder can forge a ticket, and so upload a recording under
  that certificate's own name. It gains no audio. Only an operator gets a backup, its file has mode 0600, and every replica's disk has the
  same secrets. Without them, a restore would refuse the speech that talkers had not yet stored when the servers were lost.
- **Fresh clusters that stay unready** did not recur in 87 starts of 3 or 9 servers on one or two cores, with busy loops or with staggered
  starts and pauses. One start failed, because a test's lock held a founder's port; the others then wait, as documented.
- **Any enrolled handset can store reports about itself,** also in a group of which it is no member. They grant nothing and name only their sender.
  A check would cost fan-out servers a read of the range per listener, and would drop the last reports of a removed member.
