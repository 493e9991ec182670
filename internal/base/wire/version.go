package wire

// HandshakeVersion is the version of the packet layout. Both sides of a handshake must have the same.
const HandshakeVersion = 1

// ProtocolVersion is the version of all messages and log commands. A session uses the lower of its two
// sides' versions, and a release supports its own version and the one before.
type ProtocolVersion uint8

const (
	// ProtocolVersion1 is the version of a peer that announces none.
	ProtocolVersion1 ProtocolVersion = 1
	// ProtocolVersion2 is the first version that is announced.
	ProtocolVersion2 ProtocolVersion = 2
	// ProtocolVersion3 adds the messages and log commands that docs/transport.md lists.
	ProtocolVersion3 ProtocolVersion = 3
	// ProtocolVersion4 adds:
	//
	//   - drain requests and certificate dates in all member records, and the method "conditional_drain";
	//   - PresenceRequest.RequestsEvidence, and the UserReport of Subscribe and RegistrationRequest;
	//   - the refusal of peers below ProtocolVersion3.
	//   - the resolutions, notes and confirmations of alarms.
	//   - SearchQuery.ranking.
	//   - RestoreState, RestoreCommand and ImportPlan; the revocation list's bucket digests; uploads in parts.
	//   - the tokens of each join in receipts, and the reasons sound_off and suspended. Version 3 ignores both.
	//   - directory commands of minor version 4, with MemberInputs; prepared requests, and DirectoryQuery.check.
	//   - SelectionProfile, and is_broadcast of groups and assignments.
	//   - KindPartialTalk, and SubscribeReply.needs_large_batches.
	//   - OverlayMember.capacity, and the weights that follow from it.
	//   - FloorRequest.usable_replicas, FloorStatus.replica, and LoadReservation.group and must_shed.
	//     Version 3 ignores them.
	//   - the confirmed end of a burst: FloorRequest.seal, KindEndQuery and KindEndReport.
	//   - FloorCommand_OPERATION_EXTEND_FRAME_LIFETIME.
	//   - orders: FloorEntry.is_order, BatchIsOrder, answers in receipts, and OrderStatusRequest.
	//   - the consent to a suspension, FloorCommand.tracks_recordings, and the audit log's offers and packed transfers.
	//   - pinned ranges, and the notices, queries and answers about fallback groups.
	//   - private calls: their requests, CallChange, the policy, and FloorSnapshot.removed_token.
	//   - voice messages: FloorRequest.voice_message, its command, and BurstInfo.captured_at_ms.
	ProtocolVersion4 ProtocolVersion = 4
	// ProtocolVersion5 adds:
	//
	//   - BurstInfo.ticket_signature, and VoiceMessageRequest.group_version. Version 4 ignores both.
	//   - HandsetChange.profile_fields, and GroupChange.keeps_named_inputs.
	//   - CallChange_Entry.keeps_earlier_calls, DirectorySnapshot.earlier_calls, and KindCallListRequest.
	//   - the method "is_missing_voter".
	//   - DeliveryReport.part, Receipt.revision, the outages and next states of Receipts, and the refusals, index
	//     entries and pages of orders' answers. A ReceiptsReply follows the write.
	//   - StoreInterval.last_burst_token, and BurstInfo.lacks_live_audio.
	//   - the refusal of peers below ProtocolVersion4, and of servers below the cluster version, which is stored.
	//   - the deadline of a page's press, and the wallClockOffset of its ping, which a gateway of version 4 ignores.
	//   - ArchiveResult.unstored_bursts, Search.messages_before, and a certificate's issue date in a server's status.
	//     Version 4 ignores them.
	//   - RegistrationResponse.outage_age_ms.
	//   - KindOverlayDetour; and registrations that are refreshed within 15 s.
	//   - the history_digest of AlarmUpdate and AlarmReceipt, which version 4 ignores, and the method "alarm_history" that it triggers.
	//   - FloorCommand.expired_spans, and the times of a RecordedSpan's last token.
	//   - holder_versions of CallRecord and BurstInfo, and is_selected_by_name of MemberInputs and MemberRecord.
	//   - OverlayPing.alert_remaining_ms, and sparse heartbeats.
	//   - KindSubscriptionRenewal and KindSubscriptionRenewalReply, and the renewal_tag and floor_report of SubscribeReply.
	//   - FloorStatus.needs_larger_batches, which version 4 ignores.
	//   - FloorRequest.is_receive_only, and undelivered_members of GroupRecord and PresenceRequest. Version 4 ignores them.
	//   - FloorRequest.stalling_replicas, which version 4 ignores.
	//   - FloorRequest.queued_speech, which version 4 ignores.
	//   - KindProxiedRequest and KindProxiedMessage; and Subscribe.needs_backup, which version 4 ignores.
	ProtocolVersion5 ProtocolVersion = 5
	// MinProtocolVersion is the version of the previous release. A handshake with a lower one is rejected.
	MinProtocolVersion = ProtocolVersion4
	// CurrentProtocolVersion is the highest version of this release.
	CurrentProtocolVersion = ProtocolVersion5
)
