package admin_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

// delayingProxy forwards requests to one server. It can hold the request that has effect, and answer it with status 504.
type delayingProxy struct {
	t         *testing.T
	targetURL string
	// client is an operator's.
	client *admin.Client
	// interceptCommit, unless nil, gets the next request that is no preparation. It returns whether to answer with 504.
	interceptCommit atomic.Pointer[func(forward func() int) (isTimeout bool)]
}

func (f *directoryFixture) startDelayingProxy() *delayingProxy {
	p := &delayingProxy{t: f.t, targetURL: f.cluster.ListURLs()[0]}
	server := httptest.NewServer(p)
	f.t.Cleanup(server.Close)
	var err error
	p.client, err = admin.NewClient(admin.ClientConfig{URLs: []string{server.URL}, Credentials: f.cluster.Operator})
	require.NoError(f.t, err)
	return p
}

func (p *delayingProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	forwardTo := func(writer io.Writer, writeStatus func(int)) int {
		forwarded, _ := http.NewRequestWithContext(p.t.Context(), request.Method, p.targetURL+request.RequestURI,
			bytes.NewReader(body))
		forwarded.Header = request.Header.Clone()
		response, err := http.DefaultClient.Do(forwarded)
		if !assert.NoError(p.t, err) {
			return 0
		}
		defer response.Body.Close()
		writeStatus(response.StatusCode)
		_, _ = io.Copy(writer, response.Body)
		return response.StatusCode
	}
	if request.URL.Query().Get("step") != "prepare" {
		intercept := p.interceptCommit.Swap(nil)
		if intercept != nil && (*intercept)(func() int { return forwardTo(io.Discard, func(int) {}) }) {
			writer.WriteHeader(http.StatusGatewayTimeout)
			return
		}
	}
	forwardTo(writer, writer.WriteHeader)
}

// holdRequest makes the call of sendRequest time out. Its result delivers the request, and returns the status.
func (p *delayingProxy) holdRequest(sendRequest func(*admin.Client) error) (deliver func() int) {
	held := make(chan func() int, 1)
	p.interceptCommit.Store(new(func(forward func() int) bool {
		held <- forward
		return true
	}))
	require.Equal(p.t, http.StatusGatewayTimeout, httpapi.GetStatus(sendRequest(p.client)))
	return <-held
}

// describeDirectory returns the groups, the handsets and the overlay's retention as JSON.
func (f *directoryFixture) describeDirectory() string {
	groups, groupErr := f.ListGroupsWithMembers(f.t.Context())
	handsets, handsetErr := f.ListHandsets(f.t.Context())
	retention, retentionErr := f.GetDefaultRetention(f.t.Context())
	// The copies of the memberships, and the end of a deleted handset's exclusion, follow asynchronously.
	for index := range groups {
		groups[index].ExcludedMembers = nil
	}
	handsets = slices.DeleteFunc(handsets, func(handset admin.Handset) bool { return handset.IsUndefined })
	for index := range handsets {
		handsets[index].Groups, handsets[index].FormerGroups = nil, nil
	}
	encoded, err := json.Marshal([]any{groups, handsets, retention})
	require.NoError(f.t, errors.Join(groupErr, handsetErr, retentionErr, err))
	return string(encoded)
}

