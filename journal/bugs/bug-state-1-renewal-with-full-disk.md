# state-1: a full disk prevented a handset's renewal

- **Found by:** Reading the code.
- **Symptom:** A handset that could write neither its credentials file nor its state directory kept its certificate beyond the expiry.
- **Cause:** A certificate was used only after its save. Only a renewal that replaces the key needs that.
- **Fix:** The default renewal uses the certificate at once, and repeats the save at each check, at most 30 s apart. `Config.Renewal` keeps its contract.
- **Test:** `TestRenewalOutlastsUnwritableStateDirectory`. Its first version only connected again just after the expiry, and passed without the fix.
- **Cost:** None. A handset that closes before any save succeeds has only the old certificate. That includes an idle SIP account, which connects for 10 s to renew.
