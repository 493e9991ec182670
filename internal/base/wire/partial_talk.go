package wire

// KindPartialTalk is a FrameBatch with the frames that wait at the talker for the rest of their batch. The server
// treats it as a KindTalk only if the talker then falls silent. It needs ProtocolVersion4.
const KindPartialTalk = firstMediaKind + 31
