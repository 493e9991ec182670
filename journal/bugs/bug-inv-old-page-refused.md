# A page of dcdc0b6 counted as reached, and resolved an alarm by acknowledging it

- **Found by** a review of the journal (by a model).
- **Symptom.** It stayed open through two upgrades, and heard no broadcast or fallback group.
- **Cause.** It has the same protocol number as later pages.
- **Fix.** A hello without `statesOutput` is refused with "reload the page". The gateway's cases for those pages are deleted.
- **Test.** `TestGateway`: "a page that does not state its output".
