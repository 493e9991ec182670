// Package recording is a server's part of recording. Any server answers any request, and asks the
// others for what it lacks. The package is deterministic and not safe for concurrent use.
//
// One burst, from capture to replay. The handset's files are in package recordingclient.
//
//	Step                                                      Handset          Server
//	The grant defines the burst, and yields a ticket                           controller/ticket.go
//	The talker and its replica keep each live frame           upload.go        life_cycle.go, frames.go
//	The talker states the count, and uploads what is missing  upload.go        upload.go
//	Without that the burst settles; a later upload amends it  saved.go         life_cycle.go
//	A server that stops first passes its frames on                             frame_handover.go
//	Two servers in different sites commit it                                   placement.go, store.go, writer.go
//	They publish that in the index of the group's range                        package location
//	A listener counts the frames that it plays                playout.go
//	Refreshes and notices name the bursts that have changed   listener.go      notice.go
//	It asks about a burst that it did not play whole          token_range.go   download.go, listing.go, query.go
//	It downloads the audio, which package client replays      download.go      download.go, gather.go
//	Its reports are stored, and answer dispatchers            receipts.go      receipts.go, delivery.go
//	Each store keeps a second copy until the retention ends                    repair.go, retention.go
package recording
