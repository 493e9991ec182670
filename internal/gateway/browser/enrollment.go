package browser

import (
	"encoding/json"
	"errors"
	"net/http"

	"ringtalk/client"
	"ringtalk/internal/network/httpapi"
)

const maxEnrollmentRequestSize = 4096

// account is what a page stores after signing in.
type account struct {
	Name        string   `json:"name"`
	Role        string   `json:"role"`
	Credentials string   `json:"credentials"`
	Servers     []Server `json:"servers"`
}

func newEnrollmentConfig(localClient *http.Client) client.EnrollmentConfig {
	return client.EnrollmentConfig{URLs: []string{localAdminURL}, HTTPClient: localClient}
}

// serveEnrollment exchanges {"code": ...} for an account. Errors are plain text for the user.
func (g *Gateway) serveEnrollment(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Code string `json:"code"`
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxEnrollmentRequestSize)).Decode(&request); err != nil {
		http.Error(w, "malformed enrollment request: "+err.Error(), http.StatusBadRequest)
		return
	}
	config := newEnrollmentConfig(newLocalClient(g.config.AdminHandler, r.RemoteAddr))
	credentials, err := client.Enroll(r.Context(), config, request.Code)
	if refusal, isRefusal := errors.AsType[*httpapi.Error](err); isRefusal {
		http.Error(w, refusal.Message, refusal.Status)
		return
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	err = json.NewEncoder(w).Encode(account{
		Name:        credentials.Name,
		Role:        credentials.Role.String(),
		Credentials: string(credentials.Marshal()),
		Servers:     sampleServers(g.config.ListServers()),
	})
	if err != nil {
		g.config.Logger.Warn("enrolled browser did not receive its credentials", "remote_address", r.RemoteAddr, "error", err)
	}
}
