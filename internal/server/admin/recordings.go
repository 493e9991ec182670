package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/export"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
)

const (
	recordingsPath = "/v1/recordings"
	// maxQueryCount bounds the pairs of a group and a talker in one search.
	maxQueryCount = 256
	// millisecondLayout always has a fraction, without which a time means its whole second.
	millisecondLayout = "2006-01-02T15:04:05.000Z07:00"
)

// DeliveryList says whether each member of a burst heard it.
type DeliveryList struct {
	Deliveries []receipt.Delivery `json:"deliveries"`
}

// attachment is a response that is a file instead of JSON.
type attachment struct {
	name, contentType string
	mayBeIncomplete   bool
	write             func(io.Writer) error
}

func (a attachment) send(writer http.ResponseWriter) error {
	writer.Header().Set("Content-Type", a.contentType)
	writer.Header().Set("Content-Disposition",
		mime.FormatMediaType("attachment", map[string]string{"filename": a.name}))
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	return a.write(writer)
}

func (h *Handler) addRecordingRoutes() {
	const burstPath, role = groupsPath + "/{name}/recordings/{token}", identity.RoleDispatcher
	h.route("GET "+recordingsPath, role, func(r *request) (any, error) {
		filter, filterErr := parseRecordingFilter(r)
		limit, limitErr := parseParameter(r, "limit", strconv.Atoi)
		if err := cmp.Or(filterErr, limitErr); err != nil {
			return nil, err
		}
		return export.SearchPage(recordingSource{r}, filter, limit, r.URL.Query().Get("cursor"))
	})
	h.route("GET "+recordingsPath+"/export", role, exportRecordings)
	h.route("GET "+burstPath, role, withToken(func(r *request, token uint64) (any, error) {
		return recordingSource{r}.Fetch(r.PathValue("name"), token)
	}))
	h.route("GET "+burstPath+"/audio", role, withToken(func(r *request, token uint64) (any, error) {
		fetched, err := recordingSource{r}.Fetch(r.PathValue("name"), token)
		file := export.Encode(fetched)
		return attachment{file.Name, file.ContentType, !fetched.IsComplete, func(writer io.Writer) error {
			_, err := writer.Write(file.Data)
			return err
		}}, err
	}))
	h.route("GET "+burstPath+"/delivery", role, withToken(func(r *request, token uint64) (any, error) {
		deliveries, err := recordingSource{r}.FetchDeliveries(r.PathValue("name"), token)
		return DeliveryList{deliveries}, err
	}))
	h.route("GET "+burstPath+"/delivery/{handset}", role, withToken(func(r *request, token uint64) (any, error) {
		group, handset := r.PathValue("name"), r.PathValue("handset")
		detail := fmt.Sprintf("token %d, handset %s", token, handset)
		entry := directory.AuditEntry{Action: "recording.delivery", Target: group, Detail: detail}
		delivery, err := awaitBurst(r, entry, describeDeliveredBurst, func(service *recording.Service, done func(receipt.Delivery, error)) {
			service.Receipts.FetchDelivery(group, token, handset, done)
		})
		if err == nil && delivery.Outcome == receipt.OutcomeNotMember {
			err = r.checkHandsetName(handset)
		}
		if err != nil {
			return nil, err
		}
		return &delivery, nil
	}))
}

func withToken(serve func(r *request, token uint64) (any, error)) serveFunc {
	return func(r *request) (any, error) {
		token, err := strconv.ParseUint(r.PathValue("token"), 10, 64)
		if err != nil || token == 0 {
			return nil, httpapi.NewError(http.StatusBadRequest,
				"token is %.30q, expected a positive integer", r.PathValue("token"))
		}
		return serve(r, token)
	}
}

func parseRecordingFilter(r *request) (export.Filter, error) {
	parseTime := func(text string) (time.Time, error) { return time.Parse(time.RFC3339, text) }
	parameters := r.URL.Query()
	filter := export.Filter{Groups: parameters["group"], Talkers: parameters["talker"]}
	if count := max(len(filter.Groups), 1) * max(len(filter.Talkers), 1); count > maxQueryCount {
		return filter, httpapi.NewError(http.StatusBadRequest,
			"request has %d pairs of a group and a talker, the limit is %d", count, maxQueryCount)
	}
	var fromErr, toErr error
	filter.From, fromErr = parseParameter(r, "from", parseTime)
	filter.To, toErr = parseParameter(r, "to", parseTime)
	if !filter.To.IsZero() && !strings.ContainsAny(parameters.Get("to"), ".,") {
		filter.To = filter.To.Add(time.Second - time.Millisecond)
	}
	return filter, cmp.Or(fromErr, toErr)
}

