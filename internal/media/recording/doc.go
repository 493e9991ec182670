// Package recording is a server's part of recording. Any server answers any request, and asks the
// others for what it lacks. The package is deterministic and not safe for concurrent use.
//
// One burst, from capture to replay:
//
//  1. Its grant defines it, and the talker gets that definition as a ticket (package controller).
//  2. The replica that accepts the talker's frames keeps them in memory (life_cycle.go, frames.go).
//  3. After the hold, the talker states the frame count and uploads what no server has (upload.go). If
//     it does not, the burst settles as incomplete or empty, and a later upload amends it.
//  4. Two servers in different sites commit it (placement.go, writer.go, package archive), and publish
//     that in the index of the group's range (package location).
//  5. A listener that did not play it whole asks once (download.go), and is told when it changes (notice.go).
//     The server asks the replicas and the indexed stores (query.go), and reads the audio (gather.go).
//  6. What each listener played is stored in the same way (receipts.go), and answers dispatchers (delivery.go).
//  7. Each store keeps a second copy in existence (repair.go) until the retention ends (retention.go).
package recording