func TestRequestThatAProxyForwardsAfterItsClientHasLeftUndoesNothing(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{RangeCount: 4}), t.Context()
	proxy := f.startDelayingProxy()
	type step func(*admin.Client) error
	changeHandset := func(change directory.HandsetChange) step {
		return func(c *admin.Client) error {
			_, err := c.ChangeHandset(ctx, change)
			return err
		}
	}
	changeGroup := func(change directory.GroupChange) step {
		return func(c *admin.Client) error { return c.ChangeGroup(ctx, change) }
	}
	setRetention := func(seconds directory.Retention) step {
		return func(c *admin.Client) error {
			return c.SetDefaultRetention(ctx, admin.RetentionSetting{Retention: seconds})
		}
	}
	openIncident := func(name string) step {
		return func(c *admin.Client) error {
			_, err := c.OpenIncident(ctx, directory.IncidentSpec{Name: name, Handsets: []string{"truck"}}, 0)
			return err
		}
	}
	closeIncident := func(name string) step { return func(c *admin.Client) error { return c.CloseIncident(ctx, name) } }
	truck, expiresAt := []string{"truck"}, time.Now().Add(time.Hour)
	addTruck := directory.GroupChange{Name: "lines", Members: directory.NewMembers("truck")}
	removeTruck := changeGroup(directory.GroupChange{Name: "lines", RemovedMembers: truck})
	addTruckTo := func(group string) step {
		return changeGroup(directory.GroupChange{Name: group, Members: addTruck.Members})
	}
	deleteTruck := func(c *admin.Client) error { return c.DeleteHandset(ctx, "truck") }
	for name, test := range map[string]struct {
		earlier, later []step
		delayed        step
	}{
		"promotion": {
			delayed: changeHandset(directory.HandsetChange{Name: "truck", Role: "operator"}),
			later:   []step{changeHandset(directory.HandsetChange{Name: "truck", Role: "dispatcher"})},
		},
		"batch of handsets": {
			delayed: func(c *admin.Client) error {
				_, err := c.ChangeHandsets(ctx, []directory.HandsetChange{{Name: "truck", IssueCode: true}})
				return err
			},
			later: []step{changeHandset(directory.HandsetChange{Name: "truck", Mode: directory.ModeRevoke})},
		},
		"member": {delayed: changeGroup(addTruck), later: []step{removeTruck}},
		"batch of groups": {
			delayed: func(c *admin.Client) error { return c.PutGroups(ctx, []directory.GroupChange{addTruck}) },
			later:   []step{deleteTruck},
		},
		"deletion of a group": {
			delayed: func(c *admin.Client) error { return c.DeleteGroup(ctx, "lines") }, later: []step{changeGroup(addTruck)},
		},
		"deletion before a change of the handset": {
			delayed: deleteTruck, later: []step{changeHandset(directory.HandsetChange{Name: "truck", Tags: []string{"yard"}})},
		},
		"deletion before a membership": {
			// Some of these groups are in other ranges than the one that refuses the deletion.
			earlier: []step{removeTruck, addTruckTo("depot"), addTruckTo("yard"), addTruckTo("trees")},
			delayed: deleteTruck, later: []step{changeGroup(addTruck)},
		},
		"end of a mutual aid": {
			delayed: func(c *admin.Client) error {
				_, err := c.EndMutualAid(ctx, "acme")
				return err
			},
			later: []step{changeHandset(directory.HandsetChange{Name: "truck", Tags: []string{"acme"}, ExpiresAt: &expiresAt})},
		},
		"retention": {delayed: setRetention(3600), later: []step{setRetention(7200)}},
		"opening":   {delayed: openIncident("storm"), later: []step{openIncident("storm"), closeIncident("storm")}},
		"closing": {
			earlier: []step{openIncident("flood")}, delayed: closeIncident("flood"),
			later: []step{closeIncident("flood"), openIncident("flood")},
		},
	} {
		f.changeHandset(directory.HandsetChange{Name: "truck", Role: "crew", Tags: []string{}, IssueCode: true})
		for _, apply := range append([]step{changeGroup(addTruck)}, test.earlier...) {
			require.NoError(t, apply(f.Client), name)
		}
		deliver := proxy.holdRequest(test.delayed)
		for _, apply := range test.later {
			require.NoError(t, apply(f.Client), name)
		}
		expected := f.describeDirectory()
		deliver()
		assert.Equal(t, expected, f.describeDirectory(), name)
	}
}

func TestClientThatStillWaitsPreparesAnOutdatedRequestAgain(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 1, RangeCount: 2})
	proxy := f.startDelayingProxy()
	change := directory.HandsetChange{Name: "truck", Role: "dispatcher"}
	for _, isBatch := range []bool{false, true} {
		proxy.interceptCommit.Store(new(func(func() int) bool {
			_, err := f.ChangeHandset(t.Context(), directory.HandsetChange{Name: "truck", Role: "crew"})
			return !assert.NoError(t, err)
		}))
		if isBatch {
			results, err := proxy.client.ChangeHandsets(t.Context(), []directory.HandsetChange{change})
			require.NoError(t, cmp.Or(err, admin.FindFailure(results)))
		} else {
			_, err := proxy.client.ChangeHandset(t.Context(), change)
			require.NoError(t, err)
		}
		truck, err := f.GetHandset(t.Context(), "truck")
		require.NoError(t, err)
		assert.Equal(t, "dispatcher", truck.Role)
	}
}

