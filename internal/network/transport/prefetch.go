package transport

import (
	"unsafe"

	"ringtalk/internal/base/prefetch"
)

// Prefetch starts loading the state that Send reads. Call it for all sessions of a fan-out first.
func (s *Session) Prefetch() { prefetch.LoadPrefix(s, unsafe.Offsetof(s.newestKeys)) }

func (s *Session) prefetchSendKeys() {
	prefetch.LoadPrefix(s.sendKeys, unsafe.Offsetof(s.sendKeys.localIndex))
}

// prefetchForReceive starts loading the state that handleData reads.
func (k *sessionKeys) prefetchForReceive() {
	prefetch.LoadObject(k)
	prefetch.LoadObject(k.session)
	prefetch.LoadDynamic(k.receiveCipher)
}
