# Two replaced tests checked less than before

- **Found** by an independent tester (a model) that compared the deleted tests with their replacements.
- **Stepped clocks:** the test of [holder versions](bug-inv-call-reuse-holder-versions.md) covered only a handset's replay. `admin/private_calls_test.go` now runs the API's filter and `FetchDeletionTime` on a simulated cluster, with a real call. A call without holder versions that is dated after the next certificate is still visible, which is an expected failure there.
- **screen-5:** the test in `audiences.test.ts` again checks that the caller's Talk returns to its group.
