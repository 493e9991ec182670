package transport

import (
	"unsafe"

	"ringtalk/internal/base/prefetch"
)

// cipherPrefetchDistance is how many sessions ahead of the current one a flush prefetches.
const cipherPrefetchDistance = 2

// Prefetch starts loading the state that Send reads. Call it for all sessions of a fan-out first.
func (s *Session) Prefetch() { prefetch.LoadPrefix(s, unsafe.Offsetof(s.newestKeys)) }

func (s *Session) prefetchSendKeys() {
	prefetch.LoadPrefix(s.sendKeys, unsafe.Offsetof(s.sendKeys.localIndex))
}

func (s *Session) prefetchSendCipher() {
	if s.sendKeys != nil {
		prefetch.LoadDynamic(s.sendKeys.sendCipher)
	}
}

// prefetchForReceive starts loading the state that handleData reads.
func (k *sessionKeys) prefetchForReceive() {
	prefetch.LoadObject(k)
	prefetch.LoadObject(k.session)
	prefetch.LoadDynamic(k.receiveCipher)
}
