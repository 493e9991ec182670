package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

func TestBatchRepeatsOnlyUnansweredChanges(t *testing.T) {
	refused := ChangeResult{Failure: httpapi.NewError(http.StatusConflict, "already exists")}
	unanswered := ChangeResult{Failure: httpapi.NewError(http.StatusServiceUnavailable, "no majority")}
	resultsByFirstName := map[string][]ChangeResult{
		"alice": {{EnrollmentCode: "A"}, refused, unanswered},
		"carol": {{EnrollmentCode: "C"}},
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var response any = preparedRequest{Base: &directory.Base{}}
		if request.URL.Query().Get(stepParameter) == stepCommit {
			var commit struct{ Body []directory.HandsetChange }
			assert.NoError(t, json.NewDecoder(request.Body).Decode(&commit))
			response = resultsByFirstName[commit.Body[0].Name]
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(response))
	}))
	defer server.Close()
	client, err := NewClient(ClientConfig{URLs: []string{server.URL}})
	require.NoError(t, err)

	results, err := client.ChangeHandsets(t.Context(), []directory.HandsetChange{{Name: "alice"}, {Name: "bob"}, {Name: "carol"}})
	require.NoError(t, err)
	assert.Equal(t, []ChangeResult{{EnrollmentCode: "A"}, refused, {EnrollmentCode: "C"}}, results)
}

func TestChangeWhosePreparationFailsSaysThatItIsNotStored(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		assert.NoError(t, json.NewEncoder(writer).Encode(httpapi.NewError(http.StatusServiceUnavailable, "no majority")))
	}))
	defer server.Close()
	client, err := NewClient(ClientConfig{URLs: []string{server.URL}})
	require.NoError(t, err)
	_, err = client.ChangeHandsets(t.Context(), []directory.HandsetChange{{Name: "alice", Mode: directory.ModeRevoke}})
	require.ErrorContains(t, err, "is not stored")
}
