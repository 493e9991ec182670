package browser_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
)

func TestPagesThatShareALookupEachGetTheAnswerAndLaterTheChange(t *testing.T) {
	const lookup = `{"type":"call","id":%d,"method":"GET","path":"/v1/display-names?name=truck&name=unknown"}`
	cluster, talker, listener := startCall(t)
	url := cluster.ListURLs()[0]
	pages := []testPage{attachPage(t, url, talker), attachPage(t, url, listener)}
	for _, displayName := range []string{"Truck 12", "Truck 13"} {
		change := directory.HandsetChange{Name: "truck", DisplayName: &displayName}
		_, err := cluster.Servers()[0].Admin.ChangeHandset(t.Context(), change)
		require.NoError(t, err)
		for id, page := range pages {
			page.sendText(fmt.Sprintf(lookup, id))
		}
		for id, page := range pages {
			expected := fmt.Sprintf(`{"type":"reply","id":%d,"body":{"truck":%q}}`, id, displayName)
			require.JSONEq(t, expected, page.readUntil(`"reply"`))
		}
		time.Sleep(time.Second) // The shared answer expires.
	}
}
