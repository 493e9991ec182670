// Package recording assembles a server's part of recording. Any server answers any request, and asks the others for
// what it lacks. Every package of this layer but archive's disk volume and export is deterministic, does no I/O, and is
// not safe for concurrent use.
//
// One burst, from capture to replay. The handset's files are in package recordingclient.
//
//	Step                                                      Handset         Server
//	The grant defines the burst, and yields a ticket                          controller/ticket.go
//	A voice message gets its ticket later, without a grant                    controller/voice_message.go
//	The talker and its replica keep each live frame           upload.go       ingest/life_cycle.go
//	The talker states the count, and uploads what is missing  upload.go       ingest/upload.go
//	Without that the burst settles; a later upload amends it  saved.go        ingest/life_cycle.go
//	A server that stops first passes its frames on                            ingest/frame_handover.go
//	Two servers in different sites commit it                                  replication/placement.go, archive
//	They publish that in the index of the group's range                       location
//	A listener counts the frames that it plays                playout.go
//	Refreshes and notices name the bursts that have changed   listener.go     ingest/notice.go
//	It asks about a burst that it did not play whole          token_range.go  access, ingest/listing.go
//	It downloads the audio, which package client replays      download.go     query/download.go, ingest/gather.go
//	Its counts are stored, and answer dispatchers             receipts.go     receipt/reports.go, judgment.go
//	The tokens of its joins answer for the other bursts       join.go         receipt/join_history.go
//	A dispatcher searches and exports recordings                              query/search.go, export
//	Each store keeps a second copy until the retention ends                   replication/repair.go, retention.go
package recording
