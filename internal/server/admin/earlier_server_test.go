package admin_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

// connectAsToVersion4 returns an operator's client behind a proxy that refuses what a server of protocol version 4 does.
func (f *directoryFixture) connectAsToVersion4() *admin.Client {
	unknownField := regexp.MustCompile(`"(profile_)?fields"`)
	target := &delayingProxy{t: f.t, targetURL: f.cluster.ListURLs()[0]}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		switch field := unknownField.Find(body); {
		case strings.HasSuffix(request.URL.Path, "/generation"):
			http.NotFound(writer, request)
		case field != nil:
			writer.WriteHeader(http.StatusBadRequest)
			refusal := httpapi.NewError(http.StatusBadRequest, "decode request body: json: unknown field %s", field)
			assert.NoError(f.t, json.NewEncoder(writer).Encode(refusal))
		default:
			request.Body = io.NopCloser(bytes.NewReader(body))
			target.ServeHTTP(writer, request)
		}
	}))
	f.t.Cleanup(server.Close)
	operator, err := admin.NewClient(admin.ClientConfig{URLs: []string{server.URL}, Credentials: f.cluster.Operator})
	require.NoError(f.t, err)
	return operator
}

func TestClientChangesProfilesAndImportsThroughAnEarlierServer(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{ServerCount: 1, RangeCount: 1}), t.Context()
	operator := f.connectAsToVersion4()
	requireProfile := func(expected directory.Profile) {
		t.Helper()
		handset, err := f.GetHandset(ctx, "ann")
		require.NoError(t, err)
		require.Equal(t, expected, handset.Profile)
	}
	members := directory.NewMembers("ann")
	require.NoError(t, f.PutGroups(ctx, []directory.GroupChange{{Name: "north", Members: members}, {Name: "south", Members: members}}))
	original := directory.Profile{HomeGroup: "north"}
	f.changeHandset(directory.HandsetChange{Name: "ann", Profile: &original})
	snapshot, err := f.ExportRange(ctx, 0)
	require.NoError(t, err)

	change := admin.ProfileChange{Profile: directory.Profile{EmergencyGroup: "south"}, Fields: []string{"emergency_group"}}
	require.NoError(t, operator.ReplaceProfile(ctx, "ann", change))
	requireProfile(directory.Profile{HomeGroup: "north", EmergencyGroup: "south"})

	whole := directory.Profile{HomeGroup: "south", EmergencyGroup: "south"}
	_, err = operator.ChangeHandsetsWithWholeProfiles(ctx,
		[]directory.HandsetChange{{Name: "ann", Profile: &whole, ProfileFields: []string{"home_group"}}})
	require.NoError(t, err)
	requireProfile(whole)

	require.NoError(t, operator.ImportRange(ctx, 0, snapshot))
	requireProfile(original)
}
