package browser

import (
	"time"

	"ringtalk/internal/base/identity"
)

const (
	rotationCheckInterval = time.Second
	// maxRenewalNotices bounds the renewals that one check causes.
	maxRenewalNotices = 32
	// renewalNoticeInterval is how often a page is told again.
	renewalNoticeInterval = 30 * time.Second
)

// sendRenewalNotices tells the pages that have not followed the latest step of a CA key rotation to renew.
func (g *Gateway) sendRenewalNotices() {
	sessions := g.listSessions()
	var own *identity.Credentials
	if len(sessions) == 0 || g.config.CallNode(func() { own = g.config.Node.GetCredentials() }) != nil {
		return
	}
	noticeCount := 0
	for _, s := range sessions {
		delegated := (*identity.Credentials)(s.admin.credentials.Load())
		isNotified := s.renewalNotice.credentials == own && time.Since(s.renewalNotice.sentAt) < renewalNoticeInterval
		if noticeCount < maxRenewalNotices && !isNotified && delegated.PrecedesInRotation(own) {
			s.renewalNotice, noticeCount = renewalNotice{own, time.Now()}, noticeCount+1
			s.page.sendMessage(gatewayMessage{"type": "renewal_due", "issuedAt": delegated.IssuedAt.UnixMilli()})
		}
	}
}

type renewalNotice struct {
	// credentials are the server's at sentAt.
	credentials *identity.Credentials
	sentAt      time.Time
}
