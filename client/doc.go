// Package client is the Ringtalk handset library: it joins groups, requests and releases the
// floor, sends and plays frames, and relays them to other handsets.
//
// Most programs call [Connect] and then [Handset.Run]. A [Handset] is safe for concurrent use and
// keeps the protocol running while its callbacks block. A program that hosts thousands of
// handsets, such as a load generator, puts an [InlineHandset] for each on a few shared [Loop]s.
//
// A handset reconnects, rejoins and retransmits by itself. Methods return only errors that are
// known locally; every answer from the network is an [Event].
package client
