package driver

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/test/audit/record"
)

const (
	maxConcurrentReads = 48
	readTimeout        = 15 * time.Second
)

// recordingReader reads recordings as the operator. It uses the HTTP API, since the command takes a process per burst.
type recordingReader struct {
	*driver
	httpClient  *http.Client
	bearerToken string
}

func newRecordingReader(ctx context.Context, d *driver) (*recordingReader, error) {
	authority, err := os.ReadFile(filepath.Join(d.OverlayDirectory, "tls-ca.pem"))
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	transport := &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: maxConcurrentReads}
	token, err := d.runCommand(ctx, "token", "--lifetime", "24h")
	httpClient := &http.Client{Transport: transport, Timeout: readTimeout}
	return &recordingReader{d, httpClient, strings.TrimSpace(string(token))}, err
}

// getJSON decodes the response into result, unless that is nil. The error for a refusal starts with its status code.
func (r *recordingReader) getJSON(ctx context.Context, url string, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+r.bearerToken)
	response, err := r.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%d %s", response.StatusCode, strings.Join(strings.Fields(string(body)), " "))
	} else if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(body, result)
}

func (b burstKey) formatURL(server string) string {
	return fmt.Sprintf("%s/v1/groups/%s/recordings/%d", server, b.group, b.token)
}

func (r *recordingReader) fetchBurst(ctx context.Context, server string, burst burstKey, isFinal bool) {
	entry := record.Entry{Kind: record.Fetched, Time: r.getTime(), Server: server, IsFinal: isFinal}
	var recording struct{ Frames [][]byte }
	err := r.getJSON(ctx, burst.formatURL(server), &recording)
	r.recordFrames(entry, burst, recording.Frames, err)
}

func (r *recordingReader) startFetches(tasks taskGroup) {
	for _, server := range r.URLs {
		tasks.Go(func() error { r.fetchRandomBursts(tasks.load, server); return nil })
	}
}

// fetchRandomBursts starts when server is first ready, since it may join during the run.
func (r *recordingReader) fetchRandomBursts(load context.Context, server string) {
	for r.getJSON(load, server+"/readyz", nil) != nil {
		if !sleepFor(load, sampleInterval) {
			return
		}
	}
	r.storedBursts.sampleBursts(load, "", func(ctx context.Context, b burstKey) { r.fetchBurst(ctx, server, b, false) })
}

type delivery struct {
	Handset, Outcome    string
	PlayedCount         int  `json:"played_frame_count"`
	FrameCount          int  `json:"frame_count"`
	IsMembershipUnknown bool `json:"is_membership_unknown"`
}

func (r *recordingReader) fetchDeliveries(ctx context.Context, server string, burst burstKey) {
	entry := record.Entry{Kind: record.Heard, Time: r.getTime(), Group: burst.group, Token: burst.token}
	var answer struct{ Deliveries []delivery }
	url := burst.formatURL(server) + "/delivery"
	err := r.getJSON(ctx, url, &answer)
	// The list of a burst from before an upgrade may lack members, and then says so.
	if slices.ContainsFunc(answer.Deliveries, func(d delivery) bool { return d.IsMembershipUnknown }) {
		for _, m := range r.members {
			isListed := slices.ContainsFunc(answer.Deliveries, func(d delivery) bool { return d.Handset == m.name })
			if err == nil && !isListed && (m.group == burst.group || m.isResponder && burst.group == incidentGroup) {
				var single delivery
				if err = r.getJSON(ctx, url+"/"+m.name, &single); err == nil {
					answer.Deliveries = append(answer.Deliveries, single)
				}
			}
		}
	}
	if err != nil {
		entry.Reason = err.Error()
		r.recordEntry(entry)
	}
	for _, d := range answer.Deliveries {
		entry.Handset, entry.Reason, entry.PlayedCount, entry.FrameCount = d.Handset, d.Outcome, d.PlayedCount, d.FrameCount
		r.recordEntry(entry)
	}
}

// readAllBursts fetches each confirmed burst through every running server, and asks who heard each burst.
func (r *recordingReader) readAllBursts(ctx context.Context) error {
	servers := slices.DeleteFunc(slices.Clone(r.URLs), func(server string) bool {
		return r.getJSON(ctx, server+"/healthz", nil) != nil
	})
	if len(servers) == 0 {
		return errors.New("no server of --urls answers /healthz after the load")
	}
	slog.Info("reading all recordings", "servers", servers)
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	for _, burst := range r.storedBursts.listBursts("") {
		for _, server := range servers {
			reads.Go(func() error { r.fetchBurst(ctx, server, burst, true); return nil })
		}
	}
	for index, burst := range r.sentBursts.listBursts("") {
		reads.Go(func() error { r.fetchDeliveries(ctx, servers[index%len(servers)], burst); return nil })
	}
	return reads.Wait()
}
