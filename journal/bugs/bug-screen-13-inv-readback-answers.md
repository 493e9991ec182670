# An order's status omitted answers, and believed any read-back

- **Found by:** an independent tester (a model), and a review of the journal.
- **How it showed:** The status listed 24 members, without those who had acknowledged. A client could name any token as its read-back.
- **Cause:** The reply had one page, and no server looked the token up.
- **Fix:** The handset fetches all answers in pages of 32 KiB. A read-back counts only if it is a later burst of that handset.
- **Test:** `TestOrderStatusListsEveryAnswer`, `TestReadBackMustBeALaterBurstOfItsHandset`.
- **Cost:** A status grows by about 25 bytes per answer, and takes one lookup per read-back.