func encodeRecordingQuery(search query.Request) url.Values {
	parameters := url.Values{}
	for name, value := range map[string]string{"group": search.Group, "talker": search.Talker, "cursor": search.Cursor} {
		if value != "" {
			parameters.Set(name, value)
		}
	}
	for name, value := range map[string]time.Time{"from": search.From, "to": search.To} {
		if !value.IsZero() {
			parameters.Set(name, value.UTC().Format(millisecondLayout))
		}
	}
	if search.Limit != 0 {
		parameters.Set("limit", strconv.Itoa(search.Limit))
	}
	return parameters
}

// deadlineWriter gives each write of a long response a deadline of its own, until the request's context ends.
type deadlineWriter struct{ request *request }

func (w deadlineWriter) Write(data []byte) (int, error) {
	_ = http.NewResponseController(w.request.writer).SetWriteDeadline(time.Now().Add(httpapi.RequestTimeout))
	if w.request.Context().Err() != nil {
		w.request.abortResponse()
		return 0, context.Cause(w.request.Context())
	}
	return w.request.writer.Write(data)
}

// abortResponse makes the current and all later writes fail, so that the client sees a truncated response.
func (r *request) abortResponse() {
	_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now())
}

// streamWhileAuthorized runs stream without the request's timeout. It ends the context and the response once the client
// has gone, or the caller has lost its access or its role.
func (r *request) streamWhileAuthorized(stream func(io.Writer) error) error {
	ctx, cancel := context.WithCancelCause(r.original.Context())
	r.Request = r.WithContext(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watched := *r // checkRole changes the role of its request.
	watcher.Go(func() {
		for clock.Sleep(ctx, slowBodyCheckInterval) {
			if err := r.handler.checkRole(&watched, r.caller.Role); err != nil && ctx.Err() == nil {
				cancel(err)
				r.abortResponse()
			}
		}
	})
	return stream(deadlineWriter{r})
}

func exportRecordings(r *request) (any, error) {
	filter, err := parseRecordingFilter(r)
	if err != nil {
		return nil, err
	}
	selection, err := export.Select(recordingSource{r}, filter)
	return attachment{"recordings.zip", "application/zip", len(selection.UnreachableServers) > 0, func(io.Writer) error {
		return r.streamWhileAuthorized(func(output io.Writer) error {
			return selection.WriteZIP(r.Context(), recordingSource{r}, output)
		})
	}}, err
}

// SearchRecordings returns one page of recordings, newest first.
func (c *Client) SearchRecordings(ctx context.Context, search query.Request) (query.Page, error) {
	path := recordingsPath
	if parameters := encodeRecordingQuery(search); len(parameters) > 0 {
		path += "?" + parameters.Encode()
	}
	return fetchJSON[query.Page](ctx, c, path)
}

// FetchRecording returns a recording with its frames.
func (c *Client) FetchRecording(ctx context.Context, group string, token uint64) (query.Recording, error) {
	return fetchJSON[query.Recording](ctx, c, formatBurstPath(group, token))
}

// FetchDelivery returns whether handset heard a burst, or why not.
func (c *Client) FetchDelivery(
	ctx context.Context, group string, token uint64, handset string,
) (receipt.Delivery, error) {
	path := joinPath(formatBurstPath(group, token)+"/delivery", handset)
	return fetchJSON[receipt.Delivery](ctx, c, path)
}

// FetchDeliveries is FetchDelivery for all members of a burst.
func (c *Client) FetchDeliveries(ctx context.Context, group string, token uint64) (DeliveryList, error) {
	return fetchJSON[DeliveryList](ctx, c, formatBurstPath(group, token)+"/delivery")
}

func formatBurstPath(group string, token uint64) string {
	return fmt.Sprintf("%s/recordings/%d", joinPath(groupsPath, group), token)
}