func TestAttemptAfterAnUnknownOutcomeKeepsItsBase(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 1, RangeCount: 2})
	ctx, proxy := httpapi.WithOperationID(t.Context()), f.startDelayingProxy()
	promoteTruck := func(c *admin.Client) error {
		_, err := c.ChangeHandset(ctx, directory.HandsetChange{Name: "truck", Role: "operator"})
		return err
	}
	proxy.holdRequest(promoteTruck)
	f.changeHandset(directory.HandsetChange{Name: "truck", Role: "crew"})
	require.ErrorContains(t, promoteTruck(f.Client), "since this one was prepared")
}

func TestLateAttemptKeepsTheEnrollmentCodeThatTheClientHas(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 1, RangeCount: 2})
	ctx, result := httpapi.WithOperationID(t.Context()), admin.ChangeResult{}
	issueCode := func(c *admin.Client) (err error) {
		result, err = c.ChangeHandset(ctx, directory.HandsetChange{Name: "truck", IssueCode: true})
		return err
	}
	deliver := f.startDelayingProxy().holdRequest(issueCode)
	require.NoError(t, issueCode(f.Client))
	require.Equal(t, http.StatusOK, deliver())
	_, err := client.Enroll(t.Context(), f.enrollment, result.EnrollmentCode)
	require.NoError(t, err)
}

// In the model, a held request applies on its first delivery, and only if no other has written its member since it was sent.
func TestRandomlyDelayedRequestsAgreeWithAModel(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 1, RangeCount: 2})
	proxy, random := f.startDelayingProxy(), rand.New(rand.NewPCG(1, 0))
	require.NoError(t, f.cluster.PutGroup(t.Context(), "lines"))
	// A priority of zero means that the handset is no member.
	priorities, writeCounts := map[string]int{"ann": 0, "bob": 0, "cy": 0}, map[string]int{}
	var deliveries []func()
	for range 150 {
		name, priority := []string{"ann", "bob", "cy"}[random.IntN(3)], random.IntN(4)
		change := directory.GroupChange{Name: "lines", Members: []directory.MemberSpec{{Name: name, MaxPriority: priority}}}
		if priority == 0 {
			change.Members, change.RemovedMembers = nil, []string{name}
		}
		switch choice, baseCount := random.IntN(4), writeCounts[name]; {
		case choice == 0:
			require.NoError(t, f.ChangeGroup(t.Context(), change))
			priorities[name], writeCounts[name] = priority, baseCount+1
		case choice == 1 || len(deliveries) == 0:
			deliver := proxy.holdRequest(func(c *admin.Client) error { return c.ChangeGroup(t.Context(), change) })
			deliveries = append(deliveries, func() {
				if deliver(); writeCounts[name] == baseCount {
					priorities[name], writeCounts[name] = priority, baseCount+1
				}
			})
		default:
			deliveries[max(len(deliveries)-1-random.IntN(4), 0)]()
		}
		group, err := f.GetGroup(t.Context(), "lines")
		require.NoError(t, err)
		actual := map[string]int{"ann": 0, "bob": 0, "cy": 0}
		for _, member := range group.Members {
			actual[member.Name] = member.MaxPriority
		}
		require.Equal(t, priorities, actual)
	}
}

func TestMalformedCommitIsRefused(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 1, RangeCount: 2})
	foreign := directory.Base{
		Secret: make([]byte, directory.BaseSecretSize), Revisions: map[wire.RangeID]*directory.BaseRevision{2: {}},
	}
	for _, base := range []*directory.Base{nil, {}, &foreign} {
		body := map[string]any{"base": base, "body": struct{}{}}
		err := f.Call(t.Context(), http.MethodPost, "/v1/groups/lines?step=commit", body, nil)
		assert.Equal(t, http.StatusBadRequest, httpapi.GetStatus(err))
	}
	err := f.Call(t.Context(), http.MethodPost, "/v1/groups/lines?step=apply", struct{}{}, nil)
	assert.Equal(t, http.StatusBadRequest, httpapi.GetStatus(err))
}
