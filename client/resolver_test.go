package client

import (
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResolverLimitsLookupsAndKeepsAddressesAfterFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := []netip.AddrPort{netip.MustParseAddrPort("127.0.0.2:7400")}
		lookupCount := 0
		resolver := &serverResolver{resolve: func() ([]netip.AddrPort, error) {
			if lookupCount++; lookupCount > 1 {
				return nil, errors.New("the lookup failed")
			}
			return expected, nil
		}}
		for _, expectedCount := range []int{1, 1, 2, 2} {
			resolver.refreshAddresses()
			synctest.Wait()
			require.Equal(t, expected, resolver.refreshAddresses())
			require.Equal(t, expectedCount, lookupCount)
			time.Sleep(minResolveInterval / 2)
		}
	})
}
