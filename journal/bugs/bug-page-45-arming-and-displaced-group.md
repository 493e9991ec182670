# page-45: a microphone opened after the user had left, and a displaced group's bursts were not listed

- **Found by:** an independent tester (a model), who tested the page. Both were leads.
- **Symptom:** (a) After leaving the window during Emergency's 0.6 s, the page took the floor and kept it. (b) A burst in a group that
  incidents had displaced was not listed when the group returned.
- **Cause:** (a) The loss of focus released only the controls that already had a press. (b) Only a new primary gateway got the last tokens.
- **Fix:** (a) Such a hold raises its alarm without a press. (b) The page sends the group's last token when a refused group is joined.
- **Test:** `web/e2e/interruptions.test.ts`, `web/e2e/group_limit.test.ts`.
- **Cost:** None.
- **Refuted:** In runs of rapid leaves and joins, the Go client's `PlayedFrameCount` seemed one too low. In all 312 events of two real runs it equaled the frames
  delivered until then. In 8 of them a later join played one more frame of the burst.
