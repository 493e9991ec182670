package operations_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/floor"
	"ringtalk/internal/server/serverconfig"
)

func TestFirstTokenOfAReplacementOverlayExceedsThoseOfEarlierGenerations(t *testing.T) {
	replacedAt := time.Now().Add(-time.Minute)
	cluster := startClusterWithGroup(t, localcluster.Config{Options: serverconfig.Options{ServersValidFrom: replacedAt}})
	token := connectHandset(t, cluster, "talker").acquireToken()
	assert.False(t, floor.PrecedesGeneration(token, uint64(replacedAt.Unix())), "token is %d", token)
}
