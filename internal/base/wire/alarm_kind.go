package wire

// firstAlarmKind starts the upper half of the floor layer's block.
const firstAlarmKind Kind = 144

// Alarm messages.
const (
	KindAlarmReport       = firstAlarmKind + iota // AlarmRecord, from the handset that raised it
	KindAlarmStatus                               // AlarmStatus
	KindAlarmUpdate                               // AlarmUpdate
	KindAlarmReceipt                              // AlarmReceipt
	KindAlarmWatch                                // AlarmWatch
	KindAlarmWatchStatus                          // AlarmWatchStatus
	KindAlarmAction                               // AlarmAction
	KindAlarmQuery                                // The ID of the sender's own alarm; an unknown one is not created
	KindAlarmStoreRequest                         // AlarmUpdate, with records that the sender could not store
	KindAlarmStoreResult                          // AlarmReceipt, without a run_id if the records are not stored
	KindAlarmCheck                                // AlarmRecord: a console's or a sender's copy, which the answer corrects
)
