package wire

// Floor control messages.
const (
	KindFloorRequest = firstFloorKind + iota // FloorRequest
	KindFloorStatus                          // FloorStatus
	KindEndQuery                             // EndQuery
	KindEndReport                            // EndReport
)

// Subscription and media messages.
const (
	KindSubscribe                = firstMediaKind + iota // Subscribe
	KindSubscribeReply                                   // SubscribeReply
	KindRouteChanged                                     // RouteChanged
	KindAuthorizeRequest                                 // AuthorizeRequest
	KindAuthorizeReply                                   // AuthorizeReply
	KindTalk                                             // FrameBatch, from the talker toward a replica
	KindTalkAck                                          // TalkAck
	KindFrames                                           // FrameBatch, toward the listeners
	KindBurstAck                                         // FrameRange whose token the subscriber has seen
	KindNack                                             // FrameRange to send again
	KindRelayOffer                                       // RelayOffer
	KindRelayProbe                                       // RelayProbe
	KindRelayBundle                                      // RelayBundle, from a server to a relay
	KindRelayedFrames                                    // RelayBundle with one tag, from a relay to its child
	KindBurstHint                                        // BurstHint
	KindGroupAnnouncement                                // GroupAnnouncement
	KindWakeUp                                           // The group's ID, toward the listeners, shortly before a burst
	KindStampedFrames                                    // generation[8] version[8] and a FrameBatch, between servers
	KindLinkProbe                                        // LinkProbe
	_                                                    // Protocol version 3 sent one batch to several handsets of a gateway
	KindSubscriptionRenewal                              // SubscriptionRenewal, between servers
	KindSubscriptionRenewalReply                         // SubscriptionRenewal
)
